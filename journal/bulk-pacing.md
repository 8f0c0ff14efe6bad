# Pacing exports and imports

[one-scheduler.md](one-scheduler.md) has since replaced these pacers.

**Problem.** On the `local` profile at 500 counts/s, 300 exports raised the count p50 from 14 to 324 ms and p99 to 3,438 ms.
Low thread priority covers only evaluation and encoding. HTTP, the audit log, the event loop, the collector and the reading
clients all scale with the export rate. The Java client also sends one request per range, eight at a time, so 300 exports
are over 2,000 requests, and each of them held a slot in admission control.

**Decision.** `ExportPacer` spaces the starts of export requests, and of the later ID blocks of a stream, by 25 ms times the
mean number of interactive jobs per worker on the node. That mean is the arrival rate times the time in the node, so it needs
no latency target, rises when counts queue, and decays to zero without counts. A block waits before admission control and
before its timeout starts, for at most 4 s.

## Measured

Three nodes with 1 GiB heaps and the load generator on 16 cores of a shared machine; 2^24 users, 200 tags, 200 counts/s,
20,000 updates/s, and 100 exports, 10 of them stalled. Runs of 10 s alternated between two warm clusters. No request failed
and no answer was wrong.

| Version | Load average | Count p50, ms | Count p99, ms | Exports completed |
|---|---|---|---|---|
| No pacing, five runs | 64 to 103 | 142 to 166 | 572 to 925 | 1,246 to 1,622 |
| Interval divided by the worker count once more, bursts of 200 ms, five runs | 72 to 117 | 66 to 226 | 511 to 1,081 | 701 to 1,151 |
| No pacing | 78, 48, 32 | 103, 126, 106 | 382, 387, 328 | 2,397, 2,600, 2,649 |
| **Chosen: bursts of 16 blocks** | 92, 54, 35 | 6.1, 4.3, 3.2 | 188, 235, 97 | 665, 826, 1,026 |
| No exports | 69, 39 | 3.3, 3.1 | 8.6, 10.6 | |

The first version halved the median in four of five runs and left the tail as it was. Its interval was six times shorter, and
a burst limit in time admits hundreds of blocks at once if the interval is short. The two were changed together.

Nine nodes on the same shared machine, 2^26 users, 1,000 tags, and 300 exports, 30 of them stalled:

| Counts/s, updates/s | Version | Count p50, ms | Count p99, ms | Failed |
|---|---|---|---|---|
| 250, 50,000 | No pacing | 571 | 1,553 | none |
| 250, 50,000 | Paced | 18 | 593 | none |
| 500, 500,000 | No pacing | 1,666 | 3,881 | none |
| 500, 500,000 | Paced | 4,868 | infinite | 465 counts |
| 500, 500,000 | Paced | 3,931 | 6,218 | 5 exports |

At the higher rates the paced runs were worse, although they sent a fifth of the bytes. The load average rose to between 61
and 75 on 32 cores, and the nodes got 11 to 13 cores with pacing and 17 without, so other work may explain it. There was no
run without exports to confirm that, and the cause of the failed exports is unknown. The first paced run directly followed
the load, and its check did not finish.

The `exports` scenario on a machine that ran nothing else decided it: `local`, 500 counts/s, 500,000 updates/s, one run of 20 s
each, no failed request and no wrong answer.

| Commit | Count p50, ms | Count p99, ms | Update p50, ms | Exports completed |
|---|---|---|---|---|
| 9950e03, no pacing | 240 | 2,008 | 439 | 618 |
| de36483, paced | 17 | 647 | 34 | 300 |

Pacing stays. It brings counts under 1 s, but not near the goal of 75 ms.

## What that design left

- Plans, and the summary that precedes a Roaring stream, are not paced.
- The queue is in order of arrival, so a small export waits up to 4 s per block behind hundreds of large ones.
- The limit of 4 s takes precedence over the rate, so the minimum rate grows with the number of waiting requests.
- Imports are not paced. Their cost is on the replicas that apply a batch, which the receiving node's load does not show.

## Pacing by the latency of counts

The queue length says nothing about the collector, the event loop or another node, so `BulkPacer` replaced that design. It
limits the estimated CPU time of the steps that start per second, for exports, their plans and imports alike. A slow count halves
the limit, and it grows while counts are fast. The client starts an export with one part in flight.

With 512 MiB heaps ZGC ran without a break, at 0.42 cores per node against 0.12 for G1, so small heaps use G1.

`local` with 512 MiB heaps, 1,000 counts/s, 500,000 updates/s and 300 exports, 30 of them stalled; one run of 12 to 20 s per row.

