# The identity of a node's disk

This is the node's side of [binding a vote to a disk](replica-identity.md): how a process learns which store ID and incarnation ID it may use.

## Problem

`RollbackDetector` gave a node one position for all its disks: the batch sequence plus an offset from the wall clock. Each start skipped a gap, and a peer's echo inside a gap proved a rollback.
That one number had to tell a rollback from a replacement, an empty mount point and a crash loop, and each case had become a mechanism:

| Mechanism | Added for | What stayed open |
|---|---|---|
| Up to 1,024 gaps, merged in the middle | [Crash loops](bugs/crash-loop-drops-evidence.md) | A merged gap accused an intact disk |
| Provisional disks, which showed no position | [Empty mount points](bugs/empty-start-beside-running-node.md) | One append in one range marked the real disk as old in all |
| Fsynced witnesses before a vote, and a `DiskReport` in each reply to a count | [Replaced disks](bugs/replaced-node-returns.md) | A later member never heard of the replacement, and a cut link blocked the range |
| Inode and birth time in each batch | File copies | Nothing for block snapshots; without birth times, each restart was a copy |

With identities in the configuration, the node no longer has to keep other disks from voting. It only has to say honestly who it is.

## Design

A position is a random run ID and a batch sequence. The node image lists the first sequence of the last 1,024 runs, so "does this log contain that batch" is one loop, without a clock.
A position from before the oldest listed run proves nothing. A test with 1,100 starts without peers shows that it accuses nobody. The price is that such a loop can outlive a witness's evidence; the anchor does not depend on the list.

`DiskIdentity` decides at the start, from the log and the anchor. The identity is part of the first batch, and the Raft channel opens after that batch.

### The anchor's name

| Name | Outcome |
|---|---|
| Path, cluster ID and node ID, as before | An empty start overwrites the real disk's anchor, which is what provisional disks were for |
| Path and store ID | Also detects a rollback to before the last reboot. But a copy that once ran on this machine would cost the original its store, where a reboot's price suffices |
| Path and incarnation ID | Chosen. No other disk ever writes it, and the name needs no random suffix |

Containers that share `--anchor-dir` have equal paths. A copy of an idle node's volume would then find an anchor that its log contains, and run beside the original under the same identity.
So a process locks its anchor, and a locked one counts as missing.

### The anchor's cost

The old file was mapped, and written on the event loop. An anchor on a real device needs an fsync, so it moved to the log's thread. It is now always a `pwrite` and an `fdatasync`, which does nothing on tmpfs;
that saved a check of the file system's type, and a torn pair of 8-byte stores. Three alternating runs of `AnchorFiles.writePosition` alone, on 32 cores with a load of 16:

| Location | Writes per run | Median, µs | p99, µs |
|---|---|---|---|
| `/dev/shm` | 200,000 | 1.3, 1.7, 2.2 | 3.7, 2.9, 3.2 |
| The machine's virtual disk | 3,000 | 156, 175, 204 | 460, 682, 476 |

The mapped store [took 0.35 µs, and a batch 163 to 293 µs](rollback-in-place.md). So the default adds under 1% to a batch. A second device adds a third fsync to the two of the log and `log-end`, in sequence:
an anchor that is ahead of the log would read as a rollback after a power loss. The effect on the latency of updates was not measured.

### Witnesses

| Question | Choice | Why |
|---|---|---|
| A message of their own, once a second? | No, in each Raft frame | A process that is restored with its memory keeps its identity. The echo must come before the vote request in the same frame |
| Does the position of another store accuse this one? | No | The first plan said yes, and spared only settled replicas. But a mount is most often missing at a boot. The real disk then has a new incarnation, nothing is settled, and two such nodes would need a forced recovery |
| When may a witness forget a position? | When the node names it as replaced | A compare-and-set. It needs no boot IDs, and evidence survives a one-way cut |
| Does a start still wait 1.5 s for echoes? | Yes | After a rollback of a whole group, a witness outside it must speak before the election. Afterwards the replicas are settled, and spared |

## Removal

The plan was to keep a removed node's store ID. Reading the code showed two holes:

- The store ID changes with damage. A removed disk that loses `log-end` would undo its own removal.
- It is known only after the replicas have loaded, which takes up to a minute, and a node reports to the controller from its first moment. The removed disk could take the address in that time, which was one of the open bugs.

So a node draws a third ID when it joins, the *disk ID*. It is in both `cluster-identity` and `cluster-directory`, and in the member record. A removal stores it. When another disk reports under that node ID,
the controller first writes `retired/NODE/DISK` for good. The controller refuses a retired disk's reports, every node refuses its member records, and its process exits as soon as any peer's metadata reaches it.
`RemovedDiskGuard`, with its baseline and boot IDs, is gone, and so are the four tests' `@ExpectedToFail`.

My first version failed `nodeThatOnlyAFailedControllerHasListedCanBeRemoved`. A controller can know a member's name without its record, and so without its disk ID. It then stores 0, and means any disk that knows that it was listed.

| Rejected | Why |
|---|---|
| The disk IDs in the list of admitted nodes | It quintuples a value that each change of the metadata sends to 1,000 nodes |
| The metadata's version at the join, instead of a random ID | It needs no record. But a node that joins through a seed which lags by a second would stay removed |

A disk that was replaced before the removal of its successor has another disk ID, and joins as a new node. It has no vote until it has caught up.

## The upgrade

The log has format 4, and the directory format 2. A record that changes keeps its old shape as a `Predecessor`, and `RecordCodec.createDecoder` substitutes that wherever the type is nested.
Frozen copies of every record that contains a `Member` would have been eleven classes. A test compares the decoders with the schema files of 0.3.0, so a change without a predecessor fails the build.

Every converted disk and member has the store ID 1. The plan had a hash of the cluster ID and node ID. But IDs are only ever compared within one node, and a constant lets a predecessor upgrade without context.

Keeping the incarnation where the old anchor proves the log current would let a majority serve at once. It was rejected, because the machine of a replaced disk has such an anchor too.

`ConversionBarrier` is not needed for safety. It stays all the same: a node of 0.1.0 with an oversized range refuses the conversion, and only 0.1.0 can split that range. Without the barrier, the other nodes
would have left that release by then, and the range's data could be opened by neither. For the same reason a node does not rewrite a directory file of format 1 before its replicas are open.

The earlier fixtures of formats 2 and 3 came from commits 111 and 274 before their releases. The releases themselves have now written a second set of each.

## The check for rollouts

`/readyz` cannot fail while a voter does not count: the node can serve clients, and a load balancer would drop all nodes after a power loss, including those that explain the error.
So `/readyz/voters` is a second probe. It goes through the routes, not the local replicas, because an empty disk has no replica that could report a problem.

Five real nodes with five ranges, under checked load, one run each. A reboot is the deletion of the anchor. No run had a wrong answer or a lost write.

| Scenario | Result |
|---|---|
| Each node in turn gets SIGTERM and a reboot, gated by `/readyz/voters` | 0 of 422 requests failed |
| The same, with one node killed just before | The rollout stops at its first node. But that stop has already blocked the shared ranges, until the killed node returns |
| The same with three nodes, and 35 s after the kill | No operator. Requests fail for 4.7 s per node, which is its restart |
| One node is down, and another is killed and reboots | 2 of 5 ranges wait for the first node, as designed |
| Power loss of all, and one stays down | 3 of 5 ranges wait |
| The last two with `--anchor-dir` | Service after 5.3 and 5.9 s, as soon as the nodes run |

So a probe cannot protect the first restart of a rollout. That needs `safe-to-stop`, which `deploy/cluster restart` and `orthant cluster restart` ask.
