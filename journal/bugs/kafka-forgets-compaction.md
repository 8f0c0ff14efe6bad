# Compacted records were skipped once the policy was set back

**Found by** an independent tester (a model), area `connectors`.

**How it showed.** The consumer exited for `cleanup.policy=compact`. After the policy was `delete` again, it exited with 0, and 200 of 300 adds were missing.

**Cause.** Only the present policy was checked, and the exit stored nothing.

**Fix.** Before that exit the consumer creates the stream `compacted` beside the topic's partitions. A start that finds it needs `--allow-compaction`, which deletes it.

**Costs.** The exit waits for all ranges. A policy that is set and set back while no process runs stays unnoticed.

**Rejected.** Judging gaps in the offsets: Kafka's consumer shows neither transaction markers nor the record counts of batches, so a gap proves nothing.

**Tests.** `KafkaRetentionTest.compactionIsReportedAlsoAfterThePolicyIsSetBack`; `compactionIsReportedIfNoProcessHasSeenItsPolicy` is expected to fail.
