# A stopped node's report of an absent voter later stops a range that has its majority

An independent tester (a model), area `histories`, found it on real processes, in 5 of 5 runs. The link between the followers n2 and n3 was cut, and n2 got SIGTERM. At any later time, a pause of n3 for one second
made every write fail until n2 returned.

**Cause.** The leader kept the report of n2 that n3 was absent. Once n3 was silent for 500 ms, it appended the entry that makes n3 pending. That entry takes effect at once, and cannot commit without n2.

**Fix.** Like the other steps of `Leader.findVoterUpdate`, a demotion needs the remaining voters in sync. The report of a voter that is in sync is current, since each of its responses repeats it. So no report has to be forgotten.
It costs nothing.

**The opposite case.** Seed 101 of the simulator then showed a leader that promoted the dead voter 150 ms after the reporter's exit. The first guess, that the new condition was too strict, was wrong: the demotion had committed.
The leader took the report from whichever response arrived last, so a delayed one withdrew it. It now ignores the report in a response that is behind the known match index.

**Tests.** `IdentityTest.reportOfAVoterThatHasExitedDemotesNobody` and `delayedResponseOfTheStoppedVoterDoesNotEndTheDemotion`, which failed without the fixes.
