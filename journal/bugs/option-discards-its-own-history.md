Superseded by [forced-recovery.md](../forced-recovery.md).

# The option discarded the history that it had begun

**Found by** a developer (a model), while trying to fix [the reversed steps](clock-offset-reverses-steps.md).

## How it showed

An earlier step had a clock that was 75 s fast; all clocks were correct afterwards. B took a step with A, was rolled back, and took a second step with C after that time had passed. A returned while the option of B and C still acted.
Without any action of the operator, 6 of 6 reads had the first history, with status 200, and the write since the second step was lost.

In the simulator, [the repeated split](later-step-hides-earlier-history.md) did the same in 25 of 25 seeds, if the first step's nodes were cut off instead of restarted. On real processes that case kept the first history in 4 of 4 runs, two of them without the fix.

## Cause

For 15 minutes, the option let a replica discard its history for any conflicting one of a higher term. That included the writes since its own step, whose loss the operator cannot have accepted: they came after the option.

## Fix

A replica whose generation shows a step since the node's start *retains* its history. On a conflict it acts as without the option: it stops, is not quarantined as a removed replica, and stops a later history that lacks its step.
It still continues beside a returning replica that has diverged from it.

The rule only withholds a deletion. It is not stored, and the threshold is above every generation in the logs at the start, so a restart with the option always ends it.

| Rejected | Why |
|---|---|
| End the option for a replica after its step | The leader would stop whenever a node returns with the lost entries, even if that node has the option |
| Retain only against a term that is ahead of the local clock | Misses the repeated split, where both clocks are right |

## Cost

If the losing history takes a further step before it meets the other, its nodes need a second restart with the option. With random orders, reboots and pauses of up to 15 s between the restarts, that happened in 7 of 60 runs
with a second step on a lost half, and in none of 180 runs of three other conflicts. Each run kept the same history as before the fix.

## What remains

A restart of all nodes with the option still picks a history by its term. The log now points to the way to keep the other: empty data directories on the nodes of the unwanted one.

## Tests

In `AbandonedHistoryScenarioTest`: `optionOfTheSecondStepDiscardsNoWritesIfTheStepsAreReversed`, `optionOfTheFirstStepDiscardsNoWritesAfterARepeatedSplit` and `emptyDisksKeepTheFirstHistoryAfterARepeatedSplit`.
