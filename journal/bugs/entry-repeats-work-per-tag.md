# One entry blocked a range for a minute

**Found by** an independent tester (a model), area `storage`.

## How it showed, the causes and the fixes

Each repeated work of the size of the range for every tag or update, while all other updates of the range waited.

| Request | Cause | Fix |
|---|---|---|
| A replace of 30,000 tags after one deletion | The shrink guard computed all visible rows twice per target | One `RowFilter` per step, which tests the rows of a small tag one by one. Digests and backups use it too |
| A refused replace of 200,000 tags | Discarding decoded the known users for each copy | `RowSearch` probes them, and nothing is tested once the range has unused rows |
| Assignments to 130 attributes | A cache of 128 indexes missed every time | [An assignment needs no index](../assign-index.md#the-index-becomes-optional) |

By reading, each assignment also compared its prefix with all names of an open replace. `TagSet.overlaps` now uses a binary search.

Measuring the targets on a pinned version, outside the log, was not needed: the step now takes time in proportion to the targets, like the switch that follows it.

## Cost

None was seen.

## Tests

`BoundedApplyTest` bounds the allocated bytes, which decoding is proportional to. Its cases failed before.
