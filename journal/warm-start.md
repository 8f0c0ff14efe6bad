# Warm start

## Problem

A new process interprets its code, and compiles it on the cores that counts need. A rolling restart took the count p99 from 30 ms to 1.2 s, and
small machines needed a ramp of minutes. The first remedy ran three temporary nodes inside the process for 8 s. On two cores that held about
400 requests: dozens of threads in slow code left the optimizing compiler (C2) 0.2 cores, and it needs about 20 CPU seconds.

## Setups

| Name | Machines | Load |
|---|---|---|
| Small | 15 virtual machines of 2 cores in three zones, no TLS; one load machine | 30 million users, 1,000 counts/s, 50,000 updates/s |
| Quarter | `testkit/faults bench --secure --nodes 4` on one virtual machine of 8 cores | 2^24 users, 1,000 counts/s, 125,000 updates/s |

Each figure is one run, and is the count p99 of the worst 10 s in ms unless it says otherwise. The hosts withheld up to 1.1 of a small machine's two
cores, and more as the runs went on: one build's steady p99 was 55, and 95 six minutes later. So small differences mean nothing.
No answer was wrong; † marks runs whose answers were not checked.

## A restart of all nodes

| Design | Small: ready, p99 | Quarter: ready, p99 |
|---|---|---|
| 8 s of warm-up, then loading (5ccc67b) | 21 s, 356 | 20 s, 924 |
| The same for 40 s | 50 s, 306† | |
| 2,000 counts at niceness 19, beside loading, with two C2 threads | 30 s, 170† | |
| 8,000 counts at niceness 19, beside loading | 39 s, 59 | |
| And ready only after the catch-up (2a20e16) | | 34 to 45 s; 101, 439, 105, 182, 105, 64 |
| **All changes below (218c51d)** | 43 s, 155; 44 s, 91 | |

On a second quarter machine, whose host withheld 8 to 12% of its time, the first row gave 4,806 and later designs 519 and 749.

- **Fixed work, not fixed time.** C2 takes a method after 5,000 calls. The work takes 8 s on an idle large machine, and about 45 CPU seconds.
- **The node reports to the controller meanwhile**, because a start can now outlast the 30 s after which a node is declared dead.
- **The catch-up** replays the log since the last checkpoint, which took a core for 3 s after the old "ready".
- **A wrong turn:** the HTTP port first stayed closed during the warm-up. An existing liveness probe would then restart a small node forever.
- **A trap:** the carriers of virtual threads inherited the warm-up's niceness, and kept it. Its threads now start none.

| Tried and not adopted | Result |
|---|---|
| The AOT cache of JDK 25 | With the incubator vector module the JVM logs "Using AOT-linked classes: false". 1,077 against 662 requests in 8 s on two cores of a busy machine, for 47 MB and a training run per build and JDK. It holds no compiled code |
| `PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0` | Quarter: 141, 35, but 4.1 instead of 3.5 cores in the steady state |
| A directive that keeps C1 from inlining native memory access | The warm-up took 40 and 45 instead of 46 and 48 CPU seconds. With `InlineSmallCode=1000`, quarter: 93, 118 |
| Two C2 threads on two cores, with `InlineSmallCode=1000` | Small: ready after 41 s, 189† |
| C2 at niceness 10 after the warm-up (4b140b8) | Quarter: 99, 100, 42. A saturated node would hardly compile; 5 was adopted below |

I expected deoptimized vector kernels. The logs of four nodes showed 130 to 210 deoptimizations after the warm-up, and none in a vector loop.

### Analysts' counts

After a finished warm-up, one node on two saturated cores took 20 s to answer 400 analyst counts/s in time. Flight Recorder showed 166 deoptimizations in the first 30 s, none in a vector kernel.
The longest compilations were those of code that the warm-up had never run: the check of a date range's days, and the digests after a drop. It now has ranges of days, repeats, a drop and a wide count.
Their effect was not measured.

## A rolling restart

A returning node looks idle, so coordinators gave it evaluations. Those waited for its backlog until their timeout of 1 s. A follower that is over 32 entries
behind now declines at once, and coordinators avoid a node that has declined for 500 ms.

| Quarter | Worst 10 s | Whole restart |
|---|---|---|
| 5ccc67b | 709 | 401 |
| The longer warm-up, and so a longer backlog | 1,002 | 296 |
| **And declining (a3c296c)** | 211, 415, 149 | 68, 106, 46 |

## The first load

Five seconds after a load, placement split 29 of 32 ranges at once, while C2 still took half a core on every node.

| Small | Count p99 | Update p99 |
|---|---|---|
| All splits at once | 580†, 347, 1,187 | 2,500 to 2,800 |
| One split per leader and round | 1,234 | 1,634 |
| And splits in the warm-up, with three groups per node, so three splits per node | 1,546 | 2,011 |
| One group per node, and C2 at niceness 5 after the warm-up | 482 | 3,164 |
| **One split per node and round, and C2 at niceness 5** | 263, 130 | 3,146, 2,358 |

