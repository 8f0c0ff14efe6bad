# One client's overload

## Problem

On `local`, one client at twice saturation gave another a count p99 of 4,465 ms ([one-scheduler.md](one-scheduler.md)). The goals are under 1 s in every
10 s window, and a goodput within 10% of its peak. When `ClientQueues` replaced `AdmissionControl`, its test's limits had also been raised from 250 to 260 ms
and from 2.5 to 4.7 s.

## Method

`testkit/faults bench --secure --nodes 3 --users 16777216 --updates-per-second 125000`, a quarter of `local`, on virtual machines of 8 vCPUs. The first client
sends 1,000 counts/s and the second 4,400. The rates are not scaled, so HTTP and the load generator weigh four times as much as on `local`. The steady p99 of one
machine moved between 7 and 30 ms within minutes. No checked answer was wrong.

## Causes

| Cause | Evidence |
|---|---|
| The scenario measured its own generator | With the JDK's HTTP client, the generator took 2.2 to 2.9 cores, and evaluation 1.8 to 2.6 |
| The first client has 300 connections, so above a mean latency of 300 ms its own backlog grows without bound | Its p50 was 4.1 s, and no count failed |
| Each node admitted 64 extra queries for the first second | The simulated p99 grew with the nodes; see below |
| An overloaded queue kept 42 queries on each of nine nodes, however long they took | The test's 4.7 s |

## Options

The first client's worst 10 s p99 in ms, and in brackets the counts/s answered for the second. Each figure is one run.

| Admission | Generator | First overload after the start | Second |
|---|---|---|---|
| A window per client | JDK | 5,064 | 2,351 |
| One window for all counts, of 150 ms of the completions in the last 150 ms | JDK | 4,092 | 2,475 |
| The same | Netty (deda4f7) | 463 (2,198) | 992 (1,723) |
| **And 100 ms of the 1 s average for a heavy client** (f0630fa) | Netty | 464 (1,195); 1,273 (1,279) with a profiler | 483 (1,446) |
| And [batches that grow](bursts.md#fourth-round-without-the-gate) (c33f9c7), with other changes of the warm-up and the client | Netty | 307 to 640 in eight runs (median 1,574) | |

**So most of the gain on machines is the generator's.** The old admission was not run with the new generator. The simulator shows the admission's own gain:
`testkit/simulate --load N --scenarios OVERLOADING_CLIENT`, with the first client's p50 and p99 in ms, and one seed.

| Nodes | A window per client | One window, first version | f0630fa | c33f9c7 |
|---|---|---|---|---|
| 9 | 73, 527 | 290, 655 | 98, 209 | 120, 222 |
| 36 | 226, 992 | 552, 1,147, and 11 failed | 124, 419 | 133, 422 |
| 96 | 766, 1,591 | | | 145, 610 |

The first version was worse than before, and was not committed. It restricted every client above a node's share, including the innocent one. And counts end in
batches, so a short average peaks just when the next ones are admitted.

## Decision

The counts of all clients share a window, since they share batches and passes. A client starts a count while the window's total is below its own limit.

| Client | Limit |
|---|---|
| Usual | The last 150 ms of completions, plus 64 |
| Alone, with a queue that has not drained for 1 s | 150 ms of the average rate, plus 8 |
| Overloaded or heavier than the mean, while other clients' counts are late | 100 ms of the average rate, plus at most 8, and about 96 in the whole cluster |

An overloaded queue holds at most 2 s of completions, which restored both test limits. Separate batches and passes for the overloading client were not built: the
others would keep their small passes, which cost the most per count.

### By the queue's delay

A queue first counted as overloaded after a second without draining, however short it was. So 10% too much load was refused, as while the repeats of a new day are scanned. At five times the capacity,
the arrivals of that second were all kept, and answered seconds late. Now its first query must also have waited for 0.6 s, and from then on the excess that has waited so long is refused too.

`testkit/simulate overload --nodes 9 --cores-per-node 0.5 --cold-slowdown 1 --window 2 4:1000:50 6:4000:50 6:8000:50 6:1000:50 6:20000:50 4:1000:50`, one seed, by windows of 2 s. The capacity is about 4,000 counts/s, and every failure is a 429.

| Offered | Answered per second | p99, ms, keeping the backlog | **Refusing it** | The next two windows at 1,000/s |
|---|---|---|---|---|
| 8,000 | 3,830, 3,501, 3,425 | 2,056, 1,567, 334 | 1,225, 923, 348 | 305, 34 |
| 20,000 | 3,370, 3,507, 3,409 | 1,654, 2,687, 367 | 1,157, 347, 349 | 296, 31 |

A client that retries after `Retry-After` sees 2 to 3 s for the counts that it gets through. I first took that for the queue; the stage timers showed 0.35 s of `admission`.

## No gain

| Attempt | Result |
|---|---|
| Bursts of 300 and errors in the node's warm-up; not committed | 1,577 counts/s in the first overload against 1,574, as medians of eight runs each, and about 2 s more per start |
| 125 ms instead of 100 for a heavy client | The same simulated goodput, and a p99 of 265 ms instead of 220 |

## What is missed

**Goodput.** Both clients together, in one run of c33f9c7:

| Offered per second | 3,400 | 4,000 | 5,400 | 7,000 |
|---|---|---|---|---|
| Answered | 3,006 | 3,509, 3,894 | 2,281 as the first overload; 3,299 | 3,181, 3,031 |

Twice saturation keeps 84% of the peak, and a first overload about 60%. On `local`, commit dd58733 had a p99 of 430 to 475 ms and answered 1,600 counts/s in its
first overload, of a peak near 2,700. The 8 vCPUs are all busy: the second client's threads take 0.8, HTTP 0.7 instead of 0.3, and in a first overload the compilers of the
nodes and the generator 1.5. The simulator charges none of these, and answers 96% as many counts on 9 nodes as for one saturating client.

**Short memory.** With six nodes and 2 GiB heaps on 32 GiB, 8 of 36 consecutive overloads on four machines made 600 to 6,300 counts of the first client fail, and eight
more exceeded 1 s. They alternated between 100 and 150 ms for a heavy client, and failed with either. The failures began about a minute after the load. I guessed a deoptimized
vector loop, then the limit of direct memory. A profile showed eviction: 70% of the counts' CPU time was loading tags from files. Capacity was then below the first client's own rate,
which admission cannot repair.

With heaps of 1,200 MiB, none failed in nine overloads, whose answers were not checked. The first had a p99 of 1,243 ms, after a steady load with 1,958 that I did not
explain. The others had 375 to 540 ms, with no visible difference between 100 and 150 ms. The load generator's own heap took 7 GB.

## Limits

- Where a count takes over 150 ms without any load, an overloaded or heavy client keeps little more than its allowance. That was not measured.
- A client that keeps the window full leaves an overloaded one a single count per node.
