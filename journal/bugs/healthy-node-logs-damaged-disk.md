# A healthy node logged that its disk is damaged

**Found by** an independent tester (a model), area `recovery fixes`.

**How it showed.** All nodes lost power during moves, one stayed down, and the others got `--accept-data-loss`. No disk was lost, old or copied, but nodes logged the error
"its disk is old, damaged, new or a copy. --accept-data-loss does not end this wait". The ranges served a few seconds later, without the missing node.

**Cause.** Since 0159d6c8, `BlockedReplicaReporter.findMissingVoters` reported any recovering replica that has no leader and a silent voter. The new replica of a move is a recovering learner.

**Fix.** Only a voter reports, and only if the other voters that answer are no majority. In six rounds of the tester's script, three nodes logged the error before the fix, and none after it.

**Cost.** A learner on a damaged disk does not name the missing voters. No election needs it.

**Test.** `RecoveryAdviceScenarioTest.newReplicaOfAMoveDoesNotReportADamagedDisk`.
