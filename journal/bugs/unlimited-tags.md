# Nothing limited the number of tags

Found by three independent testers (models), areas `limits`, `durability` and `imports`, on real processes.

## How it showed

An import with a unique column in `--tag-columns` got 200 until about a million tags filled a heap of 256 MiB. All replicas ended, and again at
each start, so no drop could be sent.

## Cause

Each name takes about 170 bytes of heap besides its characters, in `TagKey`'s table. No budget counted that, and no checkpoint releases it.

## Fix

`TagBudget` gives names a sixth of the heap. The leader refuses a write whose new names do not fit on itself or on a live member, which
[report their free space](low-disk-follower.md). The check cannot be part of applying an entry, since heaps differ.

- **Usage.** While the sum over all ranges is below half of the limit, that sum. Above it, a worker counts the distinct names whenever the ranges' sets
  have changed, and a counter in `TagKey` covers the names since then.
- **A write's names.** Far from the limit it reserves a bound that follows from its size, so the update stream pays no lookups. Otherwise its names are looked up.
  If only other writes' reservations are in the way, it waits instead of failing.
- **Drops.** A range holds dropped names until its next checkpoint, so one is requested. At the limit, the space was free again within 3 s.
  A drop by prefix collected every name on its coordinator, only to count them; it now counts each page.

The size of `TagKey`'s table was the first idea, and is wrong: its keys are weak, so after a drop the refusals would last until a collection of the old generation.

## Old directories

One that is already too full cannot open with its heap, since names have no other form in memory. The way out is in docs/storage.md. Commit 69a9d54 was
filled with 1.14 million tags until a node of 256 MiB ended. This version started with 1 GiB, dropped them by prefix in 31 s, and then started with 256 MiB.

## Cost and what remains

A heap of 256 MiB takes about 230,000 names of 25 bytes, where it survived about 800,000 with no space for anything else.
Leaders decide independently, so several can fill the same free space within the 0.1 s or so that a report takes. With three leaders that is at most half of the heap; a node that follows many
leaders has no such bound. For the bytes that each range takes per tag, see tags-times-ranges.md.

During a rolling upgrade, an old node does not understand the refusal, and its client gets 504 instead of 413.

## Tests

`TagLimitTest`; both cases fail without the fix.
