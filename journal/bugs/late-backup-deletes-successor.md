# A late backup deleted the backup that replaced it

Found by an independent tester (a model), area `operator`.

A backup's entry node was paused. The operator deleted the incomplete directory, as the manual says, and took and verified a new backup of that name.
When the node resumed, it missed its own files and deleted the directory.

**Cause.** An attempt owned its directory by name. A late success would also have deleted the successor's files and replaced its manifest.

**Fix.** An attempt creates its future manifest first, under a random name, and checks that it is the directory's only file. It publishes by renaming that file, which fails
once the directory has been replaced. To delete, it lists the files, then checks that its own still exists, and deletes only those listed. Range files have random names, so a pause between
any two steps is harmless. Checking first and listing afterwards would not be.

Writing into a temporary directory and renaming it would work too, but would let two backups of one name run to their end, and would change where the manual says that remains are.

**Cost.** None; the format is unchanged.

**Test.** `BackupDirectoryTest.lateAttemptLeavesItsSuccessorAlone`.
