# The demotion at an orderly stop leaves a running majority without service

The design had recorded one case as a wrong guess: n3 crashes, n2 gets SIGTERM and stays away, and n3 starts. An independent tester (a model), area `histories`, found a second on real processes, in 3 of 3 runs:
n3 was stopped in order, n2 restarted and so forgot that, and n2 was stopped 10 s after n3. In both, n1 and n3 ran without a reboot, and answered 503 until n2 returned.

**Cause.** n2 had n3 demoted, so n3 could not stand in for it.

**Fix.** n2 [hands its anchor to n1](../anchor-handover.md), and n3 stays a voter. That file has the cost. Storing the notices of stops was not built: it would have fixed only the second case.

**What remains.** Both cases, until an upgrade from 0.4.0 has raised the feature version, and [if the ranges of n2 differ in their voters](handover-stops-other-ranges.md), as is usual with more than three nodes. And if n1 fails too before n2 is back, n2 and n3 wait for it, as they did after a demotion.

**Tests.** `AnchorHandoverScenarioTest.rangeServesWhenTheCrashedVoterReturnsFirst` and `rangeServesWhenAVoterReturnsWhoseStopWasForgotten`. Both failed with the handover turned off.
