# After the correction of a clock, deleted users stayed in the segment files

Found by an independent tester (a model), area `core`.

A node wrote a base file while its clock was a day ahead. A user who was deleted after the correction was still in that file three hours later.

**Cause.** Each checkpoint took the latest time of all its files, the old base file included. The policy then found that time in the future and reset it to now, which restarted the 30 minutes.

**Fix.** Only a checkpoint's new files count.

**Test.** `ErasureTest.droppedTagLeavesTheSegmentFilesAfterTheCorrectionOfAClock`.
