Superseded by [simulating-identity.md](../simulating-identity.md).

# The simulator's random runs never added a node or accepted a loss

Found by an independent reviewer (a model), area `review`.

## How it showed

Tens of thousands of seeds passed, while testers lost acknowledged writes [during growth](third-voter.md) and [after an accepted loss](../reconciliation.md).

## Cause

A run had a fixed set of nodes, and at most one lost disk at a time. The reference model cannot say which writes an accepted loss may take.

## Fix

`GrowthRun` takes the seeds that are 1 modulo 8, and `DataLossRun` those that are 2 modulo 8. The other seeds keep their runs.

Teaching the model every state that a range may return to would multiply its states. Instead the clients before the loss are unchecked, and their producers then delete all users, which
also fences their delayed requests. That is the model's initial state again, but with the operation IDs, routes, staged copies and metadata that the recovery left. The
whole ordinary run follows, without the option. A tag that only grows checks that each range continued from its newest remaining log.

The first runs found two ranges that never recovered, and one limit; the reconciliation lists them. The limit is a precondition of the loss, computed from the replicas
beforehand. No violation is discarded afterwards.

## Tests

The simulator finds each of these planted bugs. The seeds change with every change of a message:

| Planted bug | Seed | Check |
|---|---|---|
| `third-voter-replaces-second` | 609 | `DIVERGENCE` |
| `loss-reissues-operation-ids` | 42 | `LIVENESS` |
| `loss-forgets-split` | 50 | `LIVENESS` |
| `loss-repeats-metadata-versions` | 202 | `LIVENESS` |
| `loss-ignores-silent-node` | 114 | `LIVENESS` |
| `loss-keeps-staged-copy` | 802 | `LIVENESS` |

With the fixes, 600 seeds of growth and 1,000 of accepted losses passed. A planted bug that let a candidate ignore a newer log survived 300 such seeds, since
the routes delete a removed replica anyway. It was dropped; the learner scenario covers that rule.
