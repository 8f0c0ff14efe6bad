# Cells

## Problem

With replicas placed anywhere, a slice of the ranges lay on many nodes. On 27 machines each of six slices touched about 20
([fan-out.md](fan-out.md)), so every node got a frame from most aggregators. A leader also got the parts of one update request
from four relays at different times ([pacing.md](pacing.md)). On two cores, those messages cost more than the evaluation.

## Decision

The nodes form about `sqrt(nodes)` cells of at least 12, each with its share of every zone. Placement keeps the replicas of a range
in one cell. Each cell has one aggregator for counts, one relay for writes and one delegate for export plans, so a node gets one
frame per round.

- Cells are computed from the member list, and are only a preference. Nodes that disagree batch less, and still count right.
- Four nodes per zone is the minimum, so that the work and the repair of a failed node spread over several others.

## Measurements

Cells arrived together with other changes, and the measurements on 27 machines that guided them were not kept. So their gain by
itself is unknown; these rows compare whole versions on 200 machines with 500,000 updates/s.

| | Slices by min-hash, 1,000 counts/s | Cells, 2,000 counts/s |
|---|---|---|
| Read frames/s | 71,000 | 58,000 |
| Raft and write frames/s, also halved by the [one-round commit](one-round-commit.md) | 143,000 | 75,000 |
| From a node being declared dead to three replicas | 5 s | 6 s |

After the first load, 3 of 802 ranges spanned two cells. [update-cost.md](update-cost.md) has the simulator's figures for writes.

## Costs

- The loss of any zone replaces the delegates of a third of the cells. At first all aggregators were in one zone; see
  [zone-loss.md](zone-loss.md).
- Roles ignore the speed of a machine. On 200 machines the host took 0.3 to 0.7 of the two cores of one aggregator, against a median
  of 0.02, and it kept its role.
- A slow cell cannot pass evaluations to another one.
