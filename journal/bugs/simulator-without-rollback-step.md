Superseded by [simulating-identity.md](../simulating-identity.md).

# Random runs never took the operator's step on a rolled-back disk

**Found by** an independent reviewer (a model), area `review`, as part of [a wider gap](simulator-without-growth-or-loss.md).

## How it showed

Testers found [abandoned histories](abandoned-history.md) and [repeated values](second-accepted-loss.md) while all seeds passed.

## Cause

An accepted loss always took two whole disks, so no node ever returned with the lost entries.

## Fix

Half of the accepted losses are now a `RollbackRun`. One node is down, another is snapshotted, and the third gets the later writes and stops. The second reboots on its snapshot with the option; one time in three
the snapshot precedes an earlier step. The run then adds a user in each chunk and sets metadata. All that is acknowledged must be read during the third node's return, under faults, and after all nodes had the option.

Two of the first 300 seeds failed, both by faults of the new run. It ended the option while a report of the divergence was still delayed, and it applied the bound on files to a node
that had copied files which its peers share. Later seeds found a [right half that escaped the step](right-half-escapes-the-step.md).

## Tests

`RollbackRun`, in the seeds of `SimulatorTest`.

Random runs find the three worst earlier bugs when their fixes are removed. These seeds are of commit 7255c20 with `ReconciliationCheck`, and pass without the planted bug:

| Planted bug | Seed | Check |
|---|---|---|
| `third-voter-replaces-second` | 609 | `DIVERGENCE` |
| `loss-reissues-operation-ids` | 506 | `LIVENESS` |
| `loss-forgets-split` | 594 | `TILING` |

The last two had each survived 60 seeds with an accepted loss, although the seeds 42 and 50 once found them. A leader now repeats a split that a route shows, which repairs a
forgotten one before the final checks; with that defense removed too, the seeds 26 and 50 failed. `ReconciliationCheck` therefore compares each reconciled range with the bounds and operation IDs that the surviving replicas had.
