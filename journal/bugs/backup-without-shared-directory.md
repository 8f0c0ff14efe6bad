# A backup succeeded on one node's own disk

Found by an independent tester (a model), area `operator`.

With `--backup-dir` mounted nowhere, `orthant backup` exited with 0, and `--verify` through another node found no backup.

**Cause.** The coordinator checked only that it saw the files of the nodes that wrote some. With few ranges it often wrote all of them itself.

**Fix.** Before the manifest is written, every other running node looks up one file. One that does not see it fails the backup. One that does not answer is skipped,
since a backup must survive a node's failure, but at least one must answer. A missing `--backup-dir` is still created: refusing it would break working installations,
and would not reveal an empty mount point. Verifying a file on every node would have needed no new message, but reads up to 160 MB per node.

My first version waited for every lookup. An independent tester (a model), area `cluster-fixes`, stalled the mount of a drained node, which kept answering "running", and no backup ended.
A lookup now has 8 s (`BackupLookupTest`).

**Cost.** One round trip, or 8 s beside a paused node. Nodes of the previous release skip the new task, so a backup through the first upgraded node fails until a second one is upgraded.

**Test.** `BackupTest.failsThroughEveryNodeIfEachHasItsOwnDirectory`.
