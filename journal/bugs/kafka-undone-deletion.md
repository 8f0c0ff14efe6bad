# An undone deletion of Kafka records was taken for a restore

**Found by** an independent tester (a model), area `client fixes`. The [check for a restored log](kafka-restore-after-abort.md) had introduced it.

**How it showed.** A group started after `DeleteRecords` and had read no record yet. The broker crashed before it had saved the log's start offset, so the records returned. The consumer exited, and blamed a restore.

**Cause.** A start searches the 100 offsets before its position for a record to compare later. If it found none, the cursor claimed that all 100 had none, although the deleted ones were never read.

**It is open.** Not checking these offsets is unsafe: a restore from before the deletion, followed by new writes, also moves the start offset back, and those records would be skipped silently.

**An undone fix.** Commit cc906c70 stored the time at which the group found the offsets deleted, and stopped only for records with a later timestamp. An independent tester (a model), area `client fixes`,
restored Kafka and wrote records whose timestamps were five minutes old, as event times are. The consumer skipped 20 of 25 and exited with 0. A false stop is the lesser bug, so the fix was removed, and the error names both causes.

The group has never read these records, so it has nothing to compare them with. Leader epochs do not help either, since a restored broker issues old ones again.

**Tests.** `KafkaIngestTest.restoredLogWithOldTimestampsAtDeletedOffsetsStopsTheConsumer`, and `consumerRunsOnAfterAnUndoneDeletion`, which is expected to fail.
