Superseded by [kafka-offsets.md](../kafka-offsets.md).

# A Kafka group skipped records after its cluster returned from a copy of its disks

**Found by** an independent tester (a model), area `clients`.

**How it showed.** Three stopped nodes were copied, ran on, and later started from the copies. The consumer passed over 100 adds and a deletion, logged nothing and exited with 0.

**Cause.** A copy keeps the cluster ID, and `StartResolver` followed every commit that was ahead of the cursor.

**Fix.** A commit names its group and the sequence of the last cursor that the cluster has confirmed. The commit is read before the cursor, so a lower stored sequence
proves that the cluster has lost writes, and the process exits. A running process checks each response in the same way. A commit with a sequence also never moves the start
past the cursor: a copy can hold a claim without its request. A reset, a commit of 69a9d54, one of another tag prefix or group, and one whose skip the cursor does not
hold yet have no sequence that counts, and are followed as before.

| Rejected without being built | Why |
|---|---|
| Refuse any own commit beyond the claim | Markers, dead letters and a forward reset are committed before the cursor has them, so a crash would look like a rollback |
| Continue at the cursor | A request that was in flight can reach the returned cluster. Its high sequence would then make the ranges ignore a replay by the same producer. That is why the error asks for a new group |

**Tests.** `clusterWithAnOlderCursorStopsTheConsumer`, `cursorThatRevertsDuringARequestStopsTheConsumer` and `claimIsRepeatedAlthoughTheCommitHasPassedIt` in
`KafkaIngestTest` failed before. `forwardResetSurvivesACrashBeforeItsCursorIsStored` guards the other side.

**Cost.** A takeover between an acknowledgement and the next cursor write repeats one request, which the ranges ignore; that caused [false stops](kafka-false-stop-behind-commit.md). A group whose cursors were deleted stops.

**Not detected by this fix.** A rollback that leaves the first range current, which needs `--accept-data-loss`; and one whose last commit has no sequence that counts. See the fixes for [the first](kafka-accepted-loss.md) and [the second](kafka-unchecked-recovery.md).
