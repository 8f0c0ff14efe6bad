Superseded in part: a pre-split replica no longer votes. See [replica-identity.md](../replica-identity.md).

# The right half of a missed split had no log on the third node

**Found by** the simulator: 13 of its first 700 runs with an accepted loss. Later runs avoided the state.

## How it showed

C is down during a split, and the left half moves. A and B lose their disks. The right half stayed unavailable despite `--accept-data-loss`, although C had held its data.

## Cause

C's unsplit parent was replaced by a snapshot of the left half, or deleted, before C had anything of the right half.

## Fix

Before that happens, the node copies the IDs that it would give up into a *pre-split* replica of the right half, and waits for its image. The copy shares the parent's files. The parent's log is a prefix of
the right half's history, so this is a lagging replica: a snapshot replaces it, a removal deletes it, and either first leaves a pre-split replica for a further missed split.

It differs from other replicas, because it has dropped entries that the parent may have acknowledged, and two of them can be a majority:

- It attests nothing. It votes with the parent's grade, which is safe for any candidate that has the split.
- It leads only through the survey, with the option. The mark is a metadata key, so it travels with snapshots, and the `Reconcile` clears it.
- It offers its image in a message of its own, since 69a9d54 would ignore the mark.
- It does not delay the snapshots of ranges inside its bounds, as an unsplit parent does.

| Rejected | Reason |
|---|---|
| Keep the parent until the right half is known to be alive | The disks can be lost right after that answer, and a dead right half would block the left one |
| Split the parent in memory while the snapshot is installed | A crash before the copy's first image would lose it |
| Create the range empty | Unmounted volumes would become a total loss |

The first version lacked the last write before C stopped: C had stored it without learning of its commit. The parent now first applies each entry that the offer's term history proves committed.

## Cost

The repair after a missed split waits for one small checkpoint and the next offer, about 200 ms. The parent's files stay until the right half is repaired too.

## Tests

In `DataLossScenarioTest`: `rightHalfOfAMissedSplitRecoversAfterTheLeftHalfMoved` and `rightHalfOfAMissedSplitOutlastsItsParentAndAPowerLoss`. Random runs no longer avoid the state.
