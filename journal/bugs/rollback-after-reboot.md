Superseded by [replica-identity.md](../replica-identity.md).

# A rolled-back disk on a rebooted machine lost acknowledged writes

**Found by** the project itself, which had documented it as a limit. An independent tester (a model), area `durability`, then staged it with ext4
block snapshots, and pointed out that most of it could be closed.

## How it showed

Replica C is down, A and B acknowledge a write, B's disk returns to an earlier snapshot and its machine reboots, A is down. B and C then
counted 1 of 2 users with status 200. It needed a snapshot from the last seconds in which C was up, or that all of B's other witnesses were down too.

## Cause

A rebooted node counted as intact unless somebody proved otherwise, and it waited only if its disk named exactly one witness. But B and C look the same
as after a power loss in which A was the replica that lagged. The [earlier decision](../lost-state.md#followers-as-witnesses) kept the range available in that state. This one reverses it.

## Fix

Without its file in `/dev/shm`, a node starts each replica that has peers in the new grade `UNVERIFIED` of the existing recovery. The replica counts
once a leader with a majority of the others has confirmed it, or in a unanimous election, whose winner has the newest log. The grade is in the log, so a further restart does not end the wait.

| Option | Outcome |
|---|---|
| Extend the old wait from the sole witness to all members, until each has sent a frame | Unsound. A stores B's position up to a second after the acknowledgement, so after a power loss it answers without evidence while its Raft log has the write. This was the first plan; `answerOfANodeDoesNotReplaceTheVoteOfItsReplica` pins the case |
| Treat a reboot as a copy (`SUSPECTED`) | Two such replicas wait for every node of the cluster, so after a power loss one dead machine would stop all ranges. The operator could not end the wait of a reboot without ending that of a copy |
| Record a clean shutdown on the disk | A snapshot of a stopped node has that record too |
| Compare the kernel's boot ID, so that a new container is no reboot | It proves that the machine stayed up, and nothing about the disk |
| A grade of its own | Chosen. It replaces the tracking of a sole witness |

- A vote sends the grade as `NONE` with a recovery nonce, because the previous release drops a message with an unknown constant.
- A right half inherits the grade, also through a skipped split. As `SUSPECTED`, the operator's step would not have released it.
- A sole voter that has a learner asks all nodes first: its disk may lack the promotion, and a learner has no vote to object with.
- `--accept-data-loss` ends a wait only after 3 s. If it acted at once, a rolled-back B could win with C although A is up.
- Waiting nodes report to all nodes each second, because the node that answers a client may hold no replica of the range.
- `cluster stop` at first still deleted the files in `/dev/shm`, on the guess that `cluster start` always starts all nodes. `ClusterCommandsTest.keepsTheOtherNodesRunningWhenOneCannotRestart` showed
  that two nodes then wait for a third that cannot start. The files now stay, one page of memory per node until the next reboot.

## What no fix can reach

Take two runs. In the first, all nodes lose power at time t. In the second, all disks are copied at t, a write is acknowledged, all nodes lose power,
and the copies are put back. Every bit that any process can read is then equal, apart from the clock, which a longer outage equalizes. A node must therefore do the same in
both runs. If it serves, the second run loses the write. If it refuses, no cluster ever returns from a power loss by itself, and the operator's
confirmation would be a reflex that carries no information. One node is the smallest case. Only state that is not rolled back helps, such as a second device or a
position that clients present, and a cluster has neither. The same argument covers a snapshot from a time when the range had one member, and a
virtual machine that is restored with its memory, which equals a plain restart or a pause.

## Cost

- A range with one replica down stops when a second one reboots, until the first returns or the operator acts. So does a range of which one machine stays down after a power loss. A new
  container without the host's `/dev/shm` counts as a reboot.
- After a reboot, a replica answers reads only once it is confirmed.
- Log version 3 gains the grade, and a bit in a skipped split. A new message carries the report.

## Tests

`RebootTest`, and `RollbackInPlaceTest` on real processes. That test used to demand errors for 4 s after the ports opened, which nodes that were still starting
satisfied; it now first waits for the log message and the gauges. Three tests of `RebootTest` are expected to fail, for the cases above.

The simulator used to discard every violation of a run with an undetectable rollback, and kept the witnesses reachable until the node had started. It rolls back one disk of at least three, which is never
impossible, so both allowances are gone. The planted bug `no-reboot-wait` removes the fix. At first 1,000 seeds missed it, because the lagging
node always knew a later position than the snapshot. With snapshots taken after that node is cut off, seed 47 finds it.

The wait also masks the loss of older defenses: tests of witnesses, copies and damaged logs would pass without their detection, so they now assert the replica's grade.
