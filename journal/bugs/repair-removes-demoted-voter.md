# Repair removes the voter that an orderly stop has only demoted

An independent tester (a model), area `histories`, found it on real processes, in 6 of 6 runs. Of three nodes, n3 crashed, and n2 got SIGTERM and restarted. Every range then had only n1 and n2 as members.
After a failure of n1, n2 and the intact n3 answered 503.

**Cause.** The controller counted a `DEMOTED` member as the learner of an interrupted move, and assigned the range to its two voters. The leader removed the member before it could promote it.
`OrderlyStopScenarioTest` asserted the right outcome, and passed because it dropped every `MoveDirective`.

**Fix.**

- The controller counts a demoted member as a replica that stays, and plans nothing for its range.
- A leader takes no step of a move while a member is demoted. Such a move could also have promoted that member during the stop.
- A leader ignores a directive that lowers the number of replicas below three. A controller of 0.4.0 still sends those during an upgrade, and its assignment outlives the promotion.

**Cost.** A move waits for the promotion, which follows as soon as the range has a quorum again.

**Test.** `OrderlyStopScenarioTest` now delivers all directives, and withholds only the snapshots for spare nodes. The four cases of `rangesServeAfterAnOrderlyRebootAndTakeTheThirdVoterBack` then failed without the fix.
`leaderIgnoresADirectiveThatRemovesTheThirdVoterWithoutAReplacement` covers the old controller.
