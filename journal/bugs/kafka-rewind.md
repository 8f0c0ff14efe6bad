Superseded by [kafka-offsets.md](../kafka-offsets.md).

# Moving a Kafka group's offsets back applied records again

**Found by** an independent tester (a model), area `clients`.

**How it showed.** After a reset to offset 0, with one new record in the topic, a deleted user returned and an acknowledged add was lost.

**Cause.** A reset erases the commit's request bounds. Old and new records then shared a request, whose sequence was new.

**Fix.** A partition continues at the cluster's cursor if the commit is behind it ([kafka-cursor.md](../kafka-cursor.md), which has the costs).

A group that was reset before its first run with cursors has none. So after a reset the first eight records are sent one by one: an applied one then meets a higher
sequence, and the conflict stops the consumer. That misses the case in which each of those records was the last that its range received, so the upgrade steps
say not to reset a group before its first run.

**Tests.** `lossOfTheCommitAppliesNoRecordAgain`, `resetBeforeRecordsOfAReleaseWithoutCursorsIsRefused` and
`continuesAnUnfinishedRequestOfAReleaseWithoutCursors` in `KafkaIngestTest`.
