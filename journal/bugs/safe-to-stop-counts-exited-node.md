# `safe-to-stop` counted a node that had exited

Found by an independent tester (a model), area `operator`.

For about 0.35 s after one of three nodes had exited, another was reported as safe to stop. A script that believed it stopped the range.

**Cause.** A leader lists a replica as in sync for 0.5 s after its last response. The check also counted learners, which do not vote.

**Fix.** Only voters whose node has answered this very survey count. My first version filtered every listing that way. I withdrew it before it ran,
because `/v1/ranges` would then show a member that the entry node has not heard of yet as out of sync.

**Cost.** A node that needs over 700 ms to answer makes the check say `not safe`.

**Test.** `NodeRemovalTest.noNodeIsSafeToStopRightAfterAnotherHasExited`. `learnerThatIsInSyncMakesNoVoterSafeToStop` injects the leader's reply, since an attempt to keep a real learner in sync without a promotion failed.
