# Revocations and other metadata changes were ignored after an accepted loss

Found by an independent tester (a model), area `operator`.

## How it showed

The system range continues from an older log. A revocation then returns 200 without pending nodes, and every node still accepts the token.

## Cause

The metadata's version was the system range's applied index. A fourth node had cached a higher one, which spread, and all nodes ignored lower versions.
A revocation did not read its result.

## Fix

The version is now the index plus an offset, which the [reconciliation](../reconciliation.md) sets above every cached version. A pair of term and index would have changed
the messages and the stored directory.

Raising only the version would have been a new bug: the older content would then replace the cached one, bringing back revoked tokens and deleted retention rules.
So the system range adopts the newest cached copy, which is committed state. It loses nothing that any node has stored.

A revocation fails if the token is still valid afterwards.

## Cost

One more key in the metadata, `recovery/version-offset`.

## Tests

`DataLossScenarioTest.metadataKeepsItsChangesAndTakesNewOnesAfterTheSystemRangeLostEntries` and `revocationFailsIfTheNodesIgnoreIt`. The simulator finds the planted bug
`loss-repeats-metadata-versions`.
