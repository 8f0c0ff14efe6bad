# The log advised a removal that could not succeed

**Found by** an independent tester (a model), area `recovery fixes`, as a lead.

**How it showed.** A recovery waited for a node that was down, and the log said to start it "or remove" it. The removal got 504.

**Cause.** A removal is an entry of the system range, which waited for the same node. The wait is right: that node may hold the newest metadata.

**Fix.** The message and the guarantees say that a removal needs a serving system range. The other remedy, a start on an empty data directory, needs none.

**Test.** `RecoveryAdviceScenarioTest.waitingSystemRangeAdvisesNoRemovalOfTheMissingNode`, which also takes that remedy.