The updates wait in `dispatch`. The cause was not found.

## Limits

- Two cores are not ready within 15 s: C2 alone needs longer. It still takes 0.5 cores for the first 10 to 15 s of real traffic.
- On the quarter machine the first 10 s are 4 to 34 times the steady p99 of about 12 ms. Four JVMs compile on 2.5 to 3.5 of its cores then.
- The lower priority of C2 was not measured at saturation.
- One temporary node uses a root, an aggregator and a relay; the gain was not measured on a large cluster. String IDs and backups are not exercised.
- Loading replicas takes about 7 CPU seconds per GB, a third of it in page faults. It now overlaps the warm-up, but is no faster.

## After a first load, at full size

Commit 218c51d on `local`, six runs on one otherwise idle machine. The count p99 from the 10th to the 25th second after the load was 97, 2,452, 107, 82, 6,847 and
4,030 ms. The next steady measurement of each run had 37 to 114. Commit dd58733 had 36, 49 and 33 on another machine, so this may be a regression.
I have not profiled it. The suspects are the optimizing compiler's lower priority (9daf8a3) and the paced splits (3c07892).

In three of these runs, the p99 relative to the later steady one was 3.7, 4.2 and 1.8 beside expensive queries, 2.8, 2.2 and 2.3 beside splits, 2.0, 2.2 and 1.1 beside moves,
and 1.8, 1.0 and 1.2 beside deletions.

## A third of a core

In the `wide` profile, 25 nodes share 8 cores. Twelve nodes on four cores all abandoned their warm-up after 60 s **with no operation done**. On one whole core, with TLS, it had done 2,101 of 8,810 after 95 s:

| CPU seconds of those 97 | |
|---|---|
| C2, with 3,772 compilations | 47. It reached `Bitsets.count` after 61 s, behind the code of jar files, lambdas, key derivation and Netty |
| C1 | 10 |
| G1's refinement thread | 4.8. It spins on `Heap_lock.try_lock()` while a preempted thread of the warm-up, at niceness 19, holds that lock. On a third of a core it took 60% of the CPU time for 20 s |

Each row below is one run of three nodes on one core: 60 s of warm-up, a load of 1.2 million users, and then at once 300 counts/s and 10,000 updates/s. The rows ran side by side, in two sets, on a busy machine.

| Variant | Load, s | Answered counts/s | The count p99 is below 1 s after |
|---|---|---|---|
| Before | 57 | 35 in 80 s | Never |
| The evaluator's warm-up runs first and outlasts the timeout; no refinement thread | 56 | 201 in 100 s | Never |
| And C2's thresholds are 20 times as high, except in `io.orthant.bitmap` | 55, 56 | 186 in 80 s, 180 in 100 s | Never |
| And instead C2 compiles only that package, and AES-GCM | 42 | 268 in 80 s | 60 s |
| **And instead C2 inlines less** | 41 | 266 in 100 s | 50 s |
| That, with thresholds four times as high | 42 | 263 in 100 s | 60 s |

The two changes of the second row were not measured separately. The longest collection took 270 to 470 ms with or without the refinement thread, on these starved nodes.

**A wrong turn.** I took the fourth row to [1,000 nodes](thousand-nodes.md) without measuring its steady state. Its event loops then took 81 cores at 200 counts/s and 500,000 updates/s, where the whole of release 0.3.0
had taken 102 to 116. A method that C2 has refused stays refused, so the limit cannot be lifted later. It was never committed.

What less inlining costs a compiled node was not measured, so only nodes of one core get it.

## On 15 machines of two cores

The warm-up took 45 to over 100 CPU seconds, depending on the node's size and on TLS. With 1 GB on two cores, a node was ready after about 40 s.

These figures are from 15 virtual machines of 2 AMD EPYC cores and 8 GiB in three zones, with 2 GiB heaps and no TLS. Their network is tunnelled in software, and
their hosts withheld up to half of the CPU time. Each figure is one run of commit 218c51d or of release 0.1.0. No answer was wrong, and no request to 218c51d failed.

```sh
bin/orthant bench load --url "$URLS" --profile full --users 30000000
bin/orthant bench run --url "$URLS" --counts-per-second 1000 --updates-per-second 50000 --warm-up 0
```

| Count p99, ms | 218c51d | 0.1.0 |
|---|---|---|
| Steady | 73 | 86; 55 an hour earlier |
| The worst 10 s after the first load | 130 | 3,698 |
| The worst 10 s after a restart of all nodes, which were ready after 43 and 44 s | 155, 91 | not measured |
| Beside the first 300 exports, 30 of them stalled | 90 | 283 |
| The worst 10 s from the cut of a zone to the end of its repair | 352, in 75 s | 527, in 48 s |

After the first load, ranges split, and the update p99 of one 10 s window is 2.4 s. At the cut of a zone it is 2.0 s.
