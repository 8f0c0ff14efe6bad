# Throughput on 12 large machines

[The apply lock](apply-lock.md) has replaced the wait of updates for a pass, and [runs](apply-runs.md) their application on the event loop.

## Problem

With [replica groups](replica-groups.md), `compact` saturated near 1,300 counts/s, where commit 9f7d320 had reached 1,850 on other machines.

All figures here are from one set of 12 virtual machines with 402 ranges and 500,000 updates/s. On these, the old coordinator answered 2,208 counts/s and
9f7d320 about 1,780, so the collapse did not recur. The host took between 1 and 12 of the 96 cores, and that often moved latency more than any variant did.
[earlier-scale-measurements.md](earlier-scale-measurements.md#12-large-machines) has the checked runs. The answers of the others were not checked.

## Choosing evaluators

`NodeScores` balanced each batch by itself. A batch is small against the differences between backlogs, so each round chose other nodes, and rounds shared few
passes. Now each range is first offered to one fixed voter, and a round balances as if it held six times the jobs in flight.

One saturated cluster with 600 counts in flight, switched every 15 s, 10 s measured each. "Base" has the fixed voter, a weight of 2, repair passes that skip ranges on
schedule, and pacing by range count. Equal variants differed by up to 6% in a later run.

| Variant | Counts/s | Counts per pass | Idle cores |
|---|---|---|---|
| None of the four | 2,208 | 62 | 17.7 |
| Base | 2,578 | 93 | 10.0 |
| Without the weight; also without the fixed voter | 2,371; 2,467 | 64; 65 | 15.3; 14.9 |
| **A weight of 6** | 2,699 | 97 | 8.8 |
| Repair passes over all gaps | 2,508 | 87 | 12.5 |
| No pacing by range count; it made as many rounds, so this is noise | 2,411 | 87 | 13.4 |
| **The root asks the replicas itself** | 2,763 | 81 | 7.4 |
| Three rounds in flight instead of eight | 2,327 | 116 | 17.8 |
| Every node coordinates its own counts | 1,937 | 19 | 14.7 |
| Updates wait 40 ms instead of 2 for a running pass; their mean latency rose by 6 ms | 2,676 | 96 | 10.9 |

I expected the gain from larger passes. It came from fewer idle cores: a count cost 67 to 68 µs per range at 65, 93 and 116 counts per pass, and 90 at 9.
Spans of 1, 2 and 4 tiles made no clear difference either. The fixed voter was not measured by itself with the weight on.

The root used 0.6 cores at saturation, so planning per group instead of per range was not built. At 100 counts/s, the saved hop took the mean from 22.7 to 18.2 ms,
against 14.3 if every node coordinates. Not pacing by ranges while few jobs are open took the wait at the root from 2.4 to 0.8 ms.

## Three groups per node

With one group per node, two groups kept 1 to 1.7 idle cores per node while the others were saturated. Both layouts ran the same code, one after the other, each after its own load.

| | One group | **Three groups** |
|---|---|---|
| Count p50 / p99 at 1,000/s, ms | 54 / 118, 48 / 106 | 42 / 90, 44 / 109 |
| At 2,500/s | 158 / 639 | 102 / 178 |
| At 3,000/s | 1.2% refused | 155 / 251 |
| Highest counts/s | 2,913 | 3,082 |
| At 100/s | 19 / 42 | 21 / 62 |
| Updates alone: p50 / p99, cores | 36 / 100, 6.1 | 41 / 113, 7.2 |

It is a trade-off, and the simulator's 12 nodes of two cores show its other side, over three seeds. At 4,000 counts/s the p99 falls from 56-64 to 50-51 ms. But beside a
node that is four times slower it rises from 100-187 to 334-584 ms, and that of updates from 82-117 to 619-860, since each node handles more frames. So only
clusters of 10 to 23 nodes overlap this way. Smaller ones and `full` were not tried, nor were faults on real machines.

| Mistake on the way | Found by | Change |
|---|---|---|
| A first load used only four disjoint groups of the twelve, which balances the nodes too | The model | A group's own bytes count against it |
| A dead node caused 77 copies for its 30 replicas | The model | These clusters regroup only once no node is dead |
| After a restart of all nodes, the controller moved ranges for minutes. It had formed its groups before the ranges reported. With one group per node, that guess usually matched | The machines | It derives them again from 90% of the reports on |

## Update saturation

The cluster acknowledged 2.1 to 2.2 million updates/s, against 2.9 for 9f7d320. Applying took 61% of the event loops.

| 3 million offered | Million per second |
|---|---|
| The ranges of one flush apply on up to four threads, while the loop waits | 2.0 and 1.4, with elections and counts stalled for 3 to 5 s; up to 3.0 in between |
| **A backlog of small entries also applies in place** | 2.85, 2.86; 3.1 of 4 million |
| The same on one thread, for 10 s | 2.5 |

A backlog above 64 KiB used to go to a worker, which copies what it edits, so the backlog grew. Workers took 15 cores then, and take 5 now. The stalls coincided with the host
taking three cores of one leader. Each request is still an entry in every range, which keeps the event loops at 0.75 cores: 10 million needs requests that share entries.

## Other findings

| Question | Result |
|---|---|
| The backlog after a first load | The optimizing compiler used 12.5 cores in the first 5 s, beside the exiting load generators. It had drained by the 10th second |
| A first load of 274 s | Not reproduced: 139, 91, 98 and 137 s. In the first, one JVM repeated a deoptimization in `TagEditor`, at 2.5 times its peers' CPU |
| Evaluation at niceness 10 | No clear gain |
| One root instead of two at 1,000 counts/s | Half the rounds, and 0.7 cores less on the event loops; kept |
| A root that evaluates less | No clear gain in latency, and about 5% less throughput |
| Interning the routes' node IDs, whose cache misses were 6% of the root's loop | Kept; not measured by itself |

Open: a root that is slow but answers probes keeps its role. While the host took 3.5 of its 8 cores, the mean latency at 1,000 counts/s was 163 ms instead of 40.
