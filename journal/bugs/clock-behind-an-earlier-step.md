# A clock behind an earlier step gave two steps the same values

**Found by** the simulator, with seed 18570 of commit 003cfac3.

## How it showed

An earlier accepted loss had used the clock of n1. The clock of n2 was 12 days behind. n2 took the operator's step, its range split, its disk was rolled back to before the step, and it took the step again.
After n3 had returned and all nodes had the option, a user that was added after the last step was missing. In two other ranges the abandoned history had won too.

## Cause

The check was right: n2 had the option both times, and its clock had advanced. But its [floor](second-accepted-loss.md) was below the values that the range already had, so both steps added only the margins.
The generations were equal, and the abandoned right half passed for a later split. The random part of the skipped terms ordered the other ranges by chance.

## Fix

A node adds an offset to the clock that it reports for the floor, so that this clock is never behind the generations of its replicas (`RecoveryClock`). The offset is logged with the node image. A snapshot therefore has it, and the clock
advances between two starts on that snapshot. The offset returns to 0 once the wall clock has passed those generations ([at first not while the option acted](clock-offset-reverses-steps.md)).

| Option | Verdict |
|---|---|
| Use another node's clock if this one is behind | The two steps have only the rolled-back node in common |
| Add whole periods to the floor until it is high enough | Reverses two steps between which the clock catches up, which were ordered before |
| Compute the offset at the start | Both starts then begin at the same value |

The [comparison of histories](second-step-revives-right-half.md) also keeps the parent's data at equal generations.

## Cost

Log format 3 gains a record, which only a node with an offset writes.

## What remains

A snapshot from the second before the offset is stored lacks it, as does that of a node which had not applied the earlier step.

## Tests

`AbandonedHistoryScenarioTest.secondStepExceedsTheFirstIfTheClockIsBehindAnEarlierStep` replaces the test of the seed.
