# The first export of sparse IDs took half a minute, or failed

**Found by** an independent tester (a model), area `client-fixes`, as a lead. 69a9d54 has it too.

**How it showed.** After an import of 1.3 million IDs in 12,000 chunks, the first export took 36 s, or failed after 65 s on a busy machine. Later ones took a few seconds.

**Cause.** The import appended all IDs to the dictionary, and then guessed a direct tile for each of their chunks. An export reads intervals of at most four direct tiles, and selecting an interval scans every appended ID.
So 3,000 intervals scanned 1.3 million IDs each. The next renumbering sorts the IDs, which is why only the first export was slow.

**Fix.** With many appended IDs, an interval has up to 16 times as many direct tiles, which are cheap beside the scan. With every 607th ID, the first export fell from 24.7 s to 3.6 s (one run each, on a busy machine).

**Rejected.** A sorted index of the appended IDs would remove the scan, but that is what the renumbering builds. Larger intervals for every range would lengthen the slices of all dense exports.

**Cost.** In such a range, one step maps up to 512 KiB of rows instead of 32 KiB.

**Test.** `RowDictionaryTest.guessedTilesOfAppendedIdsTakeFewIntervals` counts intervals, not time.
