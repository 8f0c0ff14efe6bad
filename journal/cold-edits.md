# Edits of evicted tags

## Problem

An evicted tag took only small adds and removes in the `ColdEditLog`. Every other edit loaded it, and it then stayed until a checkpoint. One entry can name any number of tags, and no checkpoint or eviction runs inside an
entry, so [the budget did not hold](bugs/update-loads-evicted-tags.md).

## Options

| Option | Verdict |
|---|---|
| Request a checkpoint, and make small updates wait for it | Bounds a series of entries, but not one |
| Cut an entry, and checkpoint between the parts | A checkpoint would hold half an entry: a new format, and a replay that must skip the first half |
| Spill loaded tags to a temporary file | The `bitmap` module has no files of its own, and a full disk would stop the apply path |
| **Let the cold log hold every kind of edit** | No format changes, since a delta file already has edits with values, and whole tags |

## Design

The log has three new kinds of record. `ColdTag` reads a tag through them in slices, for a query's load, a digest and a checkpoint.

| Record | Used for | The checkpoint writes |
|---|---|---|
| A row with its value | A put or an increment, and the unsaved edits of a tag with values at its eviction | The edited rows |
| A compressed set, added or removed | An update of over 8,192 rows while the heap has no room. Consecutive tags share one set | The whole tag |
| A base: a set, or the saved name of another tag | The first value of a bitset or runs, or many removals from runs, while the heap has no room; the switch to an evicted staged copy | The whole tag |

An increment needs the old value at once, since its overflow is in the reply. It loads the tag unless the node is far above its budget, because reading one value verifies the whole record and costs about as much. The loaded tag can now be evicted
with its edits. A bound of each tag's magnitude would spare that read, but would have to survive checkpoints and starts; it was not tried.

## What remains

- One tag with values is still built whole, at up to 8 bytes per member, by an edit that finds room and by a query.
- A resident tag grows by all that an entry adds to it.
- After half a million removals in one run that its assignments did not list, assignments that use an index load the evicted tags that they remove from. That takes less memory than logging the removals.

## Check

`BudgetIndependenceTest` applies random histories with and without memory, and compares digests and overflows after each step. 160 further seeds with evictions gave the same digests as release 0.4.0 without any.

## The copies of unsaved tags

An unsaved bitset that gets its first values without room is copied to the cold log, on the Java heap. The limit was 32 MiB per range. An independent tester (a model), area `storage`, ended all replicas with one request
of 7,200 puts over 24 ranges, again at each start; 0.4.0 had survived it. For bitsets the limit is now 4 MiB or 1/512 of the heap, beyond which the tag stays resident, as in 0.4.0 (`BoundedApplyTest.firstValuesCopyOnlyASmallPartOfTheHeapPerRange`).
That is no bound per node: hundreds of such ranges can still fill the heap. A reservation in one counter per node, released by the checkpoints, would be.
