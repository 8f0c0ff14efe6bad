# The backup of a cluster above its tag limit failed to restore

An independent tester (a model), area `memory-fixes`, found it.

## How it showed

Three nodes of 256 MiB imported a value per user until they answered 413. Their names then took up to 117% of the limit. A restore into an equal cluster stopped halfway
with `too many tags` in two of three runs.

## Cause

Leaders admit names independently and can exceed the limit. Snapshots allowed for that, but the batches of a restore had the limit for clients.

## Fix

A restore has the bound of a snapshot: half of the heap for names and references together. Members report that space separately, since the space for clients stops at 0.
The overshoot itself remains a known issue.

## Cost

A restore from a cluster with larger heaps can leave nodes above the limit. They refuse new tags until some are dropped.

## Test

`TagLimitTest.restoreLoadsTagsUpToAQuarterOfTheHeap` fails without the fix. [A later fix](restore-exhausts-heap-with-names.md) lowered the bound to a quarter of the heap.
