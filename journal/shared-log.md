# One log per node, with checkpoints inside it

## Problem

All groups of a node share one fsync. The log must stay bounded although some ranges are idle, a restart must be quick, and
a split must be atomic across two groups.

## Decisions

**No manifest files.** A replica's checkpoint is a record in the log: its segment file names, its Raft state and the entries
after it. The record supersedes all earlier ones of that replica, so the log needs only the files from the oldest latest
image on. An idle range releases an old file by writing its image again. The order of the log also gives the split its rule
for free: the right half's image cannot be durable before the parent's commit index.

**The log is never read while the node runs.** Entries since a replica's image stay on the heap, within a budget; a follower
that is further behind gets a snapshot. The alternative, an index into the log files, would save heap but add a read path.

**A start rewrites the whole state as the first batch of a new file.** After `kill -9` a batch can be visible without being
durable. Rewriting makes what was read durable, and leaves no torn tail in the middle of the log.

**A torn tail against damage.** Only one batch is ever in flight, so a valid header after an invalid batch proves damage.
The last batch needs [other evidence](#damage-to-the-last-batch).

**A split does not wait for the disk.** Three designs were considered for the right half's durability:

| Design | Cost |
|---|---|
| Write its checkpoint while applying the split | Reads of both halves wait for a file and an fsync |
| Derive it from the parent's log on every restart | The parent's checkpoints, snapshots and removal all depend on the right half for a long time |
| Serve reads at once, join Raft after its first checkpoint | Writes to the right half wait for one small file |

The third is used. Until that checkpoint is in the log the parent takes none past the split: otherwise a power loss of all
nodes at that moment would lose the right half everywhere.

## Damage to the last batch

An invalid last batch is either torn, and was never acknowledged, or damaged after its fsync. The peers' remembered log position
reveals the second case, unless they are unreachable or lost power at the same moment ([simulator.md](simulator.md)).

| Option | Outcome |
|---|---|
| Recover after every dropped batch | An ordinary power loss of all nodes would need all three replicas. Not built |
| Ask whether one bit explains the checksum's mismatch | Built in 9a000f4. Not enough alone: two flipped bits still lost a write. Kept for the grade of the evidence |
| A checksum in each sector | Needs a new format and a copy of each batch to read it, and still takes a zeroed sector for a tear. Not built |
| Torn only if a sector is all zeros | Chosen. A bitset has such sectors by itself, so the header counts them, in a field that was reserved. Its old value, 0, errs toward "torn" |
| An unsynced marker behind the batch | It shares the batch's last sector, so one bad sector destroys both. Not built |
| An unsynced marker in a file of its own | Chosen too. It costs one `pwrite` of 12 bytes per batch, and also reveals zeroed sectors, truncation and a deleted newest file. A power loss can undo it |

The marker proves a loss, so its evidence is `CERTAIN`. The sector rule gives only `SUSPECTED`, since a disk may tear within a
sector: a cluster of such disks then resumes by a unanimous election, without an operator. The node keeps the rest of its log.
After a proved loss it quarantines the segment files that this rest does not name, since they may be the newest copy. Two simulator
seeds truncated a founder's log to when it was the only voter, and the node stopped over a deleted file of its "only replica". It now
quarantines that log and is rebuilt.

A review of these rules found no power loss that loses a write or quarantines an intact node, but three lesser defects:

| Defect | Fix |
|---|---|
| Commit 945e1d9 removed the test for one flipped bit. Without the marker, or in a copy, a range's only replica then dropped such a batch and continued | The test is back, and its evidence is `CERTAIN`. Making an only replica wait after every invalid batch was rejected: on a disk that tears within a sector, a power loss would need an operator |
| A batch above 2 MiB is fsynced in steps, which ended within sectors. A power loss could leave a partly written sector even on a disk with atomic sectors, and so start a needless recovery. This was derived from the code, not reproduced | The steps end at sector boundaries |
| File numbers restart after a quarantine, so a second one overwrote files of the first. A power loss in the first batch after a quarantine was enough, since the old marker was still there | The second gets a suffix |

The marker's cost is within the noise. A loop of 9 KB writes with `fdatasync` on ext4, in three alternating runs, had means of 0.174, 0.199
and 0.177 ms without it, and of 0.181, 0.180 and 0.173 ms with it.

What remains is damage that restores the very state before the write (zeros or a shorter file), together with a power loss that
undoes the marker. That disk equals one whose fsync never finished, so only a second fsync could tell them apart.

**The marker is now fsynced too.** The simulator produced that remaining case within 26,000 seeds, and it lost an acknowledged write. With
the second fsync, the marker alone decides: a batch that it covers must be intact, and nothing has relied on a later one. So the sector rule, the
test for a flipped bit and the steps at sector boundaries were all removed; commit 2fa23d4 has them. A copy whose marker is ahead of its log has
certainly lost batches as well. [update-cost.md](update-cost.md) has the cost.

That removal went too far: without an intact marker, every invalid last batch passed for a tear, also the flipped bit that 0.1.0 recognized. Data of
0.1.0 has no marker. In that case, any nonzero byte after the last intact batch now gives `SUSPECTED`.

## Zeros ahead of the log

Writes of 9 KB with `fdatasync`, ext4, on a busy 32-core machine; three alternating runs of 3 s, in ms:

| Layout | Mean | p99 |
|---|---|---|
| Append | 1.69, 1.14, 1.19 | 9.2, 4.6, 4.7 |
| 1 MiB of zeros written ahead | 0.85, 0.84, 0.62 | 5.3, 4.5, 3.2 |
| 4 MiB of zeros written ahead | 0.86, 0.92, 0.70 | 4.9, 4.5, 3.7 |

1 MiB is used, and only after small writes, so that an import does not write every byte twice. Reusing old log files would
avoid the zeros, but would keep the IDs of deleted users on disk. For the same reason a file is closed after five minutes
however small it is.
