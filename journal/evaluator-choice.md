# Which replica evaluates

**Problem.** By design the leader evaluates, because rule L always holds there. On 27 VMs of 2 cores (54 million users,
206 ranges, 70,000 updates/s) the cluster was saturated at 1,000 counts/s with less than half of its CPU in use. After a
restart of all nodes, with automatic placement off, nodes led between 0 and 26 ranges, and their evaluation threads used
between 0 and 128% of a core. The VMs also differed by a factor of three in a plain loop. A count waits for the slowest.

## Options

| Option | Verdict |
|---|---|
| Leave it to the placement controller, which moves leaders | It still does, but it acts on periodic reports, and a transfer interrupts writes |
| The least loaded replica for each batch | Not built: all coordinators would jump to the same node, and each range would occupy three nodes' caches |
| A sticky choice that moves with a probability in proportion to the imbalance | Built: `EvaluatorBalancer` |

Each reply carries the node's worker utilization, and each evaluation its cost. Every 300 ms a range may move to its
least busy voter, if its node is above 20% and the difference exceeds the range's own cost. It returns to the leader
when that is idle.

| 1,000 counts/s, aggregator tree, one run each | Evaluation CPU per node, % of a core | Busiest / median CPU | p50, ms |
|---|---|---|---|
| leaders only | 0 to 128 | 1.65 | 1,897 (growing) |
| balanced | 51 to 96 | 1.19 | 702 |

Balance alone did not end the saturation; the next causes are in [hedging.md](hedging.md) and [fan-out.md](fan-out.md).

## Where it does not help

On the `local` profile nine nodes share the same 32 cores, so moving work frees nothing. Two rounds of 8 s at 1,000
counts/s with the update stream, on a host that was saturated and noisy; answers not checked:

| p50 / p99, ms | Round 1 | Round 2 |
|---|---|---|
| balanced | 1,550 / 2,001 | 513 / 772 |
| leaders only | 258 / 710 | 350 / 582 |
| leaders only, hedging off | failed requests | 150 / 343 |
| leaders only, all counts forwarded to one coordinator | 4,641 / 6,131 | 530 / 821 |

In round 1 the nodes got only 17 to 19 cores during the last two rows. Larger batches from one coordinator gained nothing.
Balancing and hedging both seem to cost throughput in this kind of overload. So a follower must now be 0.1 less busy than
the leader, utilization is smoothed over two windows, and hedges of responsive nodes drop from 5% to 0.5% of the requests
while the median reply takes over 30 ms. The effect of these three changes has not been measured.

## Rule F on a healthy range

A follower's evaluation fails if both other replicas learn of a commit, and attest, after it has taken its version. With
100 write requests per second and a millisecond between frames that would be about one range in ten, so nearly every
round would need a second pass. A follower therefore takes its version 2 ms after the frame arrives. With hedging off,
0.1 of 206 ranges per round needed a retry. A run without the delay was not made.

## Near saturation on one machine

One `local` cluster at 1,300 counts/s with the update stream (commit 79facee), switching between the variants every 10 s;
answers not checked. A count has 69 ranges.

| Variant | Count p99, ms | Evaluation, cores | Evaluations on followers per second |
|---|---|---|---|
| Balancer, diversion by backlog, hedging | 149, 183 | 15.1, 16.5 | 29,000, 31,000 |
| Balancer, hedging | 88, 230 | 14.1, 15.5 | 4,300, 4,800 |
| Hedging | 93, 81, 133 | 13.6, 14.1, 15.6 | 2,600, 2,500, 4,100 |
| Leaders only, no hedging | 61, 67 | 13.3, 13.2 | 0 |

The balancer moves little. `NodeBacklogs` moved a third of the work, because each of nine coordinators sees a ninth of a node's
queue. It now diverts only in clusters that use aggregators.
