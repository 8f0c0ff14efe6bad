# Import

## Validating before applying

An invalid import of up to 64 MiB must change nothing, also with many imports on a 256 MiB heap. Buffering the body does
not fit, and spooling it means parsing twice. The importer parses once and spools the encoded batches: 4 MiB on the heap, the
rest in a file. The same delay shows where the data is dense, so placement can cut ranges while they are empty. The price is
that the first 64 MiB are parsed and sent one after the other.

The first version kept staging in steps of 32 MiB after that, so parsing and sending never overlapped. Now only data for
intervals that placement has not heard of is held back.

Writing the validated part on a second thread while parsing goes on was expected to save a quarter of the time for a
120 MB CSV file. Alternating between two nodes of one cluster, 10 million rows took 2.49, 2.36, 1.98, 2.65, 1.83 and 2.05 s
with it and 2.70, 2.07, 1.95, 2.29, 2.09 and 2.47 s without. It was removed; commit 9bcc7f2 has it.

RoaringBitmap's reader needs the whole bitmap on the heap, so `RoaringReader` reads container by container. Array and bitset
containers have the layout of `IdSet` blocks and are copied after validation.

## CSV speed

One thread, 10 million rows of the update workload with 60,000 tags, reader and batching only, on a shared machine:

| Version | Million rows/s |
|---|---|
| `HashMap<String, rows>` with an array per tag, FastCSV's strict parser | 2.7, 3.5, 3.0, 3.2 |
| The same with its relaxed parser, which accepts `1, "a"` | 3.0, 3.5, 3.3, 3.4 |
| Flat tag table and a counting sort, relaxed parser | 3.7 to 5.4 in eight runs, median 4.6 |

The guess was that the relaxed parser is slower, so the first version chose a parser by inspecting the input. It is not
slower here, and that code is gone. The profile showed the real cost: a third of the samples were cache misses in the map and the
per-tag arrays.

## Libraries that skip input silently

Both were found by reading their source, and both have a test.

- FastCSV closes an open quote at the end of the input without an error. A stray quote in an ignored column would swallow
  all later rows. The reader appends a marker line and fails if it does not come back as a row.
- `GZIPInputStream` ends normally when the header of a later member is damaged. The importer checks that the body ends with
  the size of the last member that was read.

A strict UTF-8 decoder fails at its read-ahead position, not at the row. Decoding with replacement and looking for U+FFFD in the
fields that are used gives the exact line, and tolerates another encoding in ignored columns.

## Dialects

A PostgreSQL text export with `"Best of` in one row and `tv 55"` two rows later is valid CSV with one row, and imported 1 user of 3. `\N` became a
tag, `_fivetran_deleted=true` added its user, and Spark's `\"` was refused. The common cause: the reader assumed one dialect, and no file names its own.

| Option | Result |
|---|---|
| A `dialect` parameter | Not built: the default would still misread |
| No quoting in tab-separated files | Not built: spreadsheets quote there too |
| A parser that takes both `""` and `\"` everywhere | Not built: FastCSV has no escape character, and `"C:\"` is valid CSV that imported before |
| Choosing from the first 32 KiB | Not built: the first escaped quote can come anywhere |
| Standard CSV until a row's quoting fails, backslash escapes from that row on, and a refusal where two dialects give different valid rows | Chosen. The result does not depend on block bounds, which a property test checks |

Five million rows with a quoted ignored column, one node, load average 21, alternating: 1.63, 0.97, 0.90, 0.84, 0.86 and 0.82 s before; 1.55, 1.07, 0.95,
0.97, 0.88 and 0.82 s with the checks.

Two cases stay undetectable. A tag that itself starts and ends with a quote loses both in an export without quoting. `NA` and `None` are read as tags,
because they are also a country and an ordinary category.

Deletion flags were matched by their whole name, so every replication tool's prefix defeated the check. The last words of the name decide now; a plain suffix
would take `shop` and `transaction` for `op` and `action`. Simply turning the check off for `delete-users` would have deleted the users of `access` requests in a
mixed table, so there a column must mark all rows or none.

Of 140 variants of a table, an ID list and a deletion list, none was misread.

## Errors of a partial import

`failed_ranges` promises that the rest of a request is durable. The first version passed on those of the failed batch,
although later batches were never sent. An import of several batches now reports all IDs as `unknown`.

Running variants of sample files through the importer showed that an empty file with `mode=replace` emptied the tag. That
is what a failed export leaves, so it is refused. Exempting a lone header, as the way to empty a tag, was a mistake: an extract with no rows looks
just like that. The check now counts added users in any format, and `allow_empty` turns it off.

## Isolated IDs on a small heap

Importing 1.5 million random 63-bit IDs, a 30 MB file, ended all three nodes of a cluster with 256 MiB heaps. They encode to
15 MB, which is what every budget counted, but the delta held 183 MB for them, about 120 bytes per new chunk. Backpressure
saw that only after the entries were applied. A bulk request is now charged 128 bytes per distinct chunk before it is sent.

A replace of 360 million dense IDs in an empty cluster was refused on that heap, because one range would have received a
49 MB entry. The importer now splits a range whose share is too large.

## On a cluster

`IngestBenchmark`, nine nodes with 2 GiB heaps on one 32-core machine that other work shared, counts checked. Million pairs/s:

| Users, load average | First load of bundles | Roaring files, 8 at a time | One CSV stream of 10 million rows |
|---|---|---|---|
| 2^26, 16 rising to 55 | 85 (3.4 billion pairs, 40 s, 67 ranges) | 66, 59, 57 | 2.3, 1.9, 1.8 |
| 2^24, about 50 | 65 and 83 | 63, 92, 78 | 2.7, 3.0, 2.5 |
| 2^24, about 95, with the change below | 48 | 24, 42, 50 | 2.1, 2.0, 2.4 |

A single CSV stream misses the target of 3 million rows/s here, although six nodes at a load average of 19 took the same file
repeatedly at 3.7 to 5.5 million rows/s. A group of rows encodes to just over one batch, so every second batch in the window of
four is small. Merging the two was tried in the last run, where the load hid any effect, and was not kept.
