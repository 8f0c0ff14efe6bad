# A range of over a billion consecutive users stalled the upgrade

Found by an independent tester (a model), area `operator`.

**How it showed.** Release 0.1.0 held 1.5 billion consecutive users in one range, in 250 MiB. The upgraded node passed 2 GiB without answering a count, and the release then refused its log.

**Cause.** Only 16,383 chunks could get a direct tile, so that wrong guesses leave rows for listed IDs. That limit also met full chunks, which are no guess, and their IDs were listed one by one.
Runs take almost no bytes, so the range never split. An import of the same users did the same.

**Fix.** A chunk that one update fills to a quarter gets a tile up to 32,256 tiles. Reading on showed that nothing enforced the end of the tiles either: with manual placement, or in several files, under 1 MB of Roaring runs
could commit an entry that no replica can apply. So:

1. The leader bounds the rows that a batch adds (`RowDemand`), counts those of its unapplied entries, and answers "busy" beyond the limit.
2. From 2^29 users on, a range reports at least one bit per user as its size, so it splits by the usual rules.
3. Both halves of a split keep all tiles until they renumber, and replicas do that at different times. A replica that lacks the tiles for an entry waits for its own renumbering.

**Cost.** No format changes. A leader reads the chunk headers of a batch of over 2^20 pairs once more. With manual placement, a full range refuses new users until it is split.

**What remains.** A range of release 0.1.0 with over 2.1 billion users cannot be converted; it is [refused](oversized-range-not-refused.md), and must be split before the upgrade.

**Tests.** `SmallHeapTest`, scenario `CONSECUTIVE_IDS`, and `RowLimitTest`. Each failed without its fix. The first versions of the latter did not: the fixture's small heap refused the batches for another reason,
and the follower had renumbered in time. On three real nodes, all 2^32 IDs loaded from four files in 4 s. With manual placement the import stopped at 2.08 billion with 504, and the nodes restarted.
