# The Java client's HTTP transport

## Problem

The benchmark sends 8,000 counts/s and 5 million updates/s through the Java client, often on the cluster's own cores. A
client that falls behind shows up as the cluster's latency.

## Options

Each ran in its own JVM against a Netty stub on loopback that answers after 3 ms. Open loop at 8,000 counts/s: 11 s of
warm-up, then 5 s measured. CPU is the whole process, including the pacing loop. 32-core AMD EPYC, JDK 25; both options
ran at the same time, three times.

| Option | CPU per count | p50 | p99 | Failed, of 40,000 |
|---|---|---|---|---|
| `java.net.http.HttpClient`, default executor (commit `dd8303c`) | 425, 407, 442 µs | 66, 0.1, 490 ms | 2,252, 2,677, 1,870 ms | 19,537, 23,177, 16,981 |
| Netty's HTTP codec with a small connection pool | 135, 132, 127 µs | 3.5, 3.5, 3.6 ms | 8.2, 6.4, 8.8 ms | 0 |

The JDK client did not sustain the rate. About half of its counts failed, so its cost per completed count is higher than
the table says, and the p50 of 0.1 ms is that of immediate failures. I did not profile it or try another executor.

My first guess was that the JDK client would do, and that having no dependency was worth some CPU. It was wrong at this
rate. Commit `571b976` replaced it.

## What the choice costs and brings

- The client depends on Netty, and has its own pool and response stream.
- A streamed import sees an early error response and stops sending. It also needs no watchdog for a stalled node, since
  each write has a timeout.
- The producer did not gain. One thread fed it 20 million scattered pairs over 60,000 tags: 8.3 million pairs/s at 478 ns
  of CPU per pair with the JDK client, and 5.2 million at 609 ns with Netty. That is one run each, so it may be noise.
