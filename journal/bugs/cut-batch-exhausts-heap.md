# One update across many ranges ended its entry node

Found by a developer (a model), area `replication`, while testing the limit of tag names on real processes.

## How it showed

An update of 14 MiB, with 24,000 names of 240 bytes and one user in each of 40 ranges, ended a node of 512 MiB with `OutOfMemoryError`. The same IDs in one range passed.

## Cause

A batch holds each name once per update, and its part for each range repeats it. The budget charged the batch, and its parts were 240 MB. Imports, replaces,
restores and relays cut their batches in the same place.

## Fix

The dispatcher measures the parts before it builds them, and charges them to `CutBudget`, a 16th of the heap. The ranges that do not fit stay in one part, which is cut once the others have ended.
Each batch may always take 1.25 times its own size, so it makes progress, and one that hardly grows never waits. The update above now returns 200.

## Other options

Refusing such a batch with 413 is simpler. But the node chooses the batches of an import or a restore, so their users would have no remedy, and a request that passes today would fail after some splits.

## Cost

One more pass over each batch. While the budget is full, a range that is slow or refuses writes delays the later ranges of the same update. At the timeout these are reported as `rejected`.

## Tests

`WriteCoordinatorTest.piecesThatRepeatManyNamesAreInFlightOnlyWithinTheBudget` and `deferredPiecesAreRejectedAtTheTimeoutAndFreeTheBudget`. Both fail without the fix.
