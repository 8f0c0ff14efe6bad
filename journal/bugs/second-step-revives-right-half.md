Superseded by [forced-recovery.md](../forced-recovery.md).

# A second step on a lost right half erased the writes since the first

**Found by** an independent tester (a model), area `recovery fixes`.

## How it showed

A first `--accept-data-loss` on a rolled-back disk loses a split, and B and C acknowledge writes in the whole parent. They stop. A and D, the majority of the
[lost right half](lost-right-half-returns.md), reboot and get the option. Once all four ran, 12 of 12 counts lacked those writes, with status 200.

## Cause

Only the generation told an abandoned half from a current one, and the [second step's floor](second-accepted-loss.md) had raised the half above the parent. Every node then took the parent for a replica
that lags behind a split. Its next reconciliation would give up that part of its data, without quarantine files.

## Fix

The histories tell what the generations cannot. A half that was split from the parent has every entry that the parent applied with its wide bounds, and the term history of both shows the entry of a step.

- A parent that has taken a step names that entry to each node from which it gets a message for a range inside its bounds, and to the members of such routes (`RightHalfChecker`).
- A half of a higher generation that lacks the entry stops serving and campaigning for 30 s, logs why, and answers.
- The parent then skips terms, so its next election asks all nodes. That needs the option on one of its nodes, and otherwise logs the remedy.
- The planner treats a half without the parent's last step as abandoned, and splits a new one from the parent's data. The old one then conflicts with a range of its own ID: it stops, or is quarantined with the option.

None of this applies if the parent's own range has a later step. That is the rollback to before an earlier step, where the later one must win.

Marking the half as diverged does not stop it, since its nodes have the option. Marking it as conflicting would discard it at once, before it is known that the parent's history stays.

## Wrong guesses

A throwaway test ran the scenario with 1,000 seeds and varied the restarts, reboots, options, moves and further splits. The first version failed 3 of 400, the second 28 of 1,000, and the last none.

- **Routes suffice to find the half.** The system range has diverged too, and without a controller a route took over 3 s.
- **A higher term makes the new half win.** The old one learned that term from a rejected append, won the next election with its own majority, and overwrote the new one. The new half now starts 2^20 terms above it, so
  such an election asks all nodes and yields to the newer log.
- **The parent's leader learns of the conflict.** A half that does not campaign reports no route, and may share only a follower's node with the parent.

## Cost

The parent and the half are unavailable until a node of the parent has the option. Two new message types, which earlier releases skip.

## What remains

- Both steps promised that later requests take effect, and only one history can stay. The writes that the half acknowledged after its own step are lost, and its segment files are quarantined.
- Until a node of the parent reaches it, the half serves, as [before](lost-right-half-returns.md#what-no-fix-can-cover). It does so again after a restart, or if those nodes are silent for 30 s before the parent has the option.
- If the returning nodes are a majority of the left half too, the second step replaces the first in the parent's own range. The survivors' replicas then stop, log it, and keep their data until they get the option. Clients got no error [until a later fix](later-step-hides-earlier-history.md).
  The logs are those of a rollback to before an earlier step, in which the later step must win.

## Tests

In `AbandonedHistoryScenarioTest`: `secondStepOnALostRightHalfKeepsTheWritesSinceTheFirst` and `lostRightHalfWithASecondStepLosesAfterARebootOfAllNodes`.
`secondStepOnBothLostHalvesAnswersNoStaleRead` passes since that later fix.
