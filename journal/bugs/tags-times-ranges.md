# Tags below the limit, times many ranges, kept a node from starting

The limit on references is gone: [sparse-storage-format.md](../sparse-storage-format.md) supersedes this fix.

An independent tester (a model), area `memory-fixes`, found it in the new limit on tag names.

## How it showed

A node of 256 MiB accepted 200,000 tags and 359 splits. After a restart it ended with `OutOfMemoryError`.

## Cause

The budget counted each name once. Each range also has a sorted array of its keys, and the page arrays of its directory. The halves of a split share the sorted array,
so the running node fitted, but a start builds one for each range.

## Fix

`TagBudget` charges 5 bytes per tag and range, shared or not, against a further sixth of the heap. Members report what is free. A leader refuses a split whose copy does not fit,
and a write of tags that its range lacks, even if another range has their names. A new replica waits while names and references take half of the heap.

Sharing equal arrays at a start would have passed the tester's case, but one new tag makes each range copy its array again. One limit for names and references
would stop all splits of a cluster that an accidental import has filled with names.

## Cost and what remains

A node of 512 MiB holds about 280 ranges with 64,000 tags. Beyond that, ranges grow instead of splitting. `LimitReport` has two more fields; no release has that message.
References are not reserved between the proposal and the next tick, so concurrent splits and writes can exceed the limit by what they add in that time.
A directory that is already too full needs a larger heap.

## Test

`TagLimitTest.refusesSplitsAndFurtherTagsOfARangeAtTheReferenceLimitOfAFollower` and `chargesTheReferencesOfEachRangeAlthoughTheyAreShared`. A first version filled
the real limit: it got 60 ranges of 60,000 tags without the fix and 55 with it, but took 30 s.
