Superseded by [forced-recovery.md](../forced-recovery.md).

# A later step hid the history of an earlier one without an error

**Found by** an independent tester (a model), area `cluster fixes`.

## How it showed

As in [the second step on a lost right half](second-step-revives-right-half.md), but the parent had repeated the lost split at the same ID. With all nodes up, 8 of 8 answers lacked
the writes since the first step, with status 200. The option on all nodes then quarantined those writes.

## Cause

No parent contained the half any more, so nothing stopped it. The two ranges of one ID did find their conflict, but the half's nodes ignored it, since they still had the option.

## Fix of the wrong answers

One rule holds for any two overlapping ranges, whatever their bounds: **a history that lacks another's step does not serve until the nodes of that other history get the option.**
A replica that is superseded by a route names its last step to the route's members, unless its node has the option. A replica that lacks this step stops as a lost half does (`RightHalfChecker`).
That also ends the wrong answers after a second step on both lost halves.

## Cost

A node that returns with the history of an earlier step now stops the range, also if the range has replaced it. Stop that node, or give it the option, and the range serves 30 s later. One new message type, which earlier releases skip.

## What remains

The option keeps the *later* step's history here, and quarantines the writes since the first. The half also serves until the other nodes reach it, and again after 30 s without contact.

The rule that would keep the first history is that a step binds every range inside the bounds that it had, unless the range that took it has a later one. It was designed, but not built:

- No replica stores those bounds, and the range that took the step may be on other nodes.
- The losing range has the higher term, and the same replica IDs. Its first append makes the winner's replicas discard themselves if they have the option, and its vote blocks their election.
- So the loser would have to discard itself on a message. If that message crosses its append, both histories are discarded, which is worse than this bug.

That rule would also only move the loss. Both steps promise that later requests take effect, and both histories can have acknowledged writes. They cannot be merged, since nothing orders an addition in one and a deletion in the other.
So the choice is the operator's: [no node makes it by itself](option-discards-its-own-history.md), and empty data directories on the later step's nodes keep the first history.

## Tests

In `AbandonedHistoryScenarioTest`: `secondStepOnALostRightHalfAnswersNoStaleReadAfterARepeatedSplit`, and `secondStepOnBothLostHalvesAnswersNoStaleRead`, which had been expected to fail.
`optionKeepsTheFirstHistoryAfterARepeatedSplit` is expected to fail.
