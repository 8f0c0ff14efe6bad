# Following the bottleneck on the `local` profile

## Problem

Nine nodes and the load generator share 32 vCPUs, and must answer 1,000 counts/s with a p99 of 50 ms while 500,000 updates/s
arrive. The `baseline` commit saturated at about that rate. Unless noted, figures are from a machine that ran nothing else.

## Finding it

Running each half of the load alone separated the costs.

| Commit | Counts alone | Updates alone | Both, count p50 / p99 |
|---|---|---|---|
| 87abd2a | 23.7 cores, p99 80 ms | 8.0 cores, p99 54 ms | 333 / 717 ms |
| 0d0c37c: flat delta, new load loop | 19.5 cores, p99 45 ms | 7.0 cores, p99 40 ms | 104 / 752 ms |
| c61eed5: prefetching, 4 threads per node, huge pages | | | 24 to 26 / 67 to 153 ms |

The first profile, on a busy machine, put 30% of the CPU in garbage collection, with young pauses of 80 to 200 ms: the delta was
a tree of small long-lived objects. The flat delta (delta.md) cut that to 1 to 2%. The guess that this was *the* blocker was wrong.
Evaluation took 17 to 23 ms of CPU per count in the cluster, against about 10 on one thread. It took 22 ms at 20 counts/s on idle
cores and 15 ms in large shared passes, so the cause is the latency of cache misses per tag and chunk, not memory bandwidth.

## JVM options

One run each, so only large differences count. "Huge pages" is `-Xms2g -XX:+UseTransparentHugePages -XX:+AlwaysPreTouch`.

| Change | Commit | Count p50 / p99, ms | Kept |
|---|---|---|---|
| 7 evaluator threads per node | 0d0c37c | 104 / 752 | |
| 3 threads | 0d0c37c | 72 / 358 | |
| 3 threads, huge pages | 9f79b8d | 33 / 198 | |
| 4 threads, huge pages | 9f79b8d | 28 / 379 | yes, without the pre-touch, which commits every heap at once |
| G1 at 500 counts/s | 0d0c37c | 13 / 39; update p99 55 | yes |
| ZGC at 500 counts/s | 0d0c37c | 11 / 37; update p99 40 | no: 2% more CPU, 1.1 GB more resident memory, and no gain when saturated |
| A young generation of 48 MB | 87abd2a | saturated, 897 counts/s against 988 | no |

The gain of huge pages by themselves is unknown. The runs meant to isolate it lost 290 to 800 CPU-seconds to other guests of the
host, and were discarded. Timings on a machine that was also building (load average 45 to 75) were useless for latency.

## What was left at 999bbb2

- The p99 of 50 ms holds at 300 counts/s, and in one of two runs at 500. At 1,000 the nodes use 24 of 32 vCPUs, and every pause,
  checkpoint or JIT compilation builds a queue.
- The tag cache (tag-cache.md) did not show in the cluster: 23.6 cores before and after, on two different machines, one run after.
- G1 still pauses for 35 to 160 ms. ZGC deserves an alternating comparison now that the cluster is not saturated.
- 300 exports raise the count p99 above 3 s at 999bbb2. The cause was not profiled.
- Loading `many-users` exhausts a 2 GiB heap. Its bundles span 2^28 IDs with about one ID per tag and chunk. The guess, not
  verified, is that the heap of such an import is charged too low.

## Leaving saturation

Latency fell once the nodes needed 17 cores instead of 24. Each change has its own numbers in its own entry.

| Commit | Changes | Cores | Count p50 / p99, ms |
|---|---|---|---|
| 9526d14 | [Evaluator](evaluator.md), [one round per write](one-round-commit.md), checkpoints that copy unchanged records as bytes, ZGC | 19.7 | 9.6 / 29 |
| 2ba0e77, with proxies between the nodes | Window tables, [codec and log pacing](update-cost.md), a stricter admission to a full tag cache | 18.4 | 4.9 / 22 |

ZGC, the record copy and the cache's admission were not measured by themselves. ZGC's longest pause is 1 ms. Shared passes gave no
gain on 32 threads with a live delta: 11.8 ms of CPU per count alone, 12.6 in passes of 4, 13.2 of 16 and 13.4 of 32. Only the
first 64 tags of a pass were prefetched then; see [bursts.md](bursts.md). [jit-variance.md](jit-variance.md) explains part of the
difference between runs.

## Alternating runs

On 32 vCPUs of Zen 3, at 1,000 counts/s for 15 s. Each pair of rows ran alternately, the first after a restart and 30 s of warm-up.

| Version | Counts/s answered | Count p99, ms | Update p99, ms | Answered of 3,000/s |
|---|---|---|---|---|
| `baseline`; its second run was stopped after 95 s | 566, 715 | a third and a fifth failed | 2,285, 761 | |
| db39b10 | 1,044, 996, 1,003 | 695, 179, 165 | 113, 84, 74 | |
| 339e1f0; its first run on a contended host | all | 773, 210, 160 | 210, 93, 87 | 1,407, 1,498, 1,475 |
| 75aa896 | all | 127, 60, 96 | 96, 80, 121 | 1,336, 1,448, 1,417 |

In a saturation search on Zen 5 (cc7dc83), goodput fell from 1,828 counts/s to between 880 and 1,104 in the steps after the first overload.
The host took up to 16% of the CPU time in the following minutes, and the profile of evaluation looked as usual. So the host is the likely cause, but a lasting
effect of the overload is not excluded.
