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

Parquet is slower than CSV. It was not profiled; the likely limit is the one thread that formats rows. Next, convert row groups in parallel.

The first load of the 20 million pairs, in random order into an almost empty cluster, took 82 s, and the second 21 s. The cause is not known.

## A wrong guess

Values were first taken exactly as written. pandas writes an integer column with missing values as `34.0`, and `ANY(age:25 TO age:34)`
would silently omit `age:34.0`. An unquoted whole number now loses its `.0`.
