# A replayed deletion lost a user who had come back

Found by an independent tester (a model), area `operator`.

Kafka had `delete 7` and then `add 7`. After a restore or a recovery, the replay recorded that deletion again. A later restore then lost the user in two ways: it omitted the user from a backup that
already held the new data, or it fenced the user beyond the `add`.

**Causes.** A record did not say that it came from a stream, so it passed for a new erasure. And it had the range's highest offset, which another user's fence had raised.

**Fix.** An erasure has its users' own offsets, and the stream, epoch and end of its batch (`ErasureSource`). A backup includes it if the user's position has passed that batch. If the batch spans the position, or
follows a seek backwards, it is included for the users that an overlapping, passed batch has erased too (`ReplayedErasures`).

| Other option | Why not |
|---|---|
| Decide from the offsets that 0.4.0 records | A deletion through the API during a replay looks the same, and must apply |
| The offset of each deletion | Exact, but a batch has none per update; ending a batch at each deletion would cost most of the throughput |
| Leave a batch that spans the position to the next replay | On a quiet partition that is the whole replay, and its erased users would be back until then |

**Cost.** A new log entry, `RECORD_SOURCES`, switches a range once the feature version is 2; the files keep their format. A restore opens each file once more, for its positions. If a user is deleted twice
within one spanning batch, and only the replay has read the second deletion, the user is back until the next replay. Records of 0.4.0 have no source, and apply as before.

**Tests.** `ErasureRestoreTest.replaysDoNotChangeWhatLaterRestoresYield` failed for all 12 seeds without the sources. It did not notice the highest offset, which `ErasureLogTest` checks. Also `ReplayedErasuresTest`.

**A regression of this fix,** found by an independent tester (a model), area `backup`: a stream that is deleted and created again repeats its epoch and offsets, so a restore took its new erasures for included.
A later erasure of the backup's own cluster cannot be a replay in the same epoch, and now always applies (`ErasureArchiveTest.erasureOfARecreatedStreamIsLaterThanTheBackup`).
