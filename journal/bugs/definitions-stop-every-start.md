# With many definitions, a healthy cluster could not start again

Found by an independent tester (a model), area `stress`, on 0.4.0.

## How it showed

Both cases had 4 MB of definitions and a heap of 512 MiB.

- After three minutes of edits and updates on 160 ranges, all nodes ended with `OutOfMemoryError` at every start.
- Read-only nodes with 200 ranges and 234 MiB of free space filled their disks at a restart. The partial log file stayed, so every later start failed too.

## Cause

Each range's image held the whole catalog as of its checkpoint. Only equal catalogs were shared, so a start decoded over a hundred versions separately, and kept the encoding of each.
A start also writes all images before it deletes the old log, each with its own compressed catalog: 290 MB.

## Fix

[Catalogs consist of shared chunks](../catalog-chunks.md), on the heap and in each log file. Besides:

- A start deletes log files that hold no intact batch, if the log is otherwise intact. The first attempt did so while it loaded the replicas, which was too late: with `--anchor-dir` on the full disk, the start had already failed. On a full disk it is now the first step.
- The thresholds of free space rise by the size of the images, which covers producer IDs and tag records too.
- A low disk refuses a change of definitions above 1 KiB, since each range logs it.
- Ranges share a staged change on the heap.

## Cost

A node becomes read-only earlier, by the size of its images. A snapshot's catalog may be compressed again, since only a soft reference holds that encoding.

## Tests

`CatalogTest`, `SharedDefinitionsTest` and `WriteAheadLogTest`. The directories that both cases left on 0.4.0 opened with the same heap and disk.
