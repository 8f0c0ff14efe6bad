# The schedule pruned the last good backup

Found by an independent tester (a model), area `services`.

The PUT of a manifest timed out. The node saw no manifest and deleted the range files, and then the PUT took effect. That backup counted as complete, so `--keep 1` deleted the one before it. In another run
one cut listing made a complete backup look interrupted, and it was deleted despite `--keep 99`.

**Cause.** Both deletions rested on one listing without a manifest, and a manifest alone made a backup complete.

**Fix.** A backup that has sent its manifest deletes nothing. A backup is complete only if the listing has each file with its size. An incomplete one expires no earlier than a complete one would, so a wrong
listing cannot hasten it. Before a pass deletes anything, it verifies the newest backup, and it stops if the schedule has changed meanwhile. [Cut listings](incomplete-s3-responses.md) are repeated.

**Cost.** A scheduled backup that displaces another is read once more, and again every 5 minutes while it fails. The inventory lists each backup twice. An interrupted backup stays for `--keep` intervals.

**Tests.** `BackupDirectoryTest.filesStayIfTheManifestMayStillArrive` and `manifestWithoutItsFilesIsNoCompleteBackup`; `ScheduledBackupsTest.incompleteBackupsDoNotCountAndExpireNoEarlierThanCompleteOnes`.
