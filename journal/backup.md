The file format is superseded by [backup-size.md](backup-size.md).

# Backup and restore

## Logical content, not segment files

Copying segment files would be the fastest backup, but they lack the delta, hold bytes of the other half of a split and of
deleted users, and tie a backup to the storage format. A backup file is a sequence of update batches instead. A restore is
then an ordinary write, so it works for any cluster size and range bounds. Only this design was built.

Freshness reuses the read path: one read pins a version per range under the usual rules, and the node that holds the pin
writes the file.

## A worker that was given up may still run

A paused node can resume after its file was restored by another node and after clients have started to write. Its
additions would then undo their removals. Timeouts only make that unlikely. So each file is restored under one producer
ID, with the batch's number as the sequence, by every attempt; the ranges drop whatever the late worker sends. The same
sequences let a repeated restore skip what is done. This did not stop a second restore, and was [replaced](restore-fence.md).

## Checking a restore

Range bounds differ between the clusters, so digests per range cannot be compared. The manifest holds sums instead: known
users, pairs, and each tag's count times a hash of its name. These detect a missing or doubled file, batch or tag. They would not
detect an ID changed into another; the files' SHA-256 covers that up to the point where the write path takes over.

## Speed

One run on a shared 32-core machine with a local disk, 851 million pairs in 17 ranges: nine nodes wrote 1.37 GB, 1.6 bytes
per pair, in 3.1 s, and five nodes verified, restored and checked it in 11.2 s.

## Small tags on dense rows

A backup selected each tag through the evaluator, which pages through ID intervals with a mask for each. On dense rows that cost a tag of a few
members as much as a bitset. Tags of up to 4,000 rows are now read directly. Three nodes on 8 cores, with 2^24 users, 1,600 counts/s and 125,000 updates/s,
took 82 s before and 54 s after, in one run each; the second ran beside tests. The counts ended after 30 s in both.
