Superseded by [node-identity.md](../node-identity.md).

# An empty start beside a running node marked the real disk as old

Found by an independent tester (a model), area `cluster-fixes`.

**How it showed.** Two of three nodes started once on their empty mount points while the third ran. Back on their current disks, both counted as lost, and every range needed `--accept-data-loss`.

**Cause.** The [first fix](empty-directory-start.md) covered only a node that joins nothing. These joined, received snapshots, and wrote a position from the wall clock to `/dev/shm` and to their witness,
although they could elect no leader and had promised nothing.

**Fix.** A disk that starts empty is *provisional*. The node stores no position in the machine's memory, and reports the constant 1. That ends for good before the first of these:

| Event | Why the previous disk is old from then on |
|---|---|
| A replica writes a vote, or any state but "certainly lost and recovering" | Its vote or its intact state counts. This covers founding and `--accept-data-loss` |
| A replica handles a leader's append | The leader keeps the response's index and recovery nonce, even if nothing is written |
| The node answers a recovery survey | A range may continue because this node reported no newer replica |

Until then the disk holds only committed snapshots, and has granted only pre-votes, so forgetting it equals losing messages. A crash before the new offset is durable leaves it provisional. That is safe,
since every vote and entry follows the offset in the log.

- The state must survive a restart, since a service manager may start the node on the mount point twice. The node image stores the offset 0, which no earlier version writes, so no format changes.
- Reporting position 0 does not work: it asks for an answer, so two empty nodes would exchange frames without end.

**What remains.** A node has one position for all its ranges. If the empty node follows a leader in any range, the real disk is old in all. A range that has two such replicas needs `--accept-data-loss`, and then
continues from its newest log. Telling ranges apart needs evidence per range in the machine's memory and at the witnesses, and was not attempted.
The range's third replica cannot stand in for that evidence: it takes part in the first confirmation of an empty disk but stores nothing of it, and a position does not show whether it stems from an empty start or a rollback.

**Cost.** One more node image in the life of a disk. It shifts the seeded runs, which failed `ControllerTest.hotTailSplitsWithinSecondsAndThenNoFurther`.
That test depends on its seed: it expects even replica counts, the balancer tolerates 1.25 times the mean, and 7 of the seeds 1 to 12 failed both before and after the change. Logging the image with the next record, without an fsync of its own, did not make it pass, and was not kept.
The test now runs six seeds, its old one included, against the documented bound, and also has a lower bound.

**Tests.** In `IdentityTest`: `emptyStartsBesideARunningNodeDoNotMarkTheRealDisksAsOld`, and `acknowledgementFromAnEmptyStartMarksTheRealDiskAsOld` for the opposite mistake.
`emptyStartThatFollowsOneRangeLeavesTheOtherRangesOfTheRealDiskIntact` is expected to fail.
