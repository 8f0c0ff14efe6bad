# The acknowledgement of an earlier stop counts during the next one

The author of [an earlier fix](promotion-during-a-stop.md) found it by reading. It was not seen on real processes.

**Cause.** `StopAcknowledgement` had no field. One that was delayed until its recipient's next stop showed a dead voter as running, so the ranges waited for that voter after the reboot.

**Fix.** It repeats the run ID of the notice, in an optional field. One from release 0.4.0 lacks the field, and counts as before.

**Test.** `OrderlyStopScenarioTest.acknowledgementOfAnEarlierStopThatArrivesDuringTheNextIsNoAnswer`, which failed without the fix.
