# An upgrade from 0.1.0 with one node away left neither version serving

Found by an independent tester (a model), area `replication-fixes2`, in the fix of conversion-strands-cluster.md.

**How it showed.** One of three nodes was down, or refused the conversion for lack of disk space. The other two rewrote their logs, so 0.1.0 exited on them, and this version answered 503 until the third returned or they got `--accept-data-loss`.

**Cause.** Two fixes disagreed. `ConversionBarrier` assumed that a majority can serve. But 0.1.0 writes no file to `/dev/shm`, so the first start counts as a reboot, after which a range waits for all of its replicas (rollback-after-reboot.md).
The barrier's test asserted that the nodes had started, not that a range had a leader.

**Fix.** The barrier waits for every member of every range. Learners count too, since a sole voter that has one does not serve alone after a reboot.

**Rejected.** Skipping the reboot wait for a log of version 1 keeps the upgrade available with a majority. But an upgrade is when operators take and restore disk snapshots, and a rolled-back disk would then vote unchecked.

**Cost.** One missing node delays the upgrade, which the earlier fix wanted to avoid. It did so anyway, only after the point of no return. The operator now chooses between that node, 0.1.0 and `--accept-data-loss`. No format changes.

**Limits.** A node that fails for good between its report and the first election leaves the others in the ordinary wait after a reboot.

**Test.** `ClusterMigrationTest.majoritiesWaitForTheOtherNodesBeforeTheyLeaveTheRelease` failed without the fix. It replaces a test that demanded the faulty behavior.
An assertion that majorities with `--accept-data-loss` elect leaders could not be staged there: the extracted directories count as copies, which wait for all nodes.
