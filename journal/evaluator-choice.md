# Which replica evaluates

The product uses [one score per node](#one-score-per-node), under load starting from [homes](count-costs.md#who-evaluates-at-1000-countss). The sections before that one describe the balancer that it replaced.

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

## One score per node

Once one member led all ranges of a replica group, a small cluster evaluated a burst on a third of its nodes: the balancer needs several periods of 300 ms.
All figures here are from [the simulator](simulated-costs.md) (`testkit/simulate --load`), with one value per seed. On 12 nodes, replica groups raised the p99 of
bursts from 70 and 66 ms to 170 and 138.

On 48 nodes at 4,000 counts/s, I first removed one mechanism at a time:

| | Count p50 | p99 |
|---|---|---|
| The balancer, and diversion by [backlog](backlogs.md) | 49, 52 | 82, 149 |
| Without the balancer | 49, 52 | 82, 93 |
| Without diversion | 199, 329 | 410, 559 |

So `NodeScores` is diversion alone, in clusters of any size. It replaces `EvaluatorBalancer`, `NodeBacklogs`, `EvaluationCosts` and the load reports, in about 290 fewer lines.
It has no cost per range. The reason against diversion in small clusters, a second tag cache per follower, ended with resident storage, unless tags are evicted.

| Tried | Result |
|---|---|
| A score from a frame's whole time on its node, queue included | As good on 12 nodes. On 48, bursts had a p50 of 98, 89, 80 against 73, 77, 78 before: small frames overstate a node's cost |
| A burst assigned batch by batch | A p99 of 118, 103, 111 on 12 nodes. Each entry node sees only its share, so a burst now spreads as a large batch |
| A minimum gain of 3 ms instead of 6, as in the other trials here | The same on 12 and 48 nodes. On 200 nodes at 1,000 counts/s the p99 was 79, 73, 74 |
| Excluding a node that loses hedges in a row | An overload of 48 nodes refused 23,300 to 24,600 of 50,000 counts, against 20,700 to 21,600 |
| Hedges without a token while three quarters of the nodes have no backlog, as before | The same 20,700 to 21,600, against 18,800 to 20,900 without. Only the late node's own group can take its work |
| Half or none of the oldest frame's age; a predicted end per frame; charging a node for a failed evaluation | No clear gain |

### Retries fed the backlog

I expected the choice of evaluators to end a collapse of 12 nodes at 4,000 counts/s. It did not. The debug log of `Round` showed retries going ahead of a leader's queue,
each with passes of its own, which made that leader's other frames late enough to be hedged too.

| Retries, with `NodeScores` | 12 nodes at 4,000 counts/s, p99 | Overload of 48 nodes, thousands refused |
|---|---|---|
| Go first and share no pass, as before | 892, 572, 732 | 17.7, 19.3, 17.2 |
| Go first, and share passes | 132, 69, 75 | 19.3, 20.9, 18.8 |
| Go first, and share passes with each other | 160, 135, 145 | 17.1, 19.7, 17.1 |
| **Are ordinary counts** | 71, 59, 63 | 17.1, 19.7, 16.4 |

Sharing passes alone, with the old balancer and before the scheduler, took that p99 from 558, 548, 684 to 155, 88, 122, and left bursts unchanged. On real machines, retries at the back of the
queue without sharing had cost up to 6% at saturation ([backlogs.md](backlogs.md)).

### Result

Count p99 in ms, for three seeds, before and after.

| Scenario | 12 nodes, before | After | 48 nodes, before | After |
|---|---|---|---|---|
| 100 counts/s | 28, 27, 26 | 32, 25, 27 | 56, 59, 54 | 47, 53, 49 |
| 1,000 counts/s | 55, 44, 50 | 36, 36, 35 | 60, 64, 61 | 64, 61, 61 |
| 4,000 counts/s | 639, 471, 527 | 73, 60, 66 | 88, 93, 83 | 86, 94, 84 |
| Bursts of 300 | 168, 140, 150 | 81, 73, 71 | 88, 90, 87 | 78, 106, 88 |
| Slow nodes | 359, 481, 452 | 208, 177, 151 | 92, 91, 167 | 116, 100, 87 |
| Pauses | 190, 256, 194 | 46, 42, 39 | 64, 73, 83 | 60, 83, 89 |
| A lost zone | 74, 95, 89 | 40, 42, 37 | 110, 111, 91 | 94, 106, 104 |
| Overload, thousands refused of 50,000 | 25.6, 22.8, 25.2 | 20.4, 16.6, 19.4 | 17.0, 19.5, 16.8 | 17.0, 19.8, 17.1 |

On 200 nodes at 1,000 counts/s it went from 65, 69, 66 to 68, 65, 72. One figure is worse: beside slow nodes on 12 nodes, the update p99 rose from 93, 53, 82 to
178, 87, 121. I chose among the variants with these same seeds, and none of this has been timed on real processes.
