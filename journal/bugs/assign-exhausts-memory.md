# One assignment stopped all replicas, again at each start

**Found by** two independent testers (models), areas `storage` and `access`.

## How it showed, and the causes

| Request | Effect | Cause |
|---|---|---|
| One `assign` or `increment` beside a replace from 34 KB of bitmaps | `OutOfMemoryError` with heaps of 2 GiB | `StagedInput` expanded the whole input of a touched tag, at 60 bytes per pair |
| 262,144 users leave a prefix of 730 dense tags | The same with 1 GiB | One pending edit and one record of the edit log per removed pair, with a flush only after each chunk |
| One user leaves 128 nested prefixes | 380 MB/s of native memory without an end | Each prefix got an index, outside any budget |

The entry was committed, so each start applied it again.

## Fix

- The input of a replace stays compressed. Only the rows that have an increment, an assignment to that tag or a value are expanded, a tile at a time.
- The [index is optional](../assign-index.md#the-index-becomes-optional), and all indexes of a node take at most a quarter of its budget.
- The buffer is flushed after any assigned user. Once a run has removed half a million pairs beyond one per user, further tags are recorded as replaced, and saved whole.

No entry or file changes its meaning, so the logs of 0.4.0 replay with the same result.

## Wrong guess

The first version allowed a run as many recorded removals as it had pairs. Full chunks in the same batch would have raised that to 67 million, so only assigned users count.

## Cost

Without an index, each request searches the tags of its prefix once. An index with its memory therefore comes later than the first assignment.

## Tests

`BoundedApplyTest`, all of whose cases failed before, and `BudgetIndependenceTest`.
