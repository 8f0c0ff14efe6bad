# A restored Kafka log was not detected after aborted or compacted records

**Found by** an independent tester (a model), area `last-fixes`. The other cases came from reading the code.

**How it showed.** A group applied 10 records, the broker's disk was copied, and the group passed an aborted transaction of 20. The copy was put back and got 30 new records.
The consumer applied 9 of them and exited with 0.

**Cause.** The cursor's fingerprint described offset 9, which the copy had, while its offset was 31. Nothing described the offsets in between.

**Fix.** `LogVerifier` checks each way in which a cursor can be ahead of a record that it can compare.

| The cursor is ahead through | Check |
|---|---|
| Transaction markers, aborted records, or offsets that were compacted before the group read them | The log reaches the cursor, and has no committed record after the fingerprint. An open transaction there is awaited |
| The same, without any record before | The same, from the offset at which the group began, which the cursor now stores |
| Compaction of the fingerprint's record, with `--allow-compaction` | The cursor stores the highest timestamp that the group has read. No committed record before the fingerprint may exceed it |
| An unfinished request with `--allow-compaction`, whose checksum cannot be compared | No record of its repetition may exceed that timestamp |
| Retention of the fingerprint's record | The first check, on the offsets that remain. A log that starts after the cursor was an error already |
| Records in the dead-letter file | None is needed: they have fingerprints |

**Rejected.** A fingerprint of the last aborted record: a `read_committed` consumer never sees it. Reading the gap only with `read_committed`: the usual gap is one marker, and the read would wait for unrelated open transactions.

**What no check can see.** A restored log whose retention has deleted exactly the offsets before the cursor is identical to the expected one.

**Costs.** One more fetch at a start if the last offsets are no records, and two passes over a trailing aborted transaction. About 90 bytes more in each cursor.

**Tests.** `recordsThatReplacedAbortedOnesStopTheConsumer` and `laterRecordsOfACompactedTopicStopTheConsumer` in `KafkaIngestTest`.
