# A full node that had missed a drop never freed its space

Found by an independent tester (a model), area `core`.

The operator dropped tags while one of three full nodes was stopped. It returned, refused a snapshot of 226 KB that would have replaced 172 MiB, and its full disk made every save and import get 429.

**Cause.** A snapshot had to leave the whole reserve, with no credit for the files that it replaces.

**Fix.** A snapshot may use the reserve down to twice the log's part, if it is no larger than the replica's files, or leaves the reserve once they are gone.
The sender still offers its last image, which keeps dropped tags until its next compaction: at once on a low disk, and otherwise within 30 minutes.

**Test.** `FollowerBudgetTest.fullDiskTakesASnapshotThatReplacesLargerFiles`.
