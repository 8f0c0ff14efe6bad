# Fencing a restore

## The problem

Version 0.1.0 marked a restore with a key in the cluster's metadata, which each node cached and checked in its HTTP layer. Three
faults were reproduced on running clusters. `RestoreFenceTest` repeats them by replacing a backup file with a named pipe.

| Steps | Result in 0.1.0 | Cause |
|---|---|---|
| A restore stalls in verification, a second one succeeds, and its users are deleted | 4 users instead of 0 | Emptiness was checked once, before verification, and each restore had its own producer IDs |
| A write during verification | 200 | The key was set only after verification |
| A node is cut off while a restore is interrupted, and then returns | A count succeeds | Its cache lacked the key |

In all three, the check and the data were not in the same log.

## The design

Each range keeps a `RestoreFence` of five numbers in its image's metadata map. Splits, checkpoints and snapshots already copy that
map, so the image's format did not change, and the log only gained a variant of `Operation`.

An attempt picks an epoch above all that it reads, and sends four steps to the ranges: claim, close, load and open. The claim works like
the first phase of Paxos, except that it needs every range. After it, no earlier attempt can change anything, so the fences that
the attempt then reads are stable. The first range that opens commits the restore.

The open step names the epoch whose data stays. Finishing names the attempt's own epoch, and abandoning names the highest restored
epoch that it has read. So one step discards an uncommitted restore and completes a committed one.

## Options

Only this design was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Set the metadata key earlier, with a compare-and-set | A paused worker or a stale node passes any check outside the range's log |
| A commit record in the first range | One more kind of state, and without it the other ranges could never open |
| Resume by producer sequences, as before | A range dropped a repeated batch only after replicating it, so resuming saved just the applying. It also ruled out switching to another backup |
| Discard by dropping all tags and deleting all users | The tombstones of sparse IDs take heap for each chunk. Replacing the store takes none, and checkpoints already allow for it because of snapshots |
| Check only whether a range is closed | A slow query can read one range before the restore and another after it. Each evaluation therefore carries its restored epoch, and they must agree |

An interrupted restore of 0.1.0 has the old key and no fence. Turning the key into fences would be unsafe: a node with a stale copy
could close a cluster that is in use, and abandoning would then discard its data. Such a cluster refuses queries instead, and the
error says to restore into a new one.

## The simulator

The coordinator used to block on threads, which the simulator cannot run. `RestoreProtocol` is asynchronous, so the simulator runs it
unchanged; an in-memory backup replaces the files and their workers. Every fourth seed starts with a `RestoreRun`.

The first 800 seeds had four failures, all in the model: counts that were still in flight saw the run's own cleanup. They also never
abandoned a half-opened restore. The run now waits for all its requests, and aims a fault and a competing attempt at the commit. Then
4,000 seeds passed, with 6,141 attempts to restore, 675 successes, 351 discarded restores and 7 that an abandonment finished.

| Planted bug | First failing seed |
|---|---|
| `no-restore-fence`: deleted users return | 20 |
| `read-during-restore` | 8 |
| `write-during-restore` | 36 |
| `discard-committed-restore` | 816 |
| `read-across-restore` | 3,296 |

## Speed

Three nodes on a shared 32-core machine restored 1.07 billion pairs, 271 MB in 11 files. The versions ran alternately.

| Version | Runs |
|---|---|
| 0.1.0 | 3.33, 3.45 and 3.32 s |
| Fenced | 3.69, 3.30 and 3.26 s |

With the first restore's node paused during loading, a second restore took 133 s in one run and 52 s in another; 0.1.0 took 52 s.
The first guess was a write that waited for its timeout of two minutes. Thread dumps of both versions showed the workers in
`prepareImport` instead, waiting for the placement controller. That wait is not fixed here.
