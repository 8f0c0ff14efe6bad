# New, unrelated tags truncate open exports of a wide pattern

A version has no list of its tags any more: [sparse-storage-format.md](../sparse-storage-format.md) supersedes this fix.

Found by an independent tester (a model), area `heap fixes`, on real processes: 60,000 tags in 64 ranges, and slow exports of a pattern that matches 4,000,
with one new tag after each start and then an update of the audience. On 3 nodes with 256 MiB, 10 of 12 exports were truncated, detectably;
at 003cfac3, or without new tags, none. With an unchanged audience, an evicted export completed in 21 s instead of under 1 s.

## Cause

A regression of 926991d8 ([pinned versions](pinned-versions-heap.md)). Above a sixteenth of the keys, `RangeContent.forkTags` shared the range's whole key array.
The next new tag replaced that array in the range, so each pin alone held all keys, and `PinTable.enforceHeapLimit` released live exports.

## Fix

A fork with up to half of the keys holds only its own, in consecutive slices (`KeySlice`). The slice of a prefix with over 256 keys is interned by its content.
Forks therefore share it across queries, across new tags outside the prefix, and across ranges with the same tags. A reader of a prefix searches that one slice.

| Alternative | Why not |
|---|---|
| A higher threshold alone | It brings back a copy per pin below it. Such copies ended nodes before 926991d8 |
| Sharing a fork's whole filtered array | Queries that add different tags to one wide pattern would each copy it |
| Slices above half of the keys too | With different tags in each range, one listing could copy all references. They may take a sixth of the heap, which is also the limit of all pins |

The tester's script gave 12 of 12 complete exports with patterns of 4,000 and of 29,000 tags, against 2 of 12 with 4,000 at 280c2405.

## Cost and what remains

The first fork of a prefix with between a sixteenth and half of the keys copies them, at 4 bytes each. So does the next one after a new tag under that prefix.

A fork with over half of the keys still shares the range's array, and holds it alone after a new tag. With a pattern of 40,000 tags, 8 of 12 exports were truncated.
A fix needs the range's own keys in shared slices, which changes every reader of `SortedKeys.toArray`.

## Tests

In `RetainedTagsTest`, `holdsNoKeysOfOtherTagsAfterANewTag` and `forksShareTheKeysOfAPrefixDespiteOtherNamesAndNewTags` fail without the fix. `listsTheSameTagsAsTheRangeForRandomTagSets` checks the slices' content.
`forksShareTheKeysOfAPrefixWithMostTagsDespiteNewTags` is expected to fail.
