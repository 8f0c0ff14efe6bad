Superseded by [kafka-offsets.md](../kafka-offsets.md).

# A Kafka group stopped for records that it had applied and committed

**Found by** an independent tester (a model), area `later fixes`. Commit a2e148b8 had caused it.

**How it showed.** The cluster failed between the acknowledgement of a request and the next cursor write, and the consumer committed and ended. Then Kafka deleted the
committed records, or the topic grew. The next start exited with "updates may be missing" or "are not applied". A test showed the same for a claim older than 29 days.

**Cause.** The start goes back to the cursor to repeat the claim, which a copy of the disks may hold without its request. The fetch, the growth check and the age check
then took the acknowledged records for unapplied ones.

**Fix.** The growth check counts lag from the commit, and the claim is still repeated. If Kafka has deleted the cursor's offset or the claim has expired, the partition
continues at the commit, with a warning. The comparison of cursor sequences, which detects a rollback, comes first and is unchanged.

| Rejected without being built | Why |
|---|---|
| Keep the stop, with a better message | An ordinary outage and retention would still stop the group |
| Ask the cluster whether it has the request | Only the ranges of its users know, and the deleted records named those users |
| Never commit past the cursor | Retention by time would still delete the records |
| Keep the commit ahead while the claim is repeated | A purge job, or a consumer without cursors, would then pass a request that a copy lacks |

**Tests.** In `KafkaIngestTest`, `deletionOfCommittedRecordsOfAClaimDoesNotStopTheConsumer`, `expiredClaimIsNotRepeatedIfTheCommitHasPassedIt` and
`growthAfterTheCommitOfAClaimStopsTheConsumerOnlyWithLag` failed before. `deletionBeyondTheCommitOfAClaimStopsTheConsumer` and
`olderCursorStopsTheConsumerAlthoughTheRecordsAreDeleted` guard the other side.

**Cost.** One rollback that stopped the group now only gets the warning: the copy was made between a claim and its request, no later cursor reached a commit, and the
request cannot be repeated. The cursor, the commit and the log are then the same as after the outage. `rollbackToAClaimIsDetectedAlthoughItsRecordsAreDeleted` shows it. It stops again since [the recovery epoch](kafka-unchecked-recovery.md) tells the two apart.

**Limit.** A deletion between the choice of the start and the first fetch stops that run. A consumer that ended while it repeated the claim caused [another false stop](kafka-interrupted-repetition.md).
