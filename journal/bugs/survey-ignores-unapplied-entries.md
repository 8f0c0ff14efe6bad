Superseded by [forced-recovery.md](../forced-recovery.md).

# After two lost disks, the range continued from an old image of the intact replica

**Found by** an independent tester (a model), area `recovery-fixes`, once in six rounds of a load test on an overloaded machine.

## How it showed

Two nodes of a range lost their disks, and all nodes restarted with `--accept-data-loss`. Twenty users that the third replica had committed were gone, and that replica was
quarantined for "committed writes that the range's accepted history lacks".

## Cause

The write-ahead logs of that run show it. The intact replica had joined the range through a move. Its only image was the snapshot of that move, at index 84, which lists it as a learner, and its log was committed through index 130.

1. Just after its start, before it had replayed its log, it offered that image to the two empty nodes.
2. In that configuration, they and a voter with a tombstone were all the voters. So after the option they won an election without it.
3. The [survey](../reconciliation.md) should have stopped them, since a newer log wins. But a reply held the *applied* position, and the node had restarted again, and was again at index 84.

## Fix

A reply holds the committed position, which is known as soon as the log is read. The candidate waits until that replica has applied its log, and has led or sent its state.

The position of the last entry was rejected: a learner can neither commit nor send an uncommitted entry, so the range would wait for good.
Withholding the image until the log is replayed would close only one way to an old configuration; a disk that missed the move is another.

## Cost

The recovery waits for the replay of the newest log. No stored format changes, and no release has the message.

## Test

`DataLossScenarioTest.rangeWaitsForAReplicaThatHasNotAppliedItsCommittedEntries` lost its user without the fix.
