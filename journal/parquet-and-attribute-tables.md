# Parquet and tables of user attributes

## Problem

Warehouses write Parquet with one column per attribute. Orthant read only CSV with one pair per row.

## Decision

The CLI reads Parquet with Hardwood, a 1.8 MB Java library without Hadoop, and sends CSV. The node's one parser then applies the same
rules to both formats. A directory travels as one zip stream, so one staged commit replaces all tags of its columns.

A replace from text had a limit of 64 MiB, because all of it might go to one range. The node now samples where the members lie and splits
a full range at their median. That also replaces the separate rule for ascending Roaring input.

## Measurements

Commit b868c18, three nodes with 2 GiB heaps on one busy 32-core machine, files written by DuckDB. Each cell gives the whole command's
seconds in three alternating runs, over data that was already loaded.

| Input | CSV | Parquet | CSV in zstd |
|---|---|---|---|
| 10,000 pairs | 0.49, 0.42, 0.48 | 0.86, 0.76, 0.84 | 0.72, 0.58, 0.60 |
| 20 million pairs | 3.2, 3.1, 2.8 | 5.4, 5.5, 5.2 | 3.1, 3.4, 3.0 |
| 10 million users, 3 columns | 2.7, 2.8, 2.7 | 4.0, 4.7, 4.2 | 3.0, 3.0, 3.2 |

Parquet was slower than CSV; the next section has the remedies.

The first load of the 20 million pairs, in random order into an almost empty cluster, took 82 s, and the second 21 s. The cause is not known.

## Catching up with CSV

A converter that feeds the CSV parser can at best tie. But the same CSV cut into eight files loaded in 1.7 to 2.0 s instead of 2.9 to 3.3, because
one request has one node's four parsers. Parquet can be cut at its row groups without reading it, so a large file now loads as parallel requests.
The price is that an invalid row no longer holds back the whole file, so files of up to 2 million rows, about the node's 64 MiB, stay one request.

| Change | Effect |
|---|---|
| Typed getters and a byte buffer instead of a `String` per value and FastCSV's writer; with slices, not measured apart | CLI CPU for 20 million pairs fell from 10 to 15 s to 7.4 to 8.4 s |
| Two Parquet files in the start-up cache's training | The gap on 10,000 pairs fell from 0.4 s to 0.15 s. The cache grew from 37 to 45 MB, and `count` starts about 30 ms later |
| Connecting while the file opens; JFR off; no libdeflate look-up; a 64 MB young generation; huge pages; the parallel collector | No gain above the noise; dropped |
| Only the C1 compiler | Saves 0.7 s of CPU and no time; dropped |
| Sending bundles instead of CSV | Not built: the rules for IDs, tags, removals and errors would exist twice |

The same setup as above, load average 24. Repeated loads are faster than above because the write path changed too.

| Input | CSV | Parquet |
|---|---|---|
| 10,000 pairs | 0.44, 0.49, 0.45 | 0.61, 0.59, 0.58 |
| 2 million pairs | 0.58, 0.61, 0.53 | 1.00, 0.95, 0.88 |
| 20 million pairs | 1.73, 1.73, 1.83 | 1.71, 1.65, 1.62 |
| 10 million users, 3 columns | 2.02, 1.93, 1.82 | 1.71, 1.61, 1.57 |
| 3 million users with string IDs, 3 columns | 3.63, 3.68, 3.38 | 3.88, 3.67, 3.63 |

Parquet stays slower where it is one request: up to 2 million rows, and with `--replace`. A cold JVM must load Hardwood and compile its decoders, while CSV
is only copied. Commit 2d04156 tried the column reader, which allocates nothing per value, and formatted its batches in parallel. It cut the uploading
thread's CPU for 20 million pairs from 1.6 to 0.8 s, but not the time. It needs our own conversion of logical types and an experimental API, so I removed it.
With batches of 4,096 rows it was slower still. Seconds for 100 million pairs, at load averages of 25 to 43:

| Reader | One request | Eight slices |
|---|---|---|
| CSV | 8.5, 6.6, 8.5 | |
| Rows (chosen) | 9.4, 9.8, 10.9 | 6.7, 6.5, 7.2 |
| Columns | 9.2, 10.1, 9.1 | 8.0, 7.3, 8.2 |

## One request

A wall-clock profile of the uploading thread, and the log of class initialization, showed three costs that the timings above had hidden in their noise.
Medians of 5 to 11 alternating runs, in seconds; compare only within a row.

| Change | Input | CSV | Parquet before | After |
|---|---|---|---|---|
| Hardwood's first event class initialized Flight Recorder, even with `-XX:-FlightRecorder`. `-Djfr.unsupported.vm=true` prevents that | 10,000 pairs, load average 52 | 0.92 | 1.27 | 1.07 |
| A repeated value is formatted once. Copying it out of the dictionary was a third of the thread's time | 10 million users, `--replace`; two series | 3.4; 2.1 | 4.5 | 3.0 |
| A thread converts ahead while the node commits | The same | 2.1 | 3.0 | 2.5 |
| | 2 million pairs | 0.84 | 1.16 | 0.94 |
| Huge pages for the heap; dropped | 10 million users, `--replace` | 2.2 | 2.6 | 2.7 |

The result on an idle virtual machine of 8 cores, which three nodes and the command share. Medians of seven alternating runs. The last column converts four
slices of one request at once; the commit "Convert the row groups of one Parquet request in parallel" has it, and the next one removes it.

| Input | CSV | Parquet | With parallel conversion |
|---|---|---|---|
| 10,000 pairs | 0.43 | 0.49 | |
| 2 million pairs | 0.84 | 1.05 | 1.11 |
| 10 million users, 3 columns | 1.94 | 2.46 | |
| The same with `--replace` | 2.19 | 2.59 | 2.57 |

So slices win only where cores are idle, and otherwise Parquet is 13 to 27% slower: it does all of CSV's work and the decoding too. To be faster everywhere, it must spare the
node the parsing. That needs an import format of ID arrays and dictionary indexes, in which the node applies its rules once per distinct value. It is not built.

## Findings from other writers' files

Fifty tables from PyArrow, pandas and DuckDB covered the codecs, encodings and types. From the code, I then found one silent error: with `--tag` on a cluster of
string IDs, a header without `user_id` counts as the first ID of a list. A Parquet file must now have the ID column. A decimal `25.0` gave
`age:25.0`, where CSV gives `age:25`.

## A wrong guess

Values were first taken exactly as written. pandas writes an integer column with missing values as `34.0`, and `ANY(age:25 TO age:34)`
would silently omit `age:34.0`. An unquoted whole number now loses its `.0`.
