Its positions, and the detection of copies, are superseded by [node-identity.md](node-identity.md).

# A disk that is rolled back in place

## Problem

Kill follower C, copy the files of B, write, put the old bytes back into B's files, cut off leader A, and start B and C. On real
processes of commit 9f7d320 they count 100 of 200 users. When A returns, its commit index lies beyond the new leader's log, which
crashes the leader at every start; if the logs are equally long, the nodes just disagree. The simulator had found the same
case, and a delay of 2.5 s had been added to hide it.

[Nothing on the disk](lost-state.md#followers-as-witnesses) tells this from a current disk, so the evidence must be elsewhere.

## Position in the machine's memory

| Location | Outcome |
|---|---|
| `/tmp` | `PrivateTmp` replaces it at each start, and it may be on the restored disk |
| `/run/orthant` | Needs root or `RuntimeDirectoryPreserve`, so it would protect only nodes under systemd |
| A directory per user in `/dev/shm` | Another user can take its name first |
| A file in `/dev/shm`, named by a hash of the data directory's path and a random suffix, and checked for its owner | Chosen |

The value is the position, not the batch's sequence, which repeats after a rollback. It is stored only after the fsync, so a kill
between the two leaves the log ahead of it, which is harmless.

Cost per batch of 4 KiB: four alternating runs of 3,000 batches through `LogFileWriter`, on 32 cores with a load of about 20.
The batch itself took 163 to 293 µs at the median, without relation to the variant.

| Store | Median, ns | p99, µs |
|---|---|---|
| None; the cost of the clock and the branch | 298 to 386 | 1.5 to 1.8 |
| Mapped file, chosen | 628 to 762 | 3.3 to 11.1 |
| `pwrite` | 1,722 to 2,268 | 11.4 to 15.9 |

So the store adds about 0.35 µs, or 0.2% of a batch on this fast disk.

A matching value ends only the new wait and the doubt about a lost `log-end`. It does not overrule a copied file or a witness,
because a node that ran on another machine in between finds its old disk and its old memory in agreement.

`cluster stop` deletes the files, since nothing else would before a reboot. Deleting the files of absent data directories at each
start was rejected: a directory is absent exactly while it is being restored.

## Witnesses outside the group

Any two other nodes would need a reply protocol, since a node must know who still hears it. Two neighbors on either side in the ring
of node IDs are symmetric, so the existing report each second is also the reply. That costs at most four frames per second.

## The wait after a reboot

The [wait for all replicas](bugs/rollback-after-reboot.md) has since replaced this design.

A witness counts while it echoes recent positions; its frames alone would hide a one-way cut.

| Option for a replica that waits | Outcome |
|---|---|
| The whole node does not start | Also stops ranges that the witness has no part in |
| A recovery with a suspected loss | Needs both other replicas even after the witness has answered. With C down, each reboot of B would stop the range |
| It ignores Raft and does not attest | Chosen. If a leader lasts 3 s without it, a majority exists, and it recovers from that |

The wait is in the log. Otherwise a second restart would find a matching value in memory and end it.

The first version failed `twoNodesWithTornLogsServeWithoutTheThird`: the second node of a new cluster recorded the founder as its sole
witness, and the power failed before the third node's first report. Now a node with one peer records nothing, since its ranges need both
nodes anyway, and a new peer counts until its timeout.

## Diverged histories

A follower compares the term of the last committed entry that an append covers, and a leader notices a match beyond its log.
Neither costs a message. Rebuilding the odd replica was rejected, because it is the one with the acknowledged writes. All members
store the divergence and stop. If the leader has trimmed its log past the follower's last entry, the follower just looks outdated;
to notice that case, every image would need the history of terms.

## Unreadable files

The log is read into native memory that is freed after the replay. The heap was rejected, since the log's files can be half its size.
The fsync of all files at the start was a second way to exit on a bad file, even a quarantined one; its error now surfaces when the file is read.

A log of version 2 must have a `log-end`. That needed an atomic replacement of the file, which each start used to delete and
create. A copied log had also masked an invalid end, because the check for a copy came first.

A range's only replica with a damaged segment stopped its node at every start. Quarantining it would drop its log entries, so the
node now closes it, and copies its image to each new log file. The first version still quarantined its files; the test that repairs them showed that.

## Simulator

The delay is gone. Changing the timing of a run, or asking the node whether it noticed, would hide defects again. Instead the run
watches the frames: it is exempt only if the machine rebooted within 3 s after other faults ended, and no reachable node echoed a lost position.
Of seeds 1 to 5,000 at commit 9150e75, with 612 block snapshots, 4 had such a rollback, and they too passed every check.
