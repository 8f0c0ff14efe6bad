# The simulator, and what it found

## Problem

The read rules had a model, but it left out repeated splits, snapshots, pre-vote, leadership transfer and disk rollback, and
it was not the product's code. Those combinations are too rare to hit on real processes.

## Checking answers

A general linearizability checker was rejected: the product allows a count to include a pending write and a later count to
omit it, and a count is a sum over ranges that are read at different moments. Instead the workload is shaped so that the check
is exact and cheap. Each producer is sequential and owns its users, so one producer's part of one chunk has a small set of
possible states. A result must be a sum of one state per part. Saves that toggle members make a double application visible.

| Step | CPU per seed, on a loaded machine |
|---|---|
| Enumerate all possible sums in a hash set | 197 ms; over half of the profile was that set |
| Depth-first search from the result, with bounds per count | 80 ms |
| Later, with more phases per seed | about 130 ms |

The aim was 50 ms. The profile is now flat, with the codec at 25%.

## Making faults hit

- A random subset of the faults per seed, with faults aimed at the moment after an acknowledgement or a random message.
- At first a node lost its state while all others were current. That hardly tests anything, since the others outvote it.
  Now a third node lags beforehand and is then left alone with the target. Together with network latencies of up to 40 ms,
  this moved the first failing seed for `no-rollback-evidence` from 437 to 8 and for `no-term-check` from 322 to 60, and
  it exposed the safety bugs below. `no-copy-detection` and `vote-twice` had survived 600 seeds before.

## Bugs in the product

| Frequency | Effect | Cause | Fix |
|---|---|---|---|
| 1 in 4,000 | **Two replicas commit different entries**, so acknowledged writes can be lost | A deposed leader was in contact with a rolled-back replica. A delayed response from before the rollback carried no recovery nonce, which the leader took for the end of the recovery, so it committed with that replica | Such a response is ignored until the recovery is confirmed |
| 1 in over 100,000 | **A stale count** | A leader acknowledged a write on its own last batch, which held the commit index, and lost power. That batch was then damaged, which looks like a torn tail, and no peer had heard of it. The node and a lagging follower satisfied rule F | After a restart a replica attests its last log index until that commits or is truncated |
| 1 in 5,000 | Range without a quorum | A new replica reported the end of its recovery before that was durable, was promoted, lost power, and was a recovering voter | It reports after the fsync |
| 1 in 5,000 | Follower never catches up | An overwritten log entry gave the new leader's replica ID to another node, which received all replies | Replies go to the sender |
| 1 in 3,000 | The same | That fix itself: it forgot senders in the applied configuration, and an uncommitted entry had removed one | The applied configuration comes first |
| 1 in 3,000 | Range without a quorum | After a clock jump, a late frame proved the same rollback twice, just as another node lost its disk | A detection clears all gaps |
| 1 in over 50,000 | The same | A witness that was cut off during the target's start first spoke to it seconds after the repair | A node keeps asking unreachable peers after its start |
| 2 in 3,000 | Range stays at four voters | A pending split reserved the range, and the split waited for the repair that the reservation blocked | Such a range is not reserved |
| 1 in 25,000 | `init` never ends | A node was killed after it had stored a directory without addresses, and then no longer asked its seeds | It joins until it knows an address |

