# Drops published a stale staged copy after an accepted loss

Found by an independent tester (a model), area `histories`.

## How it showed

A range continues from a log that has the staging of a replace, but not its end. Each later drop of that tag returns 200, and leaves users in it.

## Cause

The first range had finished the operation, so nothing resolved it again. Updates went on to the staged copy, and a switch makes any
staged copy of its targets live, even that of a drop.

## Fix

A range discards a staged operation when its `completedId` passes it, or when a later operation stages one of its targets. The locks rule out both in normal
operation, so logs of earlier versions replay as before. Both rules also repair a range that is already in this state.

A relative: a replace whose upload outlasts the recovery lost some members, and returned 200. So the [reconciliation](../reconciliation.md) discards staged replaces, and
their later steps fail. Likewise, a range that was loading a backup is taken from that restore. Repeating the restore had opened the partly loaded range, and reported success.

Committing such a copy instead would save an earlier write, but the range cannot tell whether it has all members.

## Cost

A replace or restore that had loaded everything in that range is lost there too, and must be repeated.

## Tests

`DataLossScenarioTest`: `dropDoesNotPublishTheStagedCopyOfALostReplace`, `replaceFailsIfARangeLosesSomeOfItsMembers` and `restoreIsNotReportedAsFinishedAfterARangeLostItsLoad`;
`TagStagerTest`.
