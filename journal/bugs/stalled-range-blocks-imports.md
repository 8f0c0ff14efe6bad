# Imports into a stalled range block the imports of healthy ranges

What this leaves open is superseded by [memory pools](../memory-pools.md).

Found by an independent tester (a model), area `core`, on real processes. Not fixed.

## How it showed

One replica of a range was dead, and the `fsync` of another stalled. Two one-line imports into that range went through a node with 256 MiB of heap.
An import into a healthy range through that node got 429 after its 20 s. Updates succeeded. Nothing was lost.

## Cause

An import holds one of `ImportAdmission.runPermits`, one per 128 MiB of heap, until its batches end. The stalled range has a leader, so they end only at their timeout, 60 s by default.

## The attempt

A prototype released the permit once the input was read and at most 64 KiB of batches were in flight, which the budget of an open upload covers.

| Each stalled import | The import of the healthy range |
|---|---|
| 1 line | 200 at once |
| 200,000 lines | 429 after 20 s, as before |

It was not kept. It helps only imports that are small enough to be updates, and it lets hundreds of them write at once.

A larger import really holds its heap while it waits: its reader, and up to 6 MiB of batches that the write coordinator may have to send again. Releasing its permit would break the heap's bound.
A fix must either move that state to disk, or fail a waiting import before its timeout when another needs the permit. The latter would fail imports that now outlast a short stall.

## Tests

`ImportAdmissionTest.importRunsBesideImportsThatWaitForAStalledRange` is expected to fail. It models the stall as an upload that stays open, so a fix must also report the wait in that test.
