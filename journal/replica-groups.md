# Replica groups

## Problem

802 ranges lay on 720 different sets of nodes, so each update request cost every node frames to about six followers. On 200 machines an
update took 315 to 336 ms at p99. A first load onto 12 large machines had imported 298 of 400 million users after 9 minutes.

## Decision

Nodes form groups of three, ranges are assigned to groups, and one member leads all ranges of a group. The groups are stored nowhere: a
controller derives them from the ranges' voters. That needs no metadata format and no migration. Its cost shows in clusters of under 12 nodes whose
groups overlap, where a new controller cannot know a group that holds no range, and may move some ranges.

| Mistake on the way | Found by | Change |
|---|---|---|
| Keeping any existing voter set could leave a remainder in one zone; the next controller then copied 76 replicas of 120 ranges | Growing a model from 4 to 26 nodes in 0 to 5 zones | A set is kept only if the rest can still be covered with as few groups |
| The coordinator's cells were read from the routes (commit c9851e1), and repair chose targets in any cell | The loss of a zone, below | Cells follow from the member list again, and both groups and repair prefer their cell |
| Ranking the cell above shared ranges paired the wrong nodes after a zone's return: 1,816 copies, against the minimum of 1,600 | The model | The cell only breaks ties |

Not built: creating a range directly on its group, which needs a split that changes members. Not measured:
regrouping on real machines. In the model, 800 scattered ranges on 200 nodes regroup with under 1,800 copies of 2,400 replicas.

## The first load

On a loaded disk, the leadership transfer that ends a first placement can take over 3 s. The controller then cancelled the placement and placed the range
again: 1,965 placements for 295 ranges. A range that has reached its group now stays there. With 48 bundles in flight, 402 ranges took
401 placements, of which 10 timed out.

| 400 million users | Bundles in flight | Seconds |
|---|---|---|
| `compact`, two loads before the scheduler | 48; 40 | 185; 208 |
| `compact`, with the scheduler | 40 | 274; some imports timed out and were repeated, and the controller reached term 19 |
| `full`, two loads | 100; 90 | 81; 101 |

## Counts on `compact`

All rows have 500,000 updates/s. Each is one run, on virtual machines whose speeds differ by a factor of 2 or more. The first three rows ran on one set
of machines, and the others on a second, in which one group consisted of three slow ones. Only the first and the last row were checked; no answer was wrong.
Commit 9f7d320 was not run on these machines. It had reached 1,850 counts/s on others, so **throughput has probably fallen**.

| Variant | Offered counts/s | Answered | Count p50 / p99, ms |
|---|---|---|---|
| Every node coordinates its own counts; first minute, then 30 s more | 1,000 | all | 1,035 / 5,017, then 73 / 829; it saturated at 1,220 |
| The same after a restart, on a later commit | 1,000 | 970 | 3,854 / 5,704 |
| The same, every member leads a third of its group's ranges | 1,000 | 911 | 2,675 / 5,062 |
| Four times larger ranges, 109 in all | 1,000 | 640 | failed. One group stalled in the allocator, which commit 9049d70 changed afterwards; not repeated |
| Every node coordinates, one leader per group | 1,000; 1,700 | 816; 751 | failed |
| Repair passes spaced by 0.25 ms per open range | 1,000 | 986 | 149 / 828 |
| One root and one aggregator, with those spaced passes | 1,000 | all | 64 / 146 and 74 / 147 |
| Three aggregators, with spaced passes | 1,700 | 1,017 | failed |
| One root and one aggregator (chosen) | 1,700 | 1,303 | failed |
| The same, 10 s after a first load | 1,000 | all, but 375 of the warm-up | 2,022 / 4,413 for 20 s, then 99 / 604 |

I first blamed shared leadership, which makes followers evaluate, and then the size of the ranges. The profile showed event loops at 65 to 95% of a
core, with half of that in `Round.planFrames` and a quarter in applying updates. A round costs time per range, 12 entry nodes hardly batch, and a late round plans its gaps again every
10 ms, which makes further rounds late. So a cluster of over 200 ranges now uses the tree. At 100 counts/s that costs 12 ms at p50: 32 against 19 to 20.

[compact-profile.md](compact-profile.md) continues this, with each node in three groups.
Loading the replicas at a restart took 30 to 49 s.

## `full`

1,000 counts/s and 500,000 updates/s, with 2 GiB heaps, one run each on different machines. No request failed, and every answer was checked. The first
column is the earlier record in docs/scale.md, from other machines. The last is commit 58b6e44 without 3c163fe, which landed during the run.

| p99, ms | Before | Commit 930ab15 | Repair within the cell |
|---|---|---|---|
| Counts | 148 | 137, then 111 | 135 |
| Updates | 315 | 186, then 148 | 132 |
| Counts at 100 per second | 92 to 112 | 71 | |
| Counts during a leader's pause of 2 s; its kill and restart | | 117; 257 | |
| Counts in the 16 s after a zone is cut off | | 1,503 | 711 |
| Counts during that zone's repair | 3,500 | 2,427, in its first 80 s | 345; worst window of 10 s: 589 |
| Ranges repaired per second | | 4.4 | 5.0; all 802 in 162 s |

The cut precedes the repair, and both commits place ranges alike until then. So the cut's gain is the machines', and part of the repair's may be too.
The update stream's CPU was not measured alone. With 100 counts/s the nodes used 42 cores.

## A drained node in a listing

`PlacementEndToEndTest` failed once because a listing named a node whose drain had finished. No node reports a range during a leadership transfer, so
the listing used its own route, which was up to 500 ms old. `ControllerTest` reproduced that at its 18th seed. The controller now sends its routes with its reply to a
survey. I found a second way by reading: a cancelled move went on at its leader, which could then add the draining node. It now gets a directive to stop.