| Version | Earlier exports on these JVMs | Count p99, ms | Failed exports |
|---|---|---|---|
| f593f13: slow is 40 ms, doubling in 0.5 s | none | 274 | 30 |
| Soft references live for 2 minutes | none | 536 | 0 |
| Slow is 30 ms, doubling in 1 s, half the minimum; a fixed young generation | none | 901 | 0 |
| The same | that run | 56 | 0 |
| The same, commit 3e143b8 | two at a time for 25 s | 43 | 0 |

- The stalled streams failed because the collector had cleared their pinned versions. It keeps a soft reference for one second per
  MB that was free after the last collection, and G1 had let the heap fill with garbage.
- G1 had sized the young generation for the load before the exports, and ended in evacuation failures and full collections of
  80 to 94 ms, with 100 to 140 MB live. A fixed young generation and earlier marking removed them. That change and the pacer's
  constants were not measured apart.
- **The first three rows measure the JIT, not the pacer.** Their slow counts all start in the first 3 to 6 s. The first export
  sends about a hundred methods that counts share, in Netty, Jackson, the JDK and the read rounds, back to the interpreter,
  and the nine JVMs then compile on 7 to 9 cores. The load generator starts 300 threads on cold code at the same moment.
  So the benchmark's warm-up now includes two exports at a time, as it includes counts. That is a change of method and no gain:
  300 simultaneous exports on nodes that have never served one still delay counts by 0.3 to 1 s for some seconds. See
  [the attempt to remove that](#not-kept-exports-at-start-up).

## The start of 300 exports on 200 machines

Each node gets one or two of the plans and streams, so its own budget lets all of them start at once. Each opens connections to 14 or to 200 nodes.
Above 24 nodes, such a step now first waits for a random time that grows with the node count, for at most 2 s for a plan and 4 s for a stream. A count
of over 150 ms also cuts the rate to a quarter for 0.5 s, since the minimum rate had left nothing to drain the backlog.

| 2,000 counts/s, the nodes' first exports, one run each | Count p99, ms | Backlog |
|---|---|---|
| fa14a2d | 4,514 | Not drained within 20 s |
| 6bb1067, with both changes and those of [zone-loss.md](zone-loss.md) | 1,920 | Drained after 12 s |

The changes were not measured apart. Throughput still falls to a quarter for the first second and stays low for four, while the compiler runs on all
nodes. The earlier p99 of 999 ms had a warm-up of 15 s and JVMs of 15 minutes instead of 5, so it is not comparable, and was not repeated.

## Not kept: exports at start-up

Nine nodes with 512 MiB heaps on 32 cores; 2^25 users, 1,000 tags, 1,000 counts/s and 500,000 updates/s. About 27 s into the load, 300 exports
started, 30 of them stalled. They came from a process of their own, so the JVM that timed the counts ran no new code.

**Cause.** With `-Xlog:deoptimization=debug,class+load`, a node hit about 100 uncommon traps and loaded 200 classes in the first 3 s. A second wave on
the same nodes had 10 and 16, and a count p99 of 52 ms instead of 107. The traps have no common source: heap and sliced buffers in Netty's epoll
writes, other `List` classes in `Batch`, `Job` and `CompiledJobs`, longer field names in Jackson, the bulk branches, and the linking of lambdas.

In commit 7c1febb, a node that becomes ready plans and exports one chunk of a random range 300 times, and `HttpWarmUp` also streams responses.
Three alternating pairs of runs, with no failed or wrong count:

| | Without | With |
|---|---|---|
| Traps per node in the first 3 s of the exports | 102, 102, 95 | 52, 52, 40 |
| Count p99 in their first second, ms | 131, 276, 393 | 131, 71, 117 |
| Count p99 in their first 4 to 5 s, ms | 107, 242, 359 | 96, 62, 262 |
| Count p99 in the first 10 s of load after the cluster's start, ms | 2,205, 2,564, 2,262 | 1,168, 3,167, 4,396 |
| And in the next 10 s | 51, 97, 102 | 44, 124, 1,885 |

The p99 beside the exports fell in each pair, but by less than the runs of one version differ, and the start was slower in two pairs. Every restart
would pay that cost, and in a large cluster also connect to most nodes, while the gain comes once per process. So it was removed.

Half of the traps remained, many of them in Netty's socket code, which an in-memory channel does not run. Reaching them would take requests through
the node's own listener, with a token and entries in the audit log. A slow start of the pacer was not built: a single export hits the traps, and
a plan may wait only 2 s, which is less than the recompilation takes.
