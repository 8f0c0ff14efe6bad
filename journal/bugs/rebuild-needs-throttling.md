# A rebuild beside steady updates either never ended or delayed the updates

An independent tester (a model), area `last-fixes`, found it. The fix in slow-follower-blocks-updates.md had undone the one in snapshot-after-snapshot.md.

## How it showed

One range of 151 MiB, heaps of 192 MiB, 2.2 MB/s of updates, and 5 MB/s to a node with an empty disk. It received four snapshots in 150 s and was not in sync.

## Cause

The entries after an image were held on the heap. A transfer needs the write rate times its duration, here 70 MB, which no share of the heap bounds. Three attempts
differed only in who paid: the member with another snapshot, or the clients with a stall or a throttle.

## Fix

The leader still trims its log as if no transfer ran, but first writes what the member needs to a temporary file (`LogSpill`). To `Leader`, those entries extend the log
backward for that one member, so probes, retransmission, flow control and the end of a recovery are the ordinary ones. The member receives ordinary appends, and may run the previous release.
All throttling is gone.

- **The bound.** A link that is faster than the updates carries the files before the updates reach their size. So twice the files plus the heap always suffices for a member that can catch up at all.
  A member that falls further behind gets another snapshot.
- **The hold lasts until the member is in sync,** not until it has the leader's image. One checkpoint can release more than the log retains.
- **A file is deleted as soon as it is open for reading.** Nothing remains after a crash, and no name keeps the IDs of deleted users. Its checksums stay on the heap.
- **It never makes a disk low,** since that would refuse bulk writes. A low disk, an I/O error or 1,024 open files end the spill, with a warning.

## Rejected

| Option | Why not |
|---|---|
| Read the write-ahead log | It has no index, mixes all ranges, and repeats entries with each image. Keeping its files would also keep deleted IDs |
| Send only the files that changed | A compaction replaces all files whenever the updates reach a quarter of the range, which a slow transfer is likely to see |
| Derive the throttle from the remaining transfer | The healthy majority would still wait for its slowest member |

## Cost and what remains

During a rebuild the leader writes the range's updates to disk once more. The heap that holds took, up to a quarter, is now taken only until that write ends.
A change of the leader starts the transfer anew, and a leader with a low disk rebuilds only in a pause of the updates.

| Case on real processes, on a busy machine | Before | After |
|---|---|---|
| The one above, with requests of 3.5 KB or 35 KB | none in 150 s | 61 s, one snapshot |
| That of snapshot-after-snapshot.md | two snapshots | 29 s, one snapshot |
| That of slow-follower-blocks-updates.md: longest gap between small updates | up to 10 s at first | 0.7 s |

## Tests

`RebuildUnderLoadTest`. `slowMemberDelaysNoUpdateOfAHealthyMajority` was expected to fail. The cases that asserted a refusal now assert that there is none, and one transfer instead of two.
