# Drops beside an open replace exhausted the heap of all replicas

Found by an independent tester (a model), area `core`, on real processes.

## How it showed

While a replace was being uploaded, drops of 60,000 unrelated tags in lists of 4,000 ended nodes of 256 MiB that had 64 ranges.

## Cause

Every range keeps a record of each name that an operation switched, and the ID of each resolved operation, in `TagVersions`. `MAX_RECORD_COUNT` deletes only
records up to `completedId`, which cannot pass an open operation. So the records grew with every later operation, once per range, and were part of each range's image.
Many concurrent drops could do the same without a replace.

## Fix

The leader of the first range answers a `Begin` with `BLOCKED` while the operations after the oldest open one have reached a limit (`PendingTagRecords`).
It counts their records, the open operations and the proposed ones. The coordinator already handles that reply, also in earlier releases, and no entry or format changes.
Operations of up to about a dozen names have the same limit for themselves, so a retention rule does not stop the saves.

| Alternative | Why not |
|---|---|
| Merge old records into prefixes | A read compares the last operation on each tag. A later record that covers the tag would hide a half-switched operation, and give a wrong count |
| Share equal maps between ranges | Ranges switch and expire at different moments, so it is no bound, and each image still encodes its own |
| Let `completedId` pass an undecided operation | It would remove the wait, but changes the protocol of reads, export plans and recovery |

## Cost and what remains

At the limit, operations wait until the replace ends, or get 429, and retention is late. That includes the repetition of a request that has committed.
The limit follows the heap and the replica count of the first range's leader, so a node with a much smaller heap is not protected. Splits after the admission multiply the records;
the limit assumes at least 16 replicas. The 4,096 completed records of each range, about 260 KB, remain outside any budget.

## Test

`PendingTagRecordsTest`; three of its first four cases fail without the limit. The fourth, `concurrentDropsAllSucceedWithoutAnOpenReplace`, guards against starvation, and so passes without it.
It fails if the bytes of a proposed operation are not released.
