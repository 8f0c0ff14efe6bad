# Updates of one large tag kept every replica from starting

Found by two independent testers (models), areas `storage` and `durability`.

**How it showed.** One client sent 200 to 350 updates of 100,000 users to one tag of a range with 2^26 users. With 256 MiB of heap the nodes ended while they merged delta files. With 512 MiB they
served on, and ended at every later start.

**Cause.** A delta file stores an edit in about one byte, and delta files may reach half of the base file. Reading a tag decoded all its edits at once, concatenated those of all files and
sorted them, at about 20 bytes of heap per edit. A merge also kept every repeated edit. Starts, snapshots, merges and loads of evicted tags all shared that code.

**Rejected.**
- Writing a tag whole once it has many edits. That would not open the files that already exist.
- Folding the edits into sets of added and removed rows. Those still grow with the files.
- An index of the sorted runs in a record. A merged file has one run per checkpoint, so the index has no bound.

**Fix.** `EditSequence` cuts the edits into slices of 8,192, and keeps for each only its file offset and the parts of 2^22 rows that it touches. Up to 65,536 edits are sorted as before.
More are resolved for one part at a time, in two bitsets, from slices that are read and verified again. A checkpoint writes only the last edit of each row. The unsaved edits take the same path.

**Cost.** No format changes. A tag with over 65,536 saved edits decodes them three or four times per load, and a slice that touches several parts once for each.

**Tests.** `SmallHeapTest`, scenario `MANY_EDITS_OF_ONE_TAG`, ran out of heap before the fix. `RecordReaderTest` reads the unsorted records of commit 69a9d54. Data directories that this commit had left with
27 MB of delta files opened with 512 MiB.
