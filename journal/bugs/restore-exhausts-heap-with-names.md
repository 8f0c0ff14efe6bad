# A restore with too many tag names ended a node

An independent tester (a model), area `operator`, found it.

**How it showed.** The restore of a backup with a million long names ended a node of 256 MiB with `OutOfMemoryError`. An import of the same tags gets 413.

**Cause.** A restore [may exceed the limit for clients](restore-above-tag-limit.md), and its bound was half of the heap. A small heap runs out before that, since loading needs heap beside the names.
The first guess, that loads bypass the admission, was wrong.

**Fix.** The bound is 150% of the limit, or a quarter of the heap. Beyond it, the restore fails with `too many tags`, and can be abandoned. The masks of an open replace share that bound. The bound for snapshots stays at half of the heap.

| Bound | Names of 180 bytes | Names of 9 bytes |
|---|---|---|
| Half of the heap | 256 MiB: exits | |
| A third | 128, 256 and 512 MiB, and three nodes of 256 MiB: refused | 256 MiB: refused. 128 MiB: exits |
| A quarter | 256 MiB: refused | 128 MiB: refused, twice |

**Cost.** A backup whose names need between a quarter and half of a node's heap now needs a larger heap. Clients can fill a sixth, so an equal cluster still suffices.

**Test.** `TagLimitTest.restoreLoadsTagsUpToAQuarterOfTheHeap`. It replaces the test of the old bound, under which the same loads reached 117,000 names instead of 54,000.
