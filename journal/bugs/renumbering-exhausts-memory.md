# Three million random IDs took 6 GB

Found by an independent tester (a model), area `storage`.

**How it showed.** An import of 3 million random 9-digit IDs returned 200. Within a minute each node took 6 GB of native memory, and again after each restart. A first tag with 2% of
400 million sequential IDs took 3 GB.

**Cause.** Such IDs look like the start of a dense load, so each of 15,259 chunks got a direct tile. That guess is meant to cost nothing, but four structures were sized by tiles instead of rows:

| Structure | Before | Now |
|---|---|---|
| A renumbering's table for a tile that does not move whole | 256 KiB, in a buffer that grew by copying | At most 7 bytes per row (`RowTable`), allocated once |
| The retired rows of a tile (`RowMask`) | 8 KiB of heap | A sorted list below 1,024 rows |
| The rows of an update (`RowSorter`), and its new users (`NewUsers`) | 8 KiB of heap per touched tile | At most 1,024 bitsets at a time (`TileBitsets`) |
| The mask of a query on part of a range (`Window`) | All tiles at once | 64 tiles at a time |

The renumbering also scanned all appended IDs once per 8 tiles. It now takes 256.

**Rejected.** Limiting the guesses by the number of users. A first load of dense IDs in random order would then go through the hash table, and existing files have the tiles already.

**Cost.** No format changes. A renumbering finds each row by a binary search or a rank instead of one load.

**What remains.** A save evaluates into one native bitset of the whole range, 8 KiB per tile, outside the budget.

**Tests.** `SmallHeapTest`, scenarios `RANDOM_NINE_DIGIT_IDS` and `SPARSE_FIRST_TAG`, allow a renumbering 20 bytes per user, and failed before the fix. On real nodes the two cases peaked at 733 and 564 MiB of
resident memory. Data directories of commit 69a9d54 in that state opened with the same settings.
