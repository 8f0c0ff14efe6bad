# Slow nodes and full disks

## Problem

A stress test of release 0.3.0 on real processes found three faults that were not outages, and that nothing reacted to:

| Fault | Result |
|---|---|
| One of five nodes runs for 70 ms of every 700 | It kept its leaderships and got another. Update p99 8.1 s |
| One of five disks is nearly full | Every save and large update failed until an operator drained the node |
| Small updates fill all disks | The nodes exited, and exited again at each start. A drop was impossible |

## A slow node

The node measures how late its own 50 ms tick runs, as a moving average over a second. Above 35% it transfers its leaderships, and says so in every Raft frame and report.

| Option | Why not |
|---|---|
| The controller compares the nodes | Several report periods later, and it may be the slow node |
| Followers time the leader and campaign | A follower cannot tell a slow leader from a slow link or its own pause, and an election leaves writes in doubt, which a transfer does not |
| Commit latency as the signal | It also rises with the load and with large entries |
| **The leader's own tick** | Chosen. It needs no message, and a throttled process still runs often enough to hand over |

A late tick counts as 300 ms at most, so one garbage collection moves nothing. A node that was slow within 30 s is no target, so an overload of all nodes causes at most two transfers per group in that time.

| Five nodes on eight cores, one run of 40 s each | Update p50, p99 | Count p50, p99 |
|---|---|---|
| 10 ms of 100: release 0.3.0, on a busier machine | 549, 1,429 ms | 132, 899 ms |
| Now | 16, 257 ms | 9, 66 ms |
| 70 ms of 700: release 0.3.0, on a busier machine | 1,304, 8,120 ms | 66, 497 ms |
| Now | 51, 510 ms | 17, 101 ms |

The rows differ in other changes too. Plain HTTP updates that enter at the throttled node still took up to 1.2 s; the clients avoid it.

**At first the signal did not tell a throttled loop from a busy one.** In the simulated sudden start of 200 nodes, busy relays caused 10 and 40 transfers in 15 s, for seeds 1 and 2. Update goodput was the same with and without them,
85 against 83 and 131 against 132 per second summed over three windows, but the count p99 of the last window was 368 against 208 ms, and 768 against 512, since the new leaders run cold code. Now only the delay that the loop's own CPU time does not explain counts.
In the simulated overload of 32 nodes, that left no election of 5 to 10, though the admission changed in the same build.
On 1,000 nodes the controller changed during the start, which is what a busy controller must not do, so the system range is now exempt.

All leaderships of a group at first went to one follower. On 12 machines with two slow ones, two nodes then led 66 of 402 ranges each, and their event loops, at 0.87 cores, limited the update rate.
Now each range goes to the follower that leads the fewest, unless the group has one leader. That was not measured again.

## Disks

One threshold existed: 1 GiB, or the heap if that is smaller, since the heap bounds what a checkpoint or a restart writes. The other levels are multiples of it (`DiskLevel`).

- **A low disk counts as a draining node,** so the repair policy moves its replicas, and stops once the disk is above the threshold. Up to 1.5 times the threshold it receives none, which keeps a range from moving back and forth.
  Both apply only while three nodes have more. Otherwise a cluster of small disks could not even be founded.
- **Read-only needs a full majority.** My first design refused updates if any replica's disk was full. On three nodes, one full disk would then stop all updates, which today it does not: that node exits, and the others go on.
  Letting a full follower drop entries failed on paper too: it could never apply the drop that frees its space.
- **Checkpoints leave a sixteenth of the threshold to the log.** The size of a compacted file is unknown in advance, so the writer checks the free space after each MiB. An estimate from the old files would refuse the very compaction that follows a large drop.
- **A low disk purges at once** instead of after 30 minutes.

I first required twice the threshold of a target. With disks of 700 MiB and a heap of 384, no node qualified, and nothing moved.

| Real processes, heaps of 384 MiB | Result |
|---|---|
| One of five disks has 150 MiB free | Its replicas leave. Saves and large updates succeed without an operator |
| Updates fill three disks of 300 MiB | They get 429 from 191 MiB free on. Counts go on, and all three nodes restart |
| A drop of all tags in that state | Updates resume after 0.5 s |
| The same, but the space is in the ID dictionaries of 6 million sparse users | The drop frees nothing. Only deleting users or more space helps |

Not built: a preallocated file that a node deletes when another program has filled its disk. That node still exits, and its ranges go on without it.
A large write that a low disk refuses gets its 429 only at its timeout, since the entry node retries it in case the replica moves. A read-only range refuses at once.

**Snapshots kept replaced files.** On 12 machines, a node of half the speed fetched one snapshot after another, and two others each held 10 GB beyond their segment files until their disks were full.
Each chunk request renewed the pins of every file that the member had ever been offered; `SnapshotPinTest` shows it. That this was all of the 10 GB is not confirmed.
Releasing such pins at a low disk was rejected: that node must send snapshots to be relieved of its replicas.
