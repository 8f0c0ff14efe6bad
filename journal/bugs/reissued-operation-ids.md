# Saves, replaces and drops changed only the first range after an accepted loss

Found by two independent testers (models), areas `operator` and `histories`.

## How it showed

One replica of the first range is down during some saves. The other two lose their disks, and restart with `--accept-data-loss`. As many
new saves, replaces and drops as were lost then return 200, and change only the first range.

## Cause

The first range assigns operation IDs, and its counter went back. The other ranges took the repeated IDs for late duplicates, did nothing,
and replied as if they had staged the operation.

## Fix

The [reconciliation](../reconciliation.md) continues far above the highest ID that any node knows, plus a random offset. Continuing right above that
ID is not enough: a running coordinator may hold a higher one, and would decide somebody else's operation.

A range that does not apply a staging step, or a commit, now replies `NOT_APPLIED`, and the request fails. A new `Outcome` was the first idea. But nodes of
69a9d54 skip a whole message with an unknown constant, and a late duplicate gets this reply in normal operation. So it is a negative count that outweighs any sum.

A relative: the tag of a lost save gave `tag_incomplete` until some later operation ran. `TagReconciler` now runs an empty one.

## Cost

See the reconciliation. Operation IDs, which appear in the `version` of an export plan, become long numbers.

## Tests

`DataLossScenarioTest`: `operationsReachAllRangesAfterTheFirstRangeLostSome`, `operationFailsIfARangeHasAlreadyResolvedItsId`, `tagOfALostSaveIsReadableWithoutAnotherOperation` and
`copyWhoseDisksDisagreeStopsUntilTheLossIsAccepted`. The simulator finds the planted bug `loss-reissues-operation-ids`.
