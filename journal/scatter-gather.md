# One scatter-gather (designed, not built)

**Status.** The product still has the coordinator of [fan-out.md](fan-out.md), [hedging.md](hedging.md) and
[zone-loss.md](zone-loss.md). Its replacement has not run on real machines, where the old one had its collapses, so it was not merged. Only
[one score per node](evaluator-choice.md#one-score-per-node) and [stage timers](stage-timers.md) were.
Message rates below are arithmetic, not measurements.

## Problem

Each symptom at scale got a mechanism of its own. `EvaluatorBalancer`, `NodeBacklogs` and `RangeRead` all choose an evaluator. Reads and
writes detect failures separately. Roles are fixed, so their substitutes need copies of real counts to stay compiled. A count takes four
hops even on an idle cluster.

## Design

The nodes form a grid. A row is a cell, and a column is one position in every cell, in one zone. A role has three candidates in a row, one
per zone, so a retry goes through another zone. Columns take turns of 500 ms by the wall clock; skew only costs shared frames.

| Request | Path |
|---|---|
| A count below 200 per second in the cluster, or an unshared query | entry node, its own column, the rows |
| A count above that rate | entry node, one of a few roots, the column whose turn it is, the rows |
| An update or an export plan | entry node, its row's node in the column whose turn it is, that column, the rows |

Every round asks all healthy voters to attest. So the faster majority decides, and each node sees the rate of the whole cluster, whatever
path the counts take. The choice of a path therefore does not feed back into its input.

| Today | Replacement |
|---|---|
| `FailureDetector`, `PeerMonitor` | One detector with four levels. It probes only late and unhealthy nodes |
| `EvaluatorBalancer`, `NodeBacklogs`, `EvaluationCosts` | An even spread over the voters, equal on all coordinators so that their frames share passes. A range then moves if ranges times score improves by 1.3. The score is relative latency or backlog, and decays to 1 |
| Two hedge rules, and a token bucket per level | Late is twice the round's median plus 10 ms. A suspected node is replaced by a healthier one; a responsive one only within one budget |
| `BurstGate`, batch slots | The pause after a batch grows with the square of the unfinished batches, from zero |
| `CellRole`, `RelaySelector`, warm-up copies, the suggested width | The grid |

Rules L and F, the tiling, and the checks of tag versions and restores do not change.

## Options rejected on paper

| Option | Reason |
|---|---|
| Roots that rotate over all nodes | Every entry node would connect to a new root at each turn. Roots rotate within one group of three |
| A root for counts in every row, as for updates | At 1,000 counts/s on 200 nodes, a delegate would handle about 3,000 requests per second instead of 1,800 |
| Updates through the entry node's own column | Requests would not merge. A prototype without merging took 31 cores instead of 18 |
| A timeout instead of the stall notice | It also expires in an overload, and a cut in stages needs more hedges than the budget holds |
| A delegate that falls back to direct reads after 250 ms | Slow first packets on a large network would open connections between all pairs. It waits until the candidates are down |
| A batch per client | 300 analysts would end all batching. Two classes, set at admission, keep a heavy client out of the others' batches |

## Open risks

- With one leader per group, two thirds of the evaluations run on followers, and pay their delay and the retries of rule F.
- A delegate starts its turn with neutral scores, and must find a failed node of its row by itself.
- Updates take one more hop.
- `BurstGate` and its companions had measured gains ([bursts.md](bursts.md)) that the pause may not match.

## A draft in the simulator

An unmerged draft (commit d4eec0f) took the coordinator from 10,009 to 9,029 lines. It lacks the reported backlog, the two classes of
batches, stage timers, and a reduction of breakdowns along the grid. In one run it passed 104 of 109 simulated tests of the coordinator,
including all of `CountsUnderFaultsTest`, `StalledDelegateTest` and `WriteCoordinatorTest`. The seeded simulation and the fault tests on real
processes were not run.

| Failing test | Assertion |
|---|---|
| `ZoneLossTest`, three cases | Which nodes are delegates, which assumes fixed roles. Two cases stopped before their latency check |
| `QueryResultsTest`, a burst | 33 frames against a limit of 24, which assumes that only a majority attests |
| `FanOutTrafficTest` | A median of 17 peers against a limit below 6 |

That last test has 60 nodes, 61 ranges and 600 counts/s, with one seed. Pairs are requests with their replies.

| Coordinator | Pairs per count | Pairs/s, median and busiest node | Median peers | p99, simulated ms |
|---|---|---|---|---|
| Commit f0fec41, which also fails the limit on peers, for an unknown reason | 80.4 | 1,443, 3,546 | 59 | 31.7 |
| The draft | 92.6 | 1,538, 3,168 | 17 | 27.5 |

The reason was the second round of `unknown_tags`, which inflated both rows. Without it, the draft doubles the messages per count:

| Coordinator | Pairs per count | Pairs/s, median and busiest node | Median peers | p99, simulated ms |
|---|---|---|---|---|
| Commit cdbc182 | 16.8 | 168, 1,878 | 3 | 22.0 |
| The [ported draft](unmerged-drafts.md), with stage timers | 34.6 | 349, 2,168 | 6 | 17.3 |

## Why there was no second draft

- Rotation contradicts two tests that encode measured needs. `FanOutTrafficTest` allows a median of under six peers, and `ZoneLossTest` requires that substitutes have served before.
  On 200 machines a prototype's rotation had not lowered the latency.
- Without rotation, I estimated that one detector, one hedge rule and one choice of delegates would remove about 400 more of the coordinator's 10,700 lines. Each of those rules
  answers a collapse on real machines, whose tail [the simulator](simulated-costs.md) does not reproduce.

The entry node as root was tried in the simulator, on 48 nodes with two seeds, and without `BurstGate`:

| Counts/s | Count p50 with roots | Without | Messages/s with roots | Without |
|---|---|---|---|---|
| 100 | 28, 28 | 24, 24 | 15,000 | 15,000 to 16,000 |
| 1,000 | 35, 36 | 29, 29 | 26,000 | 42,000 |
| 4,000 | 49, 52 | 79, 84 | 36,000 | 81,000 to 87,000 |

That is 14% at a low rate. It was not kept: it needs a switch by rate, and connects every node to every aggregator, where a first packet can take seconds on 1,000 machines.
