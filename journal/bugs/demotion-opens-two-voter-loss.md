# A demotion lets a replaced machine and an empty disk lose writes

The simulator found it while votes were bound to disks. Its rounds with several losses were then changed to have no orderly stop, and [a review](../review-of-changed-tests.md) noted that this avoided the loss. It was not reproduced on real processes.

**Cause.** Of two voters, one that is named and settled admits any store of the other, so that a cluster of two nodes survives the loss of a disk. A replaced machine that still runs is named and settled in its own old configuration.
With an empty disk of the other voter, it served without the writes of its successor. The demotion at an orderly stop gave ranges two voters in clusters of any size.

**Fix.** That rule no longer applies beside a demoted member (`Candidate.admitsNewStore`). Besides, in a cluster of three most stops now [demote nobody](../anchor-handover.md). The rule is local to the candidate, so it needs no feature version, and holds on each node from its upgrade on.

**Cost.** If a disk is lost while a member is demoted, the range needs `orthant recover`. After a handover, the return of the absent voter suffices.

**What remains.** A cluster of two nodes. There, this start cannot be told from the replacement of one disk, which would then always need the operator. `RebootTest.runningOldDiskAndEmptyDiskOfTwoVotersRefuseToServe` is still expected to fail.

**Tests.** `IdentityTest.twoVotersBesideADemotedOneAdmitNoEmptyDisk`, which failed without the fix. The simulator's rounds with several losses have orderly stops again, of which a third demote, and such rounds keep their predecessors.
