# Updates of a lost range made healthy updates get 429

**Found by** an independent tester (a model), area `delegates`.

## How it showed

Beside 600 updates/s that also touched a range without a majority, 76 to 88% of the updates of healthy ranges got 429, for as long as the outage lasted.

## Cause

Each part waited two probe rounds in the window, too briefly to count as late, and its request then gave the window no sample. The window kept its size.
The same mistake: an update that a follower relayed to an unreachable leader gave no sample either.

## Fix

The part [fails on the shared probes](../lost-range-verdicts.md), and the rest of the request is a sample. Now 0 of 25 healthy updates fail, and the others get `range_unavailable` with a median of 10 ms.

## Cost

An update within one probe round of the range's return fails instead of waiting.

## Tests

`UpdateAdmissionTest.updatesOfALostRangeFailWithItsErrorAndDelayNoOthers`, in which 2 and 0 of 30 healthy updates succeeded before. `pausedEntryNodeProbesALostRangeAgainBeforeItFailsAnUpdate` guards the verdict's age.
