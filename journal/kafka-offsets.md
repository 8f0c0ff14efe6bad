# Each range stores its Kafka offsets with its data

## The problem

Release 0.3.0 kept a partition's position in two places, Kafka's commit and a cursor in the first range, and the data in a third. A
rollback could move one without the others. Eleven fixes (`bugs/kafka-*.md`) each added a way to notice that: cursor sequences in the commit,
a recovery epoch, a loss generation derived from a clock, probe requests. Five known issues remained, four of which skipped records
silently. Even when the detection worked, the remedy was a new group and a guessed time.

## Options

| Option | Why not |
|---|---|
| More detection | Every case needed a value that survives the rollback, and an undetected rollback has none |
| The producer table as the offset (its sequence is the last offset already) | It expires, is not in backups, and accepts any higher sequence, so a gap goes unnoticed. Repeating a request needs the same bounds, which is why the cursor existed |
| Offsets in all ranges, advanced by every request | One log entry in every range per request, and one unavailable range stops all partitions |
| **Offsets in all ranges, advanced by compare-and-set where a request has updates** | Chosen |

The invariant: for each user ID, a range has applied exactly the records below that ID's offset. It holds in every state that a range ever
had, so it holds after any rollback, and nothing needs to detect one. A late write either conflicts or holds exactly the records that are
due, whatever its bounds. `StreamTable` is the range's side, and `RangeOffsets` the consumer's.

## Where the paper design was wrong

All of these were found while writing the code, by working through interrupted and repeated requests; the simulator found no further one.

1. **A seek needs an epoch.** The design had one offset and an origin per range, and "a range without the stream starts at the origin".
   Let a group read to 10, be moved to 100, and one range return to offset 5. The consumer would replay 10 to 100 into it, which the operator
   had skipped; had the range lost the stream altogether, it would start at 100 and lack 0 to 10. After a seek backwards, a delayed copy of
   the seek would rewind the range a second time. Now each seek raises an epoch, applies only to lower epochs, and is part of the comparison.
   A range without the stream starts at the origin only in the first epoch; ranges with different epochs stop the consumer.
2. **A deletion must first raise the epoch.** Otherwise an interrupted one leaves ranges without the stream in the first epoch, and a consumer
   that is started by mistake applies every record to them again.
3. **The commit must not pass the lowest offset of a range.** A range without updates lags behind, by up to 10 s in the design. With the commit
   at the acknowledged offset, a tool that deletes consumed records, and then a crash, would stop the consumer for records that nobody
   needs. The commit is now the offset that all ranges store. So that lag monitoring stays useful, lagging streams advance every second, or every
   50 ms times their number, since every range logs about 400 bytes for each.
4. **The empty advance cannot share the one request in flight.** It needs all ranges, so one unavailable range would stop every partition. It runs
   beside the batches. Responses then arrive out of order, and a lower offset than the consumer knows is no rollback: each response is compared
   with what its own request expected. A batch that the advance overtakes conflicts and is sent again, which costs one round trip.
5. **A rollback concerns all partitions of a process at once.** A partition that notices it first would replay past the growth barriers, which
   the process remembers as passed. A stale writer now reloads all partitions and resets the barriers.
6. **A seek to the earliest record is no remedy for deleted records.** If one range needs records that Kafka has deleted, it would repeat the
   remaining ones in all other ranges. `--skip-deleted` is an advance instead, which raises only the offsets below the log's start.
7. **A restore needs a cluster without streams.** An abandoned restore discards what the closed ranges hold, so offsets count as data.

Two things became simpler. The entry node need not reject a part that spans two offsets: the range compares the whole step function, which also
covers a range that was restored from several. And no endpoint for cursors remains: a range converts a cursor into a stream when it loads
an old image or replays an old entry, and the migration reads and deletes it like any other.

One wait stayed, against the design. The old consumer sent a request only after a commit and a description of the topic. The commit is gone,
but the description proves that the records came from the topic ID that names the stream. Without it, records of a recreated topic would apply
under both IDs. It is pipelined, so it delays a record by up to 10 ms and does not limit the throughput.

A wrong guess: I expected that a backup could pin a replaced version (`ReplacedVersions`), with older data under the current offsets. A test for it
never kept a version, because a read of all tags gets no keeper. Such a version carries its own offsets anyway.

## Checks

`StreamOffsetsTest` runs the consumer's `RangeOffsets` against simulated nodes: two streams with two competing consumers each, through splits, moves,
crashes, duplicated and delayed requests, rollbacks of all disks, and restores that give each eighth of the IDs the state of another time. Adds are
idempotent, so a second client moves each added user to another tag, and a user in both shows a double application. 200 seeds passed. Its first
failures were the test's own: it listed integer IDs as strings, and left messages in the network that revealed a rollback, after which the ranges waited.

| Planted bug | Seeds of 12 that fail |
|---|---|
| The batch applies without the comparison | 12 |
| A range accepts an expected offset above its own | 12 |
| A range compares only its first interval | 6 |
| An advance lowers the offset of an interval that is ahead | 12 |
| The consumer ignores a lower offset in a response | 8 |
| The consumer omits no user | 12 |
| An image lacks the offsets | 12 |

**Migration.** The consumers of 0.1.0, 0.2.0 and 0.3.0 each read a topic of 2,000,000 records in 4 partitions into three nodes of 0.3.0 with 7 ranges.
After about a quarter they were ended: 0.1.0 with SIGTERM, the others with SIGKILL and requests in flight. The tags were saved under other names and
dropped, and the nodes upgraded. The new consumer then added exactly the remaining users of each topic: the union was 2,000,000 and the intersection 0.
`KafkaMigrationTest` keeps the cursor and the commits that they wrote.

**Throughput.** One process with its start-up, 6,000,000 records of one pair in 8 partitions, three nodes with 16 ranges, on a shared machine of 32 cores
at a load average of 38 to 53. The two versions alternated after one run each, and every count was right.

| Consumer | Wall time | CPU time of the process, in user mode |
|---|---|---|
| 0.3.0 | 18.2, 15.4, 17.1 s | 29.3, 27.6, 29.8 s |
| This design | 16.1, 15.8, 14.4 s | 29.6, 29.7, 29.0 s |

The difference is within the noise. Hundreds of ranges or partitions were not measured.

**Size.** The design expected about 550 lines fewer. The consumer, its command and the server's classes for cursors had 3,966 lines, and have 4,800 with streams.
About 330 of the new ones are `ingest seek`, 240 the migration, and 150 the checks of records; the rest is about as large as what it replaced. The estimate
had left out the step function of offsets, the request's types and parser, and that the migration must repeat old requests without the old writer.
What went is the detection of rollbacks with its special cases. Much of the consumer concerns Kafka's own faults and added partitions, which did not change.

## Invalid records

| Case | Decision |
|---|---|
| A `delete` with an unknown field erased the user from every tag (`"tags"`, `"supress"`) | Invalid. Producers that cannot drop a harmless field name it in `--ignore-field` |
| An `add` with `"__deleted": "true"`, from change data capture | Invalid, by the import's rule for the names of removal flags. Refusing all unknown fields would have stopped every producer that adds a timestamp, which the docs allowed. The import also refuses values such as `deleted` in any column; here the record has an explicit `op`, and `"reason": "deleted"` is ordinary data |
| A token that may add only known users | The consumer looks up each batch's users before it sends it. A count of skipped users in the response would come too late, and be lost with a retry |
| `--stop-at-end` ended at the first open transaction | It waits for the end offset that it saw when it first had no lag, so overlapping transactions cannot hold it forever |
