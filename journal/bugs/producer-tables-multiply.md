# Splits multiplied the producer tables until no node could start

Found by two independent testers (models), areas `limits` and `durability`, on real processes.

## How it showed

90,000 updates, each with a new `producer_id`, all got 200. An import then split the range into 49. Writes without a producer got 413,
and after a stop every node ended with `OutOfMemoryError` at each start, on heaps of 512 MiB.

## Cause

A split copies the table, and nothing checked that. Running nodes survived because the copies shared their strings, so the budget
(160 bytes per producer and range) refused writes for memory that was not in use. A start did the opposite: it decoded each copy
separately, and wrote all of them through one direct buffer.

## Fix

| Part | Change |
|---|---|
| `ProducerTable` | 256 immutable sorted arrays instead of two linked maps. A split or an image copies 256 references, and a write copies one array. Expiry removes the same records at the same clock values, so old and new replicas agree |
| `RangeImage` | Interns its records in its constructor, so the log, snapshots and splits all share them. A further copy costs at most 12 bytes per producer |
| `ProducerBudget` | Charges each distinct record once, each reference, and the encoded size of all copies. A worker counts the distinct records once the plain sum passes half of the limit |
| Admission | New producers stop at 100%, splits at 120%, first writes to a shared record at 130%, new producers' deletions at 140%, new replicas at 160%, and the nodes' own producers at 200% |
| `LogFileWriter` | Encodes a batch above 16 MiB twice, for the checksum in its header and then in parts |
| `NodeStore.setImageBytes` | A log file grows to half the size of all images. Rewriting the oldest image could otherwise age the next one, without end |

A known producer needs a limit too: its first write after a split replaces a shared record with a new one, in each range.
That limit lies above the one for splits, or a series of splits would lock out the established Kafka consumers.

## Options that failed on paper

- **Only refuse splits.** The old estimate would stop a range of 90,000 producers at five parts for a day, and old directories still would not open.
- **Charge a record to the left half.** The right half keeps it after the left one has replaced it or moved away.
- **Let the intern table count its entries.** They leave only when the collector runs, so 413 could outlast their expiry.
- **Store the tables once in the log.** That is the better format, but also a migration, and the heap would need the same sharing.

## Cost

No format changes. The log still holds one copy per range: about 200 MB in the case above, by estimate. Decoding an image takes a lock and a weak
map entry per producer. A range with a large table does not split while a node is above 120%. A directory whose tables encode to over 2 GiB
still cannot open; that takes about 500 full tables on one node, and the budget now stops far below it.

## Tests

`ProducerTableSplitTest` and `LogFileWriterTest` fail without the fix. The endless rotation needs a live image in each of the four newest files, which the first
version of its test did not arrange; with that, an idle node started 27 files in 5 s. There is also a comparison with a plain map in `ProducerTableTest`. Directories that commit 69a9d54 had
filled in both of the testers' ways opened with their heaps of 256 and 512 MiB, and gave the right counts.
