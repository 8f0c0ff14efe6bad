Superseded by [forced-recovery.md](../forced-recovery.md).

# The stored clock offset reversed two steps

**Found by** an independent tester (a model), area `cluster fixes`. [The offset](clock-behind-an-earlier-step.md) had caused it.

## How it showed

A disk snapshot of B was taken while its clock was an hour slow. All clocks were correct afterwards. B took the operator's step, was rolled back, started once without `--accept-data-loss`, and took a second step.
The option on all nodes then kept the first history, and a write after the second step was lost.

## Cause

A start with the option kept the stored offset, so the first floor was an hour ahead. The start without it reset the offset, so the second floor was lower.

## Fix

The offset is 0 whenever the wall clock has passed the generations in the node's logs, with or without the option. A correct clock thus gives the floor that it gave before the offset existed. The check runs before the first survey.

The first attempt read the applied generations. After a start they can precede the last step, so the offset was lost, and the test of the slow clock failed.

| Rejected | Why |
|---|---|
| Never reset the offset, or let it decay | It orders the steps of one node, but not those of two nodes whose clocks are correct |
| Remove the offset | No two steps are ordered while a clock is behind an earlier step |

## What remains

A slow clock that passes the earlier step's time *between* two steps reverses them: the first adds the offset, and the second does not. Without any offset, these two were ordered.
At the second step, the disk and the clock are the same as after a correction of the clock, where the offset must not apply.

No floor that depends only on the disk and the clock avoids this. Let T be the time of the earlier step.

1. A step just after T must get a floor of about T, or it outranks a later step of another node whose clock is correct.
2. Every step before T must get a floor above T, and below that of (1). That leaves a few seconds of floors.
3. Two steps need floors that are a second apart, and a clock that is days behind allows thousands of steps before T.

| Also rejected | Why |
|---|---|
| Limit the offset by the other nodes' clocks | If the earlier step had a fast clock, all clocks agree and the steps are still reversed. Real processes showed this case |
| Refuse a step while the clock is behind T | One step with a wrong year would prevent every later recovery |

The range therefore [stops and keeps both histories](option-discards-its-own-history.md) until the operator chooses.

## Tests

In `AbandonedHistoryScenarioTest`: `secondStepExceedsTheFirstIfTheClockWasCorrectedBeforeBoth`. `secondStepExceedsTheFirstIfASlowClockPassesAnEarlierStepBetweenThem` is expected to fail.
