Superseded by [forced-recovery.md](../forced-recovery.md).

# A range that had lost its split overlapped its right half

Found by two independent testers (models), areas `operator` and `durability`.

## How it showed

A replica is down while its range splits. The other two lose their disks, and restart with `--accept-data-loss`. If the right half had moved,
counts missed its new writes, with status 200. In every variant, also on a single node whose log lost its end, writes to the left half failed for good.

## Cause

The range continued with its old bounds, and a wide evaluation replaces narrower ones in a count. Routes never forget a bound, so
writes were cut at one that the range refused. The only guard looked for right halves on the same node, and an empty disk has none.

## Fix

The [reconciliation](../reconciliation.md) collects the bounds from the routes, replicas and tombstones of all nodes, and repeats all lost splits in one entry. A half
that still has a replica is only given up. Any other is created from the parent's data, once two surveys agree: nodes reply at different times, so one could miss a half that moves.

Splitting only at the first lost bound, and leaving the rest to that half, fails if it is intact and the one beyond it is not.
Refusing wide evaluations in the read path was not built: the range no longer evaluates before it has its bounds.

The old guard is gone. It withheld the option from such a replica, which could block the recovery.

## Cost

See the reconciliation.

## Tests

`DataLossScenarioTest.rangeRepeatsALostSplit` and `rangeRebuildsALostHalfBeyondAnIntactOne`. The simulator finds the planted bug `loss-forgets-split`.
