# A compaction that lacked space was repeated until the node refused all writes

Found by an independent tester (a model), area `core`.

A range's files were larger than the free space. Once its delta files reached a quarter of the base file, every checkpoint failed, no log entry was released, and even the deletion of one user got 429.

**Cause.** The choice between a base file and a delta file ignored the free space.

**Fix.** Without room for a copy of its files, an ordinary checkpoint writes a delta file. A compaction that erases deleted data is still tried.

**Test.** `SegmentLifecycleTest.checkpointsGoOnWithDeltaFilesIfTheDiskLacksSpaceForABaseFile`. Its first version had so little data that the disk was below the threshold for bulk writes, and failed with the fix too.
The tester's script waits for the failing compaction, so it now ends as not staged, after 1,500 accepted updates; the 830th was refused before.
