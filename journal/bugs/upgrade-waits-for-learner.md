# An upgrade from 0.1.0 waited for good for a learner

Found by an independent tester (a model), area `cluster fixes`.

**How it showed.** Release 0.1.0 was stopped during a move, before the learner had its replica. The voters restarted during the upgrade, and then waited for the learner, which was running.
A new script on real processes repeated it: start the learner, start and kill each voter in turn, start all.

**Cause.** The learner had heard from every voter once, and passed `ConversionBarrier`. A node that has passed answers only if it has replicas, and the voters had forgotten its reports.

**Fix.** A node without an intact replica passes only after a node with replicas has. Until then it keeps reporting, also after a restart.
A waiting node also reports to every node that has reported to it, since its own routes may lack a node that waits for it. That part comes from reading, and has no test.

**Rejected.** Letting every open node answer. A voter that lost its disk would then count as converted, and the others would leave 0.1.0 for a version in which their range needs `--accept-data-loss`.

**Cost.** Such a node starts up to half a second later. No format changes.

**Test.** `ClusterMigrationTest.restartedNodesDoNotWaitForALearnerThatHasSeenAllOfThem`, on directories that 0.1.0 wrote, failed without the fix.
