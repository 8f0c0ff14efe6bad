# A revoked token finished its import

Found by an independent tester (a model), area `limits`, on real processes.

## How it showed

A replace succeeded 10 s after the revocation of its token had returned.

## Cause

The token was checked whenever body bytes arrived. A body of up to 64 MiB writes only after its last byte.

## Fix

The importer checks the token wherever it checks for a disconnect: before each batch, before a replace takes its locks, and before its commit.

## Cost

One hash of the token per batch. Batches that have already left may still apply.

## Tests

`SecurityTest.revocationStopsAnImportWhoseBodyHasArrived` holds the tag's lock with another replace. It failed without the check.