Seed 107814 at commit f1db1e8, the only failure in about 15,000 seeds from 100,001, left a range without a majority: the first
evidence of a block snapshot arrived 9 s after the restart, and stopped a replica that was in sync.
[lost-state.md](lost-state.md#late-evidence) has the fix.

At commit c61eed5, seeds 1 to 100,000 pass. They cover 505 simulated hours, 1.2 million faults, 96,490 losses of state,
260,226 moves, 5.3 million acknowledged writes and 7.6 million checked queries. The run before it still found a stale count,
so rarer bugs may remain.

Message pacing changed every seed's timing, so about 65,000 seeds ran again at commit 0bd5ee5. Seeds 794 and 57397 failed:
writes to one range kept failing through one node, although in seed 794 all replicas named the same leader. The search for a
leader ignores claims below the highest term that it has seen, and a term can vanish with a replica's disk. Since commit 4321e29
the search forgets that term every 28 rounds; both seeds and seeds 1 to 1,500 pass there. The first regression test passed without the
fix, because the write went through a follower; `WriteCoordinatorTest` now sends it through the range's own members.

## A loss: a damaged last batch after a power loss

At commit db39b10, **99,998 of seeds 1 to 100,000 pass, and seeds 60740 and 80380 lose an acknowledged write.** The run covers 489
simulated hours, 1,223,592 faults, 96,396 losses of state, 260,235 moves, 5,682,462 acknowledged writes and 7,617,246 checked queries.
It took 126 to 173 s on each of ten eight-core VMs.

Both seeds fail `ANSWER`, and their traces show the same sequence:

1. The leader and one follower store a write, which is acknowledged. The third replica lags.
2. All nodes lose power, 17 and 29 ms later. The leader has not yet stored the follower's latest log position.
3. A bit flips in the follower's last log batch, which it drops as a torn tail.
4. The leader is reachable while the follower starts, but reports an earlier position, so the follower does not recover.
5. The leader is cut off. The follower wins an election with the lagging replica, without the entry.

The check is right. This is the limit on damage to the last batch in `docs/guarantees.md`, but wider than it was described: a
reachable peer is not enough if that peer lost power too. It needs damage to fsynced data, and occurred in 2 of 16,110 injections
of a damaged log. The simulator was left unchanged, so both seeds reproduce at that commit with `testkit/simulate --trace`.

Neither of two remedies was built or measured. A node could recover whenever it drops a tail, but then a range could need all three
replicas after an ordinary power loss. Or the log could checksum each sector, to tell an unwritten sector from a damaged one, which
needs a new format.

A third remedy needs neither: the reader recognized one flipped bit by its CRC syndrome. With it and an unchanged
simulator, **seeds 1 to 100,000 pass at commit 9a000f4**. The simulator flipped only single bits, so this said nothing about wider
damage. A [general rule](shared-log.md#damage-to-the-last-batch) has replaced that remedy, and the simulator now flips up to 8 bits, overwrites or zeroes
a sector, and truncates or deletes a file, half of the time at the end of the log.

## A range without a leader after two splits

At commit 0809078, seed 29471 fails `LIVENESS`; the other 11,999 of seeds 15,001 to 19,000 and 23,001 to 31,000 pass. No data is lost.

1. Node n1 misses the split that creates range 5. Range 5 then splits again, at index 33, and n4 stores the right half, range 8.
2. All nodes lose power. Node n3 keeps entry 33 but not its commit index, and n4 loses its replica of range 5.
3. Node n1 gets range 8 by snapshot. It then refuses every snapshot of range 5, which is at index 32 and overlaps range 8.
4. Range 5 needs the vote of n1 to commit entry 33, and n1 needs that commit to get a replica.

The power loss and the lost replica are not essential. It is enough that the leader stops before the second replica learns of the
commit, which is how `ReplicaHostTest.nodeWithOnlyTheRightHalfCompletesTheMajorityOfItsParent` stages it. The cause is the
rule that a snapshot may overlap no local replica. It exists for reads, but it also kept the node out of the parent's elections.

| Option | Outcome |
|---|---|
| Discard the right half | Could cost that range its majority. Not built |
| Tell the parent that its split is committed | The proof needs the entry's index and term, since another leader may have split at the same ID. A right half forgets them at its next checkpoint, so this needs a new disk format. Not built |
| Install the parent, and let it vote but not attest | Chosen. No format changes |

A replica attests nothing while another range's replica or tombstone on its node starts inside its bounds. Both are durable, and
ranges never merge, so either proves a split that the replica has yet to apply. The tombstone matters because the right half may
acknowledge writes and then leave the node.

Installing alone was not enough: the right half had taken its part of the skipped-split proof, so the parent would have counted as a second
certain loss. The proof now needs to cover only the range's first ID.

`--accept-data-loss` skips such a replica, since the remaining logs may lack the split. If it is one of two lost replicas, the
option must act on the other one.

With the fix applied to commit e7f6eb4, seed 29471 runs through the same faults and passes. The regression test fails without any one of
the installation, the wider proof, the withheld attestation and the tombstone check.

## An erased last batch after a power loss

At commit 2fa23d4, **seed 21608 fails `ANSWER`**; the other 22,999 of seeds 3,001 to 23,000 and 28,001 to 31,000 pass. It fails in the
same way without that commit and its parent.

1. Node n1 lags. Node n3 fsyncs batch 219, and n2 acknowledges a write.
2. All nodes lose power 34 ms later. Node n2 has stored only position 218 of n3, and the marker of n3 falls back to 1.
3. The simulator erases the end of the log of n3, which then reads as intact through batch 218.
4. Node n2 is cut off, and n1 and n3 answer a count wrongly.

The disk of n3 equals one whose fsync never finished, so no rule could have told them apart. A node now
[fsyncs the marker](shared-log.md#damage-to-the-last-batch) before it responds. The simulator is unchanged.

## Tag operations, restores and tokens together

With all three in one run, 19,997 of seeds 1 to 20,000 passed.

| Seeds | Check | Cause | Fix |
|---|---|---|---|
| 10042 | `TOKEN` | A new token overwrote the tombstone of its name. After all nodes had restarted, none gossiped that revocation, and a rolled-back node served the token | An entry keeps up to 32 earlier revocations of its name |
| 2928, 14108 | `AVAILABILITY` | A high typical latency, probably left by the faults of the restore phase, delayed the first probe of a delegate to 300 ms. With the probe's 200 ms, a count lost 500 ms at its root and 500 ms at its aggregator, which were the same node | The first probe is due after at most 152 ms. The further probes in an overload were not measured |

Each fix has a regression test, since it can change a seed's timing. Seeds 1 to 20,000 at commit 84edaf7: 20000 seeds passed and 0 failed in 458.3 s.

A test also confirmed a suspicion from reading. A replica whose log had lost the addition of its peers, and whose segment was missing, took itself for the
only replica and refused every snapshot. It now accepts one of a later generation than its log.

`WITNESS_DELAY` is gone. A rollback is exempt only after a reboot, within 3 s of other faults, and if no evidence reached the node; all later violations of
that seed are then ignored. That applied to 2 of the first 2,942 seeds. `AvailabilityCheck` again fails a range with a learner that serves without a majority, and excuses
a refusal only if a running replica has logged a promotion whose quorum is not running.

At commit 1298e79, all 44 planted bugs apply and 43 are found: `tag-versions-not-compared` by seed 2, `no-restore-fence` by seed 20, and the last,
`no-copy-detection`, by seed 2136. **`read-across-restore` is not found by seeds 1 to 9,928.** `plant-bugs` first counted it as found, because it accepts
any failure, here that of seed 2928.

## Wrong alarms of the checks

- A parent and its right half do overlap on one node, briefly after a restart, until the parent replays the split.
- A write without a producer ID can overtake an abandoned write that had one. The model had ordered them.
- A cluster under constant moves is never fully in sync at a polling instant.
- A range that loses two of its four voters during a move has no majority, although two of the original three are up.

## A real loss that the runs exclude

One seed in about 75,000 restored a block snapshot 0.1 s after the leader had been cut off, and replicas diverged, so
acknowledged writes can be lost. That is the documented case without evidence: followers do not hear from each other, so the
leader was the only witness. The run now waits for an election before such a restore, so the passing seeds say nothing about
this case. Followers now report their position to each other, which narrows it to a snapshot that misses under 2 s of writes
([lost-state.md](lost-state.md#followers-as-witnesses)).

## Planted bugs

`testkit/plant-bugs` at commit f7b4368 catches 24 of 24. Seeds run in order from 1.

| Patch | First failing seed | Caught by |
|---|---|---|
| `accept-before-fsync` | 12 | `LIVENESS` |
| `ack-at-commit` | 554 | `ANSWER` |
| `attest-from-old-disk` | 4 | `ANSWER` |
| `infer-before-leader-fsync` | 193 | `LIVENESS` |
| `infer-before-own-fsync` | 397 | `DIVERGENCE` |
| `minority-read` | 1 | `ISOLATION` |
| `no-bounds-check-at-apply` | 2 | `ANSWER` |
| `no-checkpoint-fsync` | 2 | `LIVENESS` |
| `no-commit-index-check` | 4 | `ANSWER` |
| `no-copy-detection` | 172 | a node stops |
| `no-deduplication` | 4 | `ANSWER` |
| `no-log-fsync` | 2 | `LIVENESS` |
| `no-restart-floor` | 35 | `ANSWER` |
| `no-rollback-evidence` | 4 | `ANSWER` |
| `no-snapshot-fsync` | 2 | `LIVENESS` |
| `no-stale-sequence-check` | 2 | `ANSWER` |
| `no-term-check` | 172 | `ANSWER` |
| `no-tiling-gap-check` | 21 | `ANSWER` |
| `no-tiling-overlap-check` | 49 | `ANSWER` |
| `split-parent-attests` | 16 | `ANSWER` |
| `unknown-reported-as-rejected` | 61 | `ANSWER` |
| `vote-for-shorter-log` | 4 | a node stops |
| `vote-from-old-disk` | 2 | `LIVENESS` |
| `vote-twice` | 148 | `ELECTION` |

One more patch was tried and is not kept: dropping the generation check from rule L survived 4,000 seeds. The likely reason
is that a leader waits for every configuration change that it has committed before it evaluates, so the term check already
covers the rest. That is an argument, not a proof, and the check stays in the product.

## Traffic of large clusters

`testkit/simulate --scale N`: 400 million IDs, 1,000 counts/s or 100 updates/s of 5,000 scattered pairs, entering at random
nodes. Figures are messages sent plus received per second, for the median and the busiest node. Computation is free here, so
the batching that load causes on real machines is missing, and the figures under load are upper bounds. They predate the
tuning of the fan-out.

| | 200 nodes, 801 ranges | 1,000 nodes, 1,601 ranges |
|---|---|---|
| Idle | 224 / 1,119 | 121 / 1,214 |
| Counts | 1,138 / 14,521 | 496 / 12,847 |
| Updates | 5,046 / 11,898 | 2,538 / 7,279 |
| Connections in use under counts | 20 / 207 | 36 / 1,003 |
| Connections while ranges are placed | 12 / 594 | 8 / 2,995 |
| Requests between nodes per count | 84 | 175 |
| Founding; placing the ranges; restart of all nodes | 1.1 s; 10.8 s; 1.3 s | 1.5 s; 31.4 s; 1.5 s |

Nothing grows with the square of the node count. The controller has a connection to every node and was also the busiest node
under both loads. An update is the expensive operation: its pairs touch every range, so one request caused about 4,100 Raft
frames on 200 nodes and 9,800 on 1,000.
