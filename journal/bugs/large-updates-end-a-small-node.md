# Concurrent large updates ended a node of 128 MiB

Found by a developer (a model), while staging [stalled entries](stalled-entries-block-bulk-writes.md) on real processes.

**How it showed.** Five nodes with heaps of 128 MiB each got one update of 560,000 IDs, 10 MB of JSON, for five ranges of one leader. A node exited with `OutOfMemoryError`, in four runs of four, at commits 003cfac and 5182621.
One such update at a time succeeded. So did 15 clients with a million IDs per update on heaps of 256 MiB, 512 MiB and 1 GiB.

**Causes.** The first guess was that the budgets add up to more than the heap. Three heap dumps showed memory outside all of them:

| Memory | In the dumps |
|---|---|
| A worker decodes a copy of its entry, and `BatchMapper` adds arrays of IDs, indexes and rows. The charge for that is capped at a twelfth of the heap, so two workers ran | 23 MB per entry of 7.8 MB |
| The leader's callback captured the `Write`, which kept a second copy of each batch until its acknowledgement | 23 MB |
| G1 gives a large array whole, adjacent regions, and the heap had only 32 of 4 MiB. A batch of 5 MB took two | The nodes failed with 69 and 83 MB of reachable objects |

**Fix.** A node applies one run of entries whose charge is capped at a time. The callback keeps no batch. Below 256 MiB, regions have 1 MiB.
The smaller regions alone sufficed for 560,000 IDs, but not for 780,000.

**Cost.** Runs above a 48th of the heap apply one at a time instead of two. With a heap above 192 MiB, only a single entry can be that large.

**Tests.** `OversizedEntryTest`, `WriteCoordinatorTest.callbackOfAProposalDoesNotRetainItsBatch` and `ServerJvmOptionsTest.selectsTheRegionSizeByTheHeapSize`. No test runs real nodes of 128 MiB.
