Superseded by [forced-recovery.md](../forced-recovery.md).

# After two lost disks, a range dropped acknowledged writes that a learner had stored

**Found by** a developer (a model), who followed a wrong guess about [seed 18186](marker-check-counts-unstored-entries.md) with a scenario.

## How it showed

During a move, the third voter is down, and the two others acknowledge a write that the learner stores too. All stop within 250 ms, and the two lose their disks.
After `--accept-data-loss` the write was gone, although the range is to continue from the newest log that is left.

## Cause

The survey compared [committed positions](survey-ignores-unapplied-entries.md). A voter with a longer log denies its vote, but a learner has none, and a snapshot holds only committed entries.

## Fix

A reply carries the uncommitted entries that directly follow the candidate's last one. After an accepted loss the candidate appends them, as if the old leader's message had just arrived, and surveys again.
Nothing waits for the learner, which was the reason to reject its last position before.

- The entries end before a configuration without the candidate, which could then neither lead nor vote for a shorter log.
- A candidate that has dropped an [overwritten split](stale-split.md) takes none, since it could get that split back without end. The split comes from a removed voter, since a range does not split while it has a learner.

## Cost

One more election attempt, about a second, for each 256 KiB of such entries. The reply has a new field; no release has the message.

## What remained

The entries were not taken if the candidate's own last entry conflicted with them, or in the election that ends the wait after a reboot. That was [fixed later](learner-suffix-needs-a-matching-log.md).

## Test

`DataLossScenarioTest.rangeKeepsAcknowledgedWritesWhoseCommitALearnerHasNotStored`. It lost its users without the fix. A temporary test lost the disks at 240 instants of a move, and passed with and without the fix.

Without their guards, `candidateTakesNoEntryThatRemovesIt` and `candidateDoesNotTakeAnOverwrittenSplitAgain` get no leader.
