Superseded by [forced-recovery.md](../forced-recovery.md).

# A lost right half that returned with its majority served without an end

**Found by** an independent tester (a model), area `recovery-fixes`, with disk snapshots and paused processes. [The earlier entry](abandoned-history.md) had named the state without testing it.

## How it showed

A range splits, and the right half moves until A and D are its majority. Both stop. B reboots on a snapshot from before the split, gets `--accept-data-loss`, and acknowledges writes with C.
A and D return while B and C are paused. From then on, counts through all four nodes lacked those writes, also after the pause. The restart with the option, which the log advised, erased all that the right half had acknowledged.

## Cause

The only defense was that the parent's leader repeats the split, so that the old half meets a range of its own ID. But A's return stopped the parent as diverged, so it had no leader.
The read rules ask only the voters of the evaluated version, and the half had a majority of those.

## Fix

Only a reconciliation raises a generation by 2^20, so a route that far above a replica proves that the replica is not current.

- Such a replica attests nothing and accepts no write. This needs no stored state: a replica that only lags serves again once it has applied the reconciliation. It still votes and campaigns, since it may have the newest log after a further loss.
- A coordinator accepts no evaluation that far below its own route. That covers reads through the survivors from their first moment.
- A replica that finds a foreign bound inside its range sends its route to the members and the controller, also without a leader.

Marking the half as diverged was rejected. Routes travel in pieces, and a piece of a parent that spans the half looks like the route of a half that was itself reconciled. With the option, that mistake would discard a replica that only lags.

## What no fix can cover

Until a node that knows of the step reaches them, A and D see exactly what they would see if B and C had been down all along: their own intact disks, and two silent nodes. A majority must serve in that case, so it serves in this one.
The step could wait for all nodes, but it exists for a node that cannot start. In that time, and for about a second after the first contact, the half answers from its history and acknowledges writes that the option later moves to quarantine files.
Starting such nodes while the others are reachable, or on empty directories, avoids most or all of it.

## Cost

One route lookup for each attestation, accepted evaluation and proposed write. The half is unavailable, instead of wrong, until the parent has the option again.

## Tests

`AbandonedHistoryScenarioTest.lostRightHalfWithAMajorityStopsOnceASurvivorIsReachable` failed without the fix. `lostRightHalfWithAMajorityAnswersNoReadWhileNoSurvivorIsReachable` is expected to fail.
