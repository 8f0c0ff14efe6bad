# A restore never proved that it had every erasure

Found by two independent testers (models), area `operator`. Each case ended with "Restored and checked", and an erased user.

**Cause.** A restore trusted a start marker, the times in file names, and the absence of a gap record.

| Case | Fix |
|---|---|
| A file in the middle is missing | `ErasureChain` requires consecutive sequences for each user ID, in each cluster since the backup. A worker must see as many files as the coordinator |
| A damaged file blocked even `--allow-missing-erasures` | It counts as a gap |
| The location is not mounted | A node writes only where the data set's directory exists. A backup creates it in a new location only after other nodes have seen its files |
| An orderly stop | The last task of the event loop writes the pending erasures of all local replicas |
| A clock is over a day behind | Each backup leaves its time in the location, and no later file gets an earlier one. [Claims](../data-set-owner.md) order the clusters |
| A start from older disks repeats sequences | Two different erasures with one sequence refuse the backups that it affects |
| A second copy of `_erasures/` into the first kept a deleted marker | Pruning writes a marker of its own, of which the latest holds |
| A range that a recovery has started empty recorded nothing, or changed the data set | The metadata has the data set too, and the leader sets it again |
| A backup of 0.3.0 ignored the erasures after the upgrade | It is refused if another data set has later erasures. Refusing all such backups would have broken their plain restore |

Reading every file instead of those since the backup would need no time at all, but costs 30 times as much with 30 daily backups. It is the fallback for a hole, and for an erasure that may be either pending or repeated.

**Cost.** One more listing per erasure file. A stop can take 2 s longer. After a backup from a clock that was ahead, files carry that time and stay until then. A cluster that had erasures before it was emptied and restored
into seems to lack its first ones, and earlier backups then need `--allow-missing-erasures`.

**Not fixed.** The end of a chain cannot be proved, so the loss of the newest files goes unnoticed. An empty range records nothing in its first 200 ms.

**Tests.** `ErasureArchiveTest`, `BackupTest.orderlyStopWritesThePendingErasures` and `RecoveredErasuresTest.emptyRangeOfARecoveryRecordsItsErasures`. `damagedFileIsAGap` replaces a test that required the old refusal.
