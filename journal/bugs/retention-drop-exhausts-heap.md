# A retention rule over many tags dropped nothing, and ended nodes

[Intervals of tags](../tag-intervals.md) supersede the shared maps, and shrink the drops of adjacent tags.

Found by an independent tester (a model), area `core`, on real processes: 60,000 idle tags, each with users in one of 150 ranges, and heaps of 256 MiB.
No tag was dropped, ranges lost their leaders, and nodes ended with `OutOfMemoryError`, also after restarts.

## Causes and fixes

Each of the first three showed only after the fix of the one before, with 400 ranges.

| Cause | Fix | Test |
|---|---|---|
| A page merges 512 names from every range, and `RetentionEnforcer` sent all of them to every range in one drop | A drop has at most 32 KiB of names. Locks are checked right before each | `RetentionScenarioTest.dropsHaveABoundedSizeHoweverManyNamesAPageHas` |
| A node stages in two ranges at a time. After each, all waiting ranges decoded their entry again on the event loop, so the cost was quadratic and leaders were lost. Clients' drops by list had that too | `Applier` remembers the index of the expensive entry | `DropCostTest.costOfADropPerRangeDoesNotGrowWithTheRangeCount` |
| Each range had its own map of the 4,096 last records, or of all names of a larger drop, and its last image another one | `RecordMaps` shares equal maps | `RecordMapsTest` |
| Each drop by prefix held a page from every range. 24 at once ended a node with 400 ranges | A node reads one page at a time per 256 MiB of heap | `DropCostTest.smallHeapReadsOnePageOfNamesAtATime` |

Listings merge along a tree with a limit, and passed with 60,000 tags in 400 ranges, as did a replace and a drop of their prefix.

## Attempts

- The size limit alone passed with 150 ranges, and dropped nothing in 300 s with 400. The guess was the heap, but 60 MB were in use; thread dumps showed the decoding.
- With the second fix, a node ran out of memory after three drops.
- A limit of 2,000 names cut 2,249 short names into two drops, and the second waited for an open replace (`PendingTagRecords`). The bytes alone bound the cost.

## Cost and what remains

On a busy machine, the rule took 30 s with 150 ranges and 82 s with 400, on 3 nodes that each had all ranges. The second is above the documented 60 s.
Long names need more drops. Concurrent drops by prefix take turns for their pages. Sharing hashes and compares a map under one lock, and is no bound:
ranges that differ in their records keep their own maps.
The comparison [slowed saves](shared-records-slow-saves.md) at first.

A client's drop of 4,000 names of 250 bytes still logs 1 MB in each range. With 400 ranges, before the maps were shared, the first took 47 s and the second got 503; no node ended.

Both remaining cases have one cause: every range logs and records every name of a drop, also if it lacks the tag. A range needs the record, since a query compares the last operation on each tag between ranges.
Sending each range only its own names would change that protocol, and was not built. In `DropCostTest`, `dropOfLongNamesSendsNoCopyOfThemPerRange` and `dropOfARetentionRuleSendsNoCopyOfItsNamesPerRange` are expected to fail:
three nodes exchange 8 MB with 3 ranges and 26 MB with 12 for the long names.
