# The heap limit of pins omitted the masks of deleted rows

What this leaves open is superseded by [memory pools](../memory-pools.md).

Found by an independent tester (a model), area `core`, on real processes.

## How it showed

200 million users, 2% of them deleted, on heaps of 256 MiB. Each slow export started after a deletion of 12,000 random users. A node ended with `OutOfMemoryError` after 11 and 19 exports.

## Cause

A `RowMask` takes up to 8 KiB of Java heap per tile, and a deletion copies each tile that it touches. Each pin thus held its own 25 MB.
`HeapFootprint` [omitted the masks](pinned-versions-heap.md), so `PinTable` released nothing.

## Fix

A search through all that a `RangeContent` refers to found four omissions. Three are now charged, each once for all versions that share it:

| Part | Size |
|---|---|
| The mask of retired rows, by tile | Up to 8 KiB per tile |
| The `TileMap` | 20 bytes per tile |
| The index and the checksums of each file | Up to about 1% of the file; more with long tag names |

The first mask of a range is charged in constant time. Later ones are compared with it by reference, so only the differing tiles enter a hash set.

`PinTable` measures early once new versions may hold an eighth of the limit. With large masks, each query would cause several measurements. So a new version's
dictionary and files are charged only for what they do not share with the last pinned version of their interval.

## A failed attempt

Exempting everything that is shared with that version failed `PinHeapTest`. Keys are sorted lazily, so a new version seems to share a list that it replaces later.

## Cost and what remains

Concurrent exports beside many deletions can lose their pins, and then read the range again or fail.

The fourth omission remains: the names of dropped tags that only a pinned list of keys holds. An exact charge needs a pass over each list on the event loop, each second,
with up to 450,000 keys per list. The constant-time bound, `maxNameBytes`, also charges the names that the current version holds, so healthy exports of patterns would evict each other again.
Neither was built. It takes many drops and new tags while older exports stay open, and was not seen on real processes.

## Tests

`HeapFootprintTest`. Four of its tests failed before the fix; `chargesTheNamesOfDroppedTags` is expected to fail.
`RetainedTagsTest.holdsNoHeapForOtherTags` keeps its limit, and now leaves out the file's index explicitly.
