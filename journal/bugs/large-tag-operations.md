# Waiting saves, or one large drop, ended a majority

Found by an independent tester (a model), area `limits`, on real processes.

## How it showed

48 clients saved one tag with an expression of 1 MB, and two nodes ran out of direct memory in the log's writer. One drop of 4,000 names of 256 bytes did the same on nodes with 160 ranges.

## Cause

The steps of saves and drops counted as 0 bytes in every budget. A waiting save logged its whole operation at each poll, every 2 to 128 ms, and
every range logged a drop's whole list.

Admission alone would not have been enough. Each range keeps the last 4,096 names of such operations, and its image kept them again in Base64: about 3 MB per
range for good, or nearly the whole heap in this case. The first range's image also holds up to 64 open operations.

## Fix

- The coordinator charges `Begin` and `Stage` their encoded size, and each leader charges them again for each range that logs them. The small steps that end an operation stay free.
- An operation above 16 KiB polls its lock's holder by ID, and repeats `Begin` only once that one is decided.
- A large `Begin` waits while the open operations exceed a 64th of the heap.
- Ranges intern the names, and `ImageMetadata` encodes them only while an image is written. Fewer records for long names would have changed the replicated state, which replicas of two releases compare.
- The log's writer has a [bounded buffer](producer-tables-multiply.md).

The coordinator charges a request once, not once per range: its parts share one operation, and the product would refuse drops that fit.

## Cost

No format changes. The large drop succeeds in about 20 s on four shared cores, since a node logs 160 MB for it, a sixth of its heap at a time. Saves and drops can now get 429 when a node's log is at its limit.

## Tests

`LargeTagStepTest`, all of whose cases fail without the fix, and `LargeRequestScenarioTest.waitingOperationSendsItsNamesOnlyWhenTheLockMayBeFree`.
