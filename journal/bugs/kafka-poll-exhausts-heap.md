# The Kafka consumer ran out of heap on a backlog of records with many IDs

What this leaves open is superseded by [memory pools](../memory-pools.md).

**Found by** an independent tester (a model), area `clients`.

**How it showed.** 48 partitions held 3,840 valid records with string IDs. With 1,000 UUIDs per record and 256 MiB of heap, each start ended with `OutOfMemoryError`.
With 5,000 IDs per record, zstd and 1 GiB, the process stayed in full collections and committed 46 records in 100 s.

**Cause.** `addBatch` decoded every record of a poll, and a poll had up to 5,000. The limit of the backlog only paused partitions before the next poll.

**Fix.** Once the backlogs take about an eighth of the heap, a partition that has its share seeks back to its next record, as it does at a barrier. A partition below its
share always accepts a record, so blocked partitions stop no other. `max.poll.records` has Kafka's default of 500, since a poll also holds its records decompressed.

**Considered.** A seek at `MAX_BACKLOG_PAIRS` would discard fetches in every ordinary catch-up. A lower `max.poll.records` alone, as in the tester's control, still
multiplies by the number of partitions during an outage. A queue of undecoded records needs its own limit, and changes the end detection and the barriers.

**Tests.** `KafkaIngestTest.appliesABacklogWhoseDecodedIdsExceedTheHeap`, which ended with `OutOfMemoryError` before. Both runs of the tester's script apply all records.

**Cost.** Records beyond the limit are fetched again. A catch-up on small records takes ten times as many polls; its throughput was not measured.

**Still open.** Kafka's client decompresses a poll before it returns it, and limits only its number of records. So 500 records that exceed the heap together still end the process,
and so can the first polls of many partitions while they wait for the comparison of the log. The limit cannot change after the consumer's creation, and a value that is safe for
the largest records would be 1. `appliesABacklogWhoseDecompressedRecordsExceedTheHeap` is expected to fail.
