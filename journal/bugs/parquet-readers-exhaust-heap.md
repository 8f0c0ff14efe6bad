# The parallel readers of a Parquet import exhausted the heap

What this leaves open is superseded by [memory pools](../memory-pools.md).

**Found by** an independent tester (a model), area `clients`.

**How it showed.** A DuckDB file of 586 MB in 8 row groups failed with 1 GiB of heap and default options, after 10 of 16 million users. `--parallelism 1` loaded it.

**Cause.** `BulkImport` opened `--parallelism` readers whatever the heap. The two searches for an `op` column did the same with one reader per core.

**Fix.** `ReaderBudget` divides the heap by the highest estimate for one reader. The estimate comes from the footer: 32 MiB, plus twice the decoded size of the read columns
in the slice's eight largest row groups. The slices are the same as before; fewer run at once.

**Failed attempt.** Three times the largest row group passed the tester's scripts, but still failed at times on a file of small row groups with 48 MiB. A reader has a fixed
cost, and the library reads ahead, by up to a quarter of the heap for all readers. The constants are allowances that fit these runs, not derived bounds.

**Test.** `LargeParquetTest.opensOnlyTheReadersThatFitTheHeap`. Its command failed in 3 of 3 runs before.

**Cost.** The estimate is high for files with small pages, so a small heap may load them with fewer readers than would fit. Each footer is read up to three more times.

**Limits.** Parquet from an archive or inside gzip has no footer to read before its copy, so it has no estimate. A heap that is too small for one reader
[ends the command](command-hangs-after-heap-exhaustion.md).

**The missing estimate.** Two tests of `ReaderBudgetTest` are expected to fail: such a source allows 2,147,483,647 readers, and the plain file 247.
With 200 MiB, eight plain files of a million rows loaded, and their zip archive exhausted the heap in every run. It did so also with `--parallelism 1` on one core, although an archive of one file loaded.
The parallel search for an `op` column is the suspected cause; that was not confirmed. The same files inside gzip loaded, but were small enough to be sent as one input.
A test on real processes with 52 MiB was discarded: it failed in 6 of 9 runs, and its control with plain files failed too.
