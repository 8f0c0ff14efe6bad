Superseded by [forced-recovery.md](../forced-recovery.md).

# A removed node stopped healthy ranges

**Found by** an independent tester (a model), area `recovery fixes`. [The stop of the later history](later-step-hides-earlier-history.md) had caused it.

## How it showed

A and B took the operator's step while C was down. A died, and B was rolled back and took a second step with C. A was removed from the cluster, and then started on its old disk.
Every write got 503 and every count 504 for as long as A ran. No data was lost.

## Cause

A removed node still learns routes and sends `SupersededStep`. `RightHalfChecker.handleSupersededStep` did not check whether the sender is removed.

## Fix

It ignores a removed sender, as `RecoverySurveyor` does. A node that has not yet learned of the removal still stops its replica, until 30 s after it learns of it.

`handleParentStep` needs no such check. Both sides ignore a parent that a later step has superseded, and a half that lacks the step of the current parent is abandoned, whoever reports it.
`removedNodeWithAnEarlierStepDoesNotStopALaterRightHalf` passes, and fails in 10 of 10 seeds without those two conditions.

## Test

`AbandonedHistoryScenarioTest.removedNodeWithAnEarlierStepDoesNotStopTheRange`.
