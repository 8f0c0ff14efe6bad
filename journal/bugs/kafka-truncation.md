# New Kafka records were skipped after an unclean election

**Found by** an independent tester (a model), area `clients`.

**How it showed.** With three real brokers, an out-of-sync replica took over, and new records reused old offsets. The consumer applied 5 of 15, or 0 of 50, and exited with 0.

**Causes.** `ConsumerRecords.nextOffsets()` also lists partitions with an empty fetch, without a leader epoch. That position replaced the one with an epoch, so Kafka
could not detect the truncation. And if the election rolled back the commit too, it was valid in the short log, and the conflicts that followed counted as a replay.

**Fix.** A position that does not advance is ignored. The cursor keeps the position and its epoch outside Kafka ([kafka-cursor.md](../kafka-cursor.md)), and a checksum covers the
request in flight. A conflict is a replay only if the cursor has moved or an inherited bound lies beyond it; otherwise the consumer exits.
`--stop-at-end` no longer takes a negative lag for the end, and waits until each position is validated.

**Cost.** With `--allow-compaction` the checksum is not compared, since compaction changes the records legitimately.

**Tests.** `idlePartitionKeepsItsLeaderEpoch` and `requestThatCannotBeRepeatedStopsTheConsumer` in `KafkaIngestTest`. They use one broker; the elections were run outside the build.
