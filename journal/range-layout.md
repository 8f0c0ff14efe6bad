# Range layout: how many ranges, and where they are cut

## Problem

A count touches every range and waits for the slowest leader. Few large ranges cannot be spread evenly, and many small
ones each add lookups and a partial answer to every count. Ranges never merge, so a needless split is permanent.

## What one more range costs

Three nodes on one 32-core machine, 2^23 users of the reference data (about 700 MB), `--manual-placement`, 1,000 counts/s
for 15 s, no updates. The same cluster was split further between runs. One run each, on a machine that others loaded (load
average about 30), so only CPU time is reported. Every answer was checked.

| Ranges | IDs per range | Cores of all nodes |
|---|---|---|
| 4 | 2^21 | 2.4 |
| 8 | 2^20 | 2.6 |
| 16 | 2^19 | 2.9 |
| 32 | 2^18 | 3.2 |
| 64 | 2^17 | 4.0 |

That is about 26 microseconds of CPU per range and count, as much as scanning roughly 10 MB of stored data. It is an
upper bound: the nodes still used 0.5 to 0.8 cores, without counts, just before each run after a split.

## What too few ranges cost

The policies on a model of 200 nodes in three zones, with range sizes within 10% of each other
(journal/placement-policies.md describes the model). The last column multiplies the imbalance by the CPU per user of the
nearest row above, relative to 2^20 IDs per range; it is an extrapolation to 400 million users.

| Ranges | Busiest leader / mean | Relative time of the slowest leader |
|---|---|---|
| 210 | 1.82 | 1.68 |
| 420 | 1.42 | 1.42 |
| 840 | 1.20 | 1.34 |
| 1,650 | 1.10 | 1.35 |

The optimum is flat between four and eight ranges per node, and four sends fewer messages. So the target is four ranges
per node, falling to 1.5 at 1,000 nodes, where four would make ranges of two chunks. The starting design had 400 ranges
for 200 nodes. An exact two per node would be as good, but the denser tail adds a few ranges, and then some nodes lead
three.

## Splits for evaluation: two failures

**Measured time as the signal.** The first policy split any range whose measured share of evaluation time was above 2.5
times the target. On 27 two-core machines with 54 million users it went from 109 ranges to 186 under load, all over the
ID space, and on an overloaded single machine from 69 to 95 in two minutes. The time includes waiting for a core, and
equal machines differed by a factor of two. Each split also made three replicas compact. Now size stands for cost, and
time counts only beyond six times the median time per byte, which takes queries that are limited to an interval.

**Four ranges per node at any size.** With 1 MiB as the only lower limit, 100 processes cut 1.5 GB into 257 ranges of one
chunk, each cheaper to scan than to ask. A range now needs 24 MiB, so that each half is worth its overhead. Only a small
data set goes below that, up to two ranges per node and 16 in all.

## Splits for writes

A split at the median user does not help sequential IDs: all writes stay in the right half, which would split again
after every chunk. So each replica samples one ID per batch, and a split needs a bound that divides both the older and
the newer half of the samples. Sequential writes have no such bound. Their range is cut after its last user, at most
once per 2^19 users, and the empty new range is placed elsewhere. Hashed IDs split at medians like any others, and are
never cut ahead.

The threshold began at one node's share of all writes. With 2^24 users on 6 and then 12 nodes, that cut the tail into 13
ranges, 12 of them a single chunk. It is now half of what the mean node applies, 1.5 times as high. With that and the
changes above, the same run ended with 39 ranges instead of 45, and 22 instead of 31 before nodes were added.

## First load

Splitting by size during a load sends all data through the first three nodes and then moves nearly all of it. Instead,
an import announces an interval and its bytes. It does not know the total, and hundreds arrive at once in any order, so
the bounds are the multiples of a power of two that follows from the density alone. All parts then agree, and repeating
one changes nothing. The controller cuts each range at the median of its pending bounds and places the empty ranges.

| Run | Ranges | Time | Result |
|---|---|---|---|
| Simulator, 200 nodes, 382 announcements, 64 at a time | 803 | 8.2 s; median wait 0.27 s | 197 nodes lead 4 ranges, 3 lead 5 |
| Simulator, 1,000 nodes, the same, 128 at a time | 1,605 | 28.8 s; median wait 6 s | every node leads 1 or 2 |
| 12 processes, 25 million users, 16 bundles at a time | 27 | 19.7 s; mean wait 0.44 s | no replica moved afterwards |

The simulator's times are simulated, and include one second of transfer per announcement. The grid depends on the node
count but not on the total, so data that is small for its cluster still splits after the load, in place: the 12
processes went from 27 ranges to 47.
