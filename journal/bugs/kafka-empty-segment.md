# A new Kafka group waited forever on a compacted topic

**Found by** an independent tester (a model), area `client-fixes2`. The barriers for added partitions had introduced it; 69a9d54 applied everything.

**How it showed.** A new group applied none of 120,000 users of a compacted topic that never grew. It waited for the end offsets of two partitions whose own records waited at that barrier.

**Cause.** The broker's search by timestamp looks only in the first segment whose highest timestamp is large enough. Compaction keeps a producer's last batch as an empty header with its timestamp,
so the broker answered "no record" although later segments had some. The planner then required the end offset.
It needs no compaction: after `DeleteRecords`, segments before the start offset stay for minutes and have the same effect. The test uses that.
The same answer could hide a growth (the partition looked empty), the age of the first record, and a restore of a compacted log.

**Fix.** All four searches use `TimestampSearch`. It trusts a record that the broker finds, and otherwise reads the partition itself, for a barrier from the group's position on.

**Rejected.** Lowering the required offset to the blocked record: only that partition's owner knows it, and it leaves the other three searches wrong.
Reading only the last record: timestamps of several producers are not monotonic. `OffsetSpec.maxTimestamp` needs Kafka 3.0.

**Costs.** A partition that really has no record after a barrier has its unapplied records read again, about three times in all, until the group has passed the barriers. With an empty highest partition, that is the whole backlog.
If compaction has deleted a cursor's last record and the broker finds no later one, the comparison of the log reads all that the group has read of that partition.

**Tests.** One for each search, in `KafkaIngestTest`: `segmentWithoutRecordsDoesNotBlockANewGroup`, `segmentWithoutRecordsDoesNotHideAGrowth`, `segmentWithoutRecordsDoesNotHideAnOldFirstRecord`
and `segmentWithoutRecordsDoesNotHideARestore`.
