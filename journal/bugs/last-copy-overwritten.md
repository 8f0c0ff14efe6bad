# The last copy of acknowledged writes was overwritten or deleted

**Found by** the project itself, which had documented the overwrite. An independent tester (a model), area `durability`, suggested keeping terms in the image. The deletion was
found while fixing it.

## How it showed

A range continues from a [rolled-back disk](rollback-after-reboot.md), and the replica with the lost writes returns. If the leader had trimmed its log, that replica took a snapshot. If the
controller had replaced it meanwhile, which is the usual case, it deleted itself. Neither logged anything.

## Cause

Only appends compared a follower's committed entry with the leader's log. Snapshots and removals knew one index and one term.

## Fix

An image holds the indexes at which the term rose, each with the terms before and after it. Terms never fall within a log, so each such point can contradict
a replica's last committed entry, and any subset of them gives no false alarm. That matters because a node of the previous release passes the list on without extending it.

- A conflicting snapshot stops the range, as a conflicting append does.
- A removal carries the list. A route does not, so its reader asks the members. A conflicting replica stays, stopped. If no member knows of the removal any more,
  the replica goes, since their recovery waits for that, but its files are quarantined.
- Equal terms would hide a fork: the rolled-back node may have forgotten an election, and hold it again. So the operator's step skips over 2^20 terms.
- The list keeps 64 changes, and drops those with such a skip last.

| Rejected | Reason |
|---|---|
| Only the first index of each term | Misses a replica whose entry has a term between two neighbors in the list |
| An unbounded list | A flapping range would grow every image without limit |
| Quarantine at every snapshot and removal | Keeps deleted users' IDs after ordinary moves, and the entries after the last checkpoint are not in those files |

A replica can defend only what it knows to be committed. The commit index of an idle range reaches the disk 250 ms after the write.

## Cost

At most about 2 KB per image, under a metadata key. A removed replica stays until one member of its range answers; members of the previous release answer only if they lead and hear from it.

## Tests

`RebootTest.snapshotDoesNotOverwriteTheLastCopyOfAcknowledgedWrites` and `removalDoesNotDeleteTheLastCopyOfAcknowledgedWrites`.
