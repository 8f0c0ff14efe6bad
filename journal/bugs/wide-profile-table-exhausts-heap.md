# A wide profile table of 6 MB ended all nodes

**Found by** an independent tester (a model), area `files`.

## How it showed

`orthant import` of a table with hashed IDs and 300 or 1,000 sparse value columns ended the entry node with `OutOfMemoryError`, and the command's retries ended the others.

## Cause

A block was bounded by its input, 1 MB. An empty cell is one byte there, and a removal with the whole string ID in a batch. So one block became 55 to 140 MB of batches, and a reader holds four blocks.

## Fix

`RowCollector` estimates its batch with the IDs, and a batch ends at 2 MiB. Once a block's batches reach 4 MiB, `TableBlockParser` stops at the next row with the outcome `FULL`.
`TableImportReader` passes the batches on, and parses the rest of the block in the same way. This covers upserts, lists, templates, replaces and the command's own check, which all use that reader.
The cut still depends only on the input, and batches of integer IDs are cut as before.

Encoding such rows by user would also shrink the log, but only additions have that encoding, and another one would need a feature version.

## Cost

The rest of a full block is parsed on the import's own thread. Such a table is limited by the replicas, which get over four times its bytes.

## What remains

An import still holds back the batches of its first 64 MiB in a temporary file of up to 1 GiB, so a larger table of this kind gets 413.

## Test

`WideTableTest`. `theBatchesOfOneBlockTakeAFewMebibytes` failed before the fix.
