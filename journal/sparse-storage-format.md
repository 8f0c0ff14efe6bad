# The sparse storage format

[storage.md](../docs/storage.md) and [segments.md](../docs/segments.md) describe the product. This entry has the design's options with the figures of throwaway prototypes,
and from [What was built](#what-was-built) on, those of the product. "Today" means the store before this change.

## Problem

The [analyst workload](../docs/benchmarking.md#analyst-workload) has a million tags, and analysts need numbers and single-valued attributes. Both change what is stored, so one format covers both.

| Target | Today |
|---|---|
| At most 3 bytes of RSS per pair and replica. A range pays nothing for a tag without members in it | 6.8 to 8.5 [at an eighth of the users](analyst-benchmark.md), of which the heaps are 4.1. A split copies all tags, at 72 bytes each |
| A node of 8 cores applies 5 million pairs/s, 60% of them in one or two ranges | At most 2 million. A range has one writer, which copies what it edits while a count holds the version |
| Stored unions and repeated counts follow the edits | The edit log does not know which edits changed anything |
| A tenth of the tags, with a fifth of the pairs, is replaced in 15 minutes | Every range logs every name, and a switch [takes seconds](bugs/retried-count-awaits-apply-backlog.md) |
| A killed node votes within 20 s; a cluster restarts in 60 s | A start decodes and allocates each tag of each range |
| `put`, `increment` and `assign` cost at most three adds | No values |

## The design in brief

1. A node has one **dictionary** of tag names. Its tag IDs are local, and never reach a file, a log or a message.
2. A range stores **pages** of 64 tag IDs. A tag that it has takes a 16-byte **slot**, and up to 64 members lie in the page. Other tags take no slot.
3. A range **owns** the tags that it has added to. It may omit another one once that has no member there.
4. Updates edit **in place**, in parallel tasks that own whole pages. They record the effective changes, for checkpoints and for counts that follow them.
5. Files, log entries and backups stay self-contained. An upgrade converts nothing.

The sections on applying updates, values, `assign` and staged operations keep the options that were compared at design time. Those parts were built separately, and differ in detail. [values.md](values.md) supersedes the section on values.

## Method

Commit 0c1923a2, on a virtual AMD EPYC with AVX-512 that other work kept at a load average of 130 to 170. The prototypes used at most two cores.
**Sizes are exact. Times are thread CPU time, inflated by contention for the caches and memory; compare them only within a table.** The machine has no instruction counters.
A time is the median of five rounds, with the extremes in brackets. The variants alternate in one JVM.

The page prototype is Java on the real `NativeHeap`, and reads real `UpdateBatch` bytes. It resolves names, sets known users and records effective edits. It lacks the row dictionary,
reference counts and runs, so it is optimistic: [an earlier prototype](resident-copy.md#the-first-attempt) without names, rows or an edit log was five times as fast as its product.
"Today" is the real `RangeStore`. After the updates, all members of all tags were equal in both.

## The data

`analyst-local`, data seed 41, the first 2^k users as one range. The last three columns are shares of the pairs.

| Users | Pairs, millions | Tags with members | Median; p90; p99 members | Tags with 1 to 64 | In those | In longer lists | In bitsets |
|---|---|---|---|---|---|---|---|
| 2^16 | 6.6 | 437,607 | 1; 15; 163 | 426,864 | 30% | 32% | 39% |
| 2^18 | 26 | 781,265 | 2; 28; 359 | 740,699 | 16% | 45% | 39% |
| 2^19 | 53 | 920,245 | 4; 39; 600 | 848,037 | 11% | 51% | 39% |
| 2^20 | 106 | 986,513 | 7; 68; 1,118 | 885,143 | 8% | 53% | 39% |
| 2^21 | 211 | 999,450 | 13; 132; 2,201 | 850,503 | 6% | 55% | 39% |
| 2^22 | 423 | 999,999 | 25; 264; 4,392 | 763,589 | 4% | 57% | 39% |
| 2^24 | 1,689 | 1,000,000 | 99; 1,055; 17,577 | 282,455 | 1% | 60% | 39% |

**On this data almost no tag is empty in a range of useful size.** Omitting empty tags helps small ranges and tags that are local to some IDs. Here, the size of a range matters more.

## Memory

Bytes per pair, computed from those counts with the allocator's headers and rounding. The bound is the sum of log2 C(users, members) over the tags, which ignores their correlation.

| Layout | 2^16 | 2^18 | 2^19 | 2^20 | 2^21 | 2^22 | 2^24 |
|---|---|---|---|---|---|---|---|
| Entropy bound | 1.08 | 1.09 | 1.10 | 1.10 | 1.10 | 1.11 | 1.11 |
| Today | 12.80 | 4.66 | 3.34 | 2.71 | 2.42 | 2.27 | 2.11 |
| Today, without entries for empty tags | 6.67 | 4.06 | 3.23 | 2.70 | 2.42 | 2.27 | 2.11 |
| 16-byte entries, and a block for each tag above two members | 3.45 | 2.77 | 2.55 | 2.37 | 2.23 | 2.14 | 2.07 |
| **Pages with 16-byte slots, and up to 64 rows of 4 bytes inline** | 3.63 | 2.72 | 2.42 | 2.24 | 2.15 | 2.11 | 2.07 |
| The same with up to 16 inline; up to 128 | 3.50; 3.75 | 2.66; 2.82 | 2.41; 2.49 | 2.26; 2.27 | 2.18; 2.15 | 2.13; 2.10 | 2.07; 2.07 |
| The same with bitsets from 1/32 instead of 1/64 | 3.43 | 2.52 | 2.22 | 2.04 | 1.94 | 1.90 | 1.87 |
| Pages with 4-byte slots and rows of 2 or 3 bytes | 2.29 | 2.23 | 2.13 | 2.06 | 2.04 | 2.04 | 2.06 |
| Those with Elias-Fano for all lists | 1.96 | 1.70 | 1.64 | 1.60 | 1.58 | 1.57 | 1.55 |

The real allocator confirmed three cells: 2.39 for today without its 0.04 of heap, and 2.15 and 2.42 for the choice at 2^21 and 2^19.

The tightest pages would save 0.11 at 2^21, but need new kernels, limit a range to 2^24 rows, and have no space for the add time. Elias-Fano would save 0.57, but an edit
encodes a list again and each count decodes it; neither was timed. With 4-byte rows, an inline tag is today's encoding `ROWS`, so the evaluator reads it unchanged.
Against 16-byte entries, packing saves only 0.08, but a range has 165,000 allocations instead of a million to load, move and count references of.

The budget of one `analyst-local` node with 6.25 billion pairs:

| Part | Bytes per pair | Source |
|---|---|---|
| Tags, in ranges of 1.2 to 2.4 million users | 2.20 | The table |
| Gaps and spare capacity | 0.10 | The prototype grew by 0.09 in 6.7 million edits per range, with its new pairs |
| Free space between blocks | 0.14 | The sixteenth at which defragmentation starts |
| **A heap of 2 GiB**, with the names | 0.34 | 8 GiB would take 1.37 |
| The rest of the JVM, and the edit stream | 0.06 | A guess |
| Stored unions, limited to 600 MB | 0.10 | |
| Sum | **2.94** | Indexes for `assign` on all seven attributes would add 0.10 |

The margin is thin. If the measured RSS misses, take bitsets from 1/32 on: that saves 0.20, and [a similar step](storage-format.md#the-array-threshold) once cost 7% of a count.

## Names

| Option | Verdict |
|---|---|
| IDs from one catalog of the cluster | A write of a new tag would need the catalog's range, against I7 |
| IDs per range, assigned by its log | 4 more bytes per tag and range, and a count still translates each operand in each range |
| Hashes of 128 bits | As long as the mean name of 13 bytes, and nothing to pack by |
| Local IDs in files too, with one file of names per node | Saves 3.0 bytes per tag and file, or 0.014 per pair. But damage to that file loses all replicas, and snapshots need a translation |
| **Local IDs in memory; names in files and entries** | Decoding a batch and resolving its names took 44 to 84 ns per pair, 11 to 19% of applying it |

So each replica still resolves the names of its entries. Removing that would gain at most that share, and it runs in parallel.

`TagDictionary` belongs to a node, not to the JVM, so simulated nodes share nothing. New names take the lowest free ID, so the tags of one file or one day share pages.

| Question | Design | Built, and why |
|---|---|---|
| Storage of names | Packed in pages, 46 MB for a million | One `byte[]` each, about 75 MB. It needs no compaction, and existing comparators read it. The difference is 0.005 bytes per pair |
| What keeps an ID valid for a writer | A reference for each lookup | One *pin* for a whole batch. A reference per pair would make all decoding threads write the counts of the hot tags. Removal marks unused names, waits for the older pins, and lets newer ones unmark |
| Sorted orders | A base and a recent part | One array each, and a linear test of up to 2,048 newer names. Merging is a binary search per new name and one copy |
| Selections | Each reader refreshes its own | The dictionary caches them by matcher, so no caller can forget the refresh |
| Names of unsaved drops | A reference from the edit stream | The batch holds the name's bytes, so a drop frees its ID at once |
| `TagKey` | Removed | Kept as a plain name that caches its ID, so plans belong to no node |

## Pages

All numbers are little-endian. A *directory* is a root array on the heap with one *leaf* address per 4,096 IDs. Leaves, pages and blocks are reference-counted `NativeHeap` blocks, and exist only if they
are not empty. A fork retains 245 leaves for a million tags, where it retains 31,250 pages today. The writer copies a shared leaf, page or block before it edits it.

| Structure | Layout |
|---|---|
| Leaf | 64 times: u64 mask of the page's tags, u64 address of the page |
| Page | One slot per bit of the mask, at index `bitCount(mask & (bit - 1))`. Then each inline tag's sorted u32 rows, in units of 16 bytes, so that three adds in four move no other tag |
| Slot, bytes 0 to 7 | The handle. Bits 0 to 3 are the encoding. `INLINE` has its byte offset in bits 8 to 31 and its count in bits 32 to 47. Others have an address and a tile count, as today |
| Bytes 8 to 11 | i32: the range's clock at the last add, in seconds |
| Bytes 12 and 13 | 1 if a query has read the tag; 1 if a cold tag has values |
| Bytes 14 and 15 | The low bits of the number of the checkpoint that saves the tag's last edit |

| Encoding | Used for | Block |
|---|---|---|
| 1 `COLD` | An evicted tag | None. The handle has the position of its last edit in a log of the range's cold tags |
| 2 `INLINE` | Up to 64 members | None. A tag returns to it at a compaction or a replace |
| 3 `BITSET`, 5 `ROWS`, 6 `RUNS` | As today | As today |
| 4 `LIST` | As today | u32 start of each tile and of the end, then u16 values |
| 7 `GAPPED_LIST` | A list, from the first edit that would move over 512 values, so appends keep it packed | u32 starts, ends and limits of the tiles, then u16 values |

A reader gets the addresses of the starts and of the ends. For a `LIST` the second is the first plus 4, so one kernel reads both; it may not assume that tiles are adjacent.
Each tile of a gapped list starts with a gap of `count / 32 + 2`. A full tile moves to the block's free end, with a gap of `count / 4 + 4`. When that end, 1/32 of the block, is used up, the block is rewritten.
[A later layout](edit-cost.md#changes) keeps the tiles in order instead. Appending new users therefore costs amortized constant time. The unsorted tail of nine rows disappears, since the edit stream needs the search that it avoided.

A block of edits for a cold tag was dropped, because a reader that loads the tag would have to free it under other readers. Evicting only tags without unsaved edits was dropped too:
the largest tags always have some. Such an eviction scans the range's log once. Inline tags are never evicted; their mean of 61 bytes is about today's entry.

### Cost of an edit

Nanoseconds per pair. The analyst rows use seed 42 and four copies of the hot range of 2^21 users; the reference rows use eight copies of one with 2^20. Deletions and new users are left out.

| Stream | Pairs per entry | Today | Pages, lists without gaps | **Pages, gapped lists** | The same; an inline tag moves to the page's end |
|---|---|---|---|---|---|
| Analyst | 2,232 | 525 (509-535) | 620 (553-644) | 412 (394-441) | 417 (397-444) |
| Analyst | 60 | 705 (686-783) | 930 (802-1,073) | 431 (419-450) | 417 (394-452) |
| Analyst, a new day | 2,258 | 453 (386-471) | 545 (489-679) | 367 (365-377) | 384 (358-400) |
| Reference | 2,984 | 577 (540-622) | 626 (598-655) | 397 (354-437) | 412 (396-446) |
| Reference | 74 | 598 (518-643) | 636 (551-678) | 463 (445-501) | 471 (412-508) |
| Only adds to random inline tags | 2,000 | 668 (655-725) | 1,512 (1,365-1,624) | **1,576** (1,416-1,631) | 1,237 (1,128-1,342) |

An earlier run with seed 41 and less prefetching had 447, 484, 359 and 375 in the first row. The last row is the price of packing: **2.4 times today's cost.** Moving the tag instead of shifting the page
wins only there, and took 0.04 more bytes per pair, or 0.08 with free space. Opening and reading a random inline tag took 531 ns (526-562), against 820 (816-862) today.

## Existence and idle time

| Option | Verdict |
|---|---|
| A catalog in the first range | Creating a tag needs two ranges, and a count of an interval would need the first |
| A tag exists where it has members | It would vanish with its last member, and with it the time that retention needs |
| Every range keeps every tag that it or its parent had | Today's cost |
| An existence flag in each slot, which a split does not copy | The design. It needs a flag in the files, a mark in the image while a right half reads its parent's files, and a generation in each directory |
| **A range owns the tags whose add time is at least its birth time** | The same meaning, in one number of the right half's metadata. A split sets it above every inherited time, and later adds get at least that time |

Replicas renumber at different moments, so they differ in the tags that they neither own nor have members of. The first plan was to let that be, since the left half answers for such a tag.
But the expiry of tag records and the check for an empty restore target both ask whether a range has a tag, and both change replicated state. They, the digest and the drop of idle tags now ask for ownership.
A split entry of an earlier release sets no birth time, so it keeps its meaning, and nothing needs an upgrade step.

What remains: a save or replace gives every range a slot for its target, and a range keeps the slot of an owned tag that has lost all members. Each is 16 bytes, until a drop.
Each nested split within one second makes add times in its right half up to a second too late, so retention errs toward keeping a tag.

## Applying updates

Copying is what limits updates beside counts. With the previous version retained for each entry, today's store took 3,781 ns per pair (3,318-10,306) instead of 525, and 5,441 instead of 577 on the reference stream.
Under the analyst load, a large range is almost always being counted.

| Option | Verdict |
|---|---|
| A delta beside immutable tags | [It doubled the time of a count](delta.md#what-is-left) |
| Copying single tiles | A pointer per tile in every scan, and still 8 KiB per edit of a bitset |
| Parallel slices of rows | The hot users are adjacent, and each slice repeats the slots |
| **Passes and edits take turns; edit tasks by page** | Letting updates [wait 40 ms for a pass](compact-profile.md#choosing-evaluators) raised their mean latency by 6 ms, and lowered no count rate |

A *run* applies all committed entries that wait, up to 262,144 pairs. It never runs on the event loop, which keeps only a published `RangeSummary` of sizes and gets a callback.

| Phase | Threads | Work |
|---|---|---|
| Decode | One task per entry, beside counts | Names to tag IDs, and existing users to rows. It changes nothing in the range |
| Order | One | Producers and stream offsets, new and retired rows, suppression, known users, `assign`, and copies for staged layers. It looks up again a user whose row was missing or has been retired. It sorts the edits stably by layer and tag, and makes their leaves writable |
| Edit | One *edit task* per 2,048 edits, at most half of the cores | Tasks take whole pages from a shared queue. The last to finish publishes the version and the edit batch |

An entry without an update batch ends the run and applies alone. Each page has one writer, and each tag gets its edits in log order, so the result does not depend on the tasks. The simulator runs them in seeded order.
A task takes blocks from its own cache of free blocks, so that it does not wait for the allocator's lock.

**The apply lock** is a phase-fair reader-writer lock, whose waiters hold no thread. Once a run is decoded, no new pass starts on that range. The run starts when the running passes end, and the waiting passes start together when it ends, before the next run.
After 20 ms the run forks and copies, as it does today after 2 ms. That short wait keeps followers from evaluating versions that rule F refuses; now a waiting pass gets the new version.
Exports, breakdowns, checkpoints and evaluations estimated above 20 ms hold a fork of their tags, and never the apply lock. A single entry above the run's limit also applies on a fork.

With pages dealt to four tasks by number, and the tasks timed one after another, in nanoseconds per pair:

| Stream | Decode and order | All tasks | Slowest task | One range: one thread; four tasks, million pairs/s |
|---|---|---|---|---|
| Analyst | 94 | 323 | 103 | 2.4; 5.1 |
| Analyst, a new day, whose tags share seven pages | 83 | 294 | 105 | 2.7; 5.3 |
| Reference | 104 | 310 | 92 | 2.4; 5.1 |

The last column is computed. The target needs 3 million in the hot range, so one thread is not enough, and about 2.1 cores in all.

### The edit stream

Each run appends one immutable native *batch*, with one block of *groups* per task. It replaces `EditLog`, and is local to the replica.

| Part | Layout |
|---|---|
| Group | u32 tag ID, u16 layer (0 is live), u8 kind, u8 existence flag, u32 edit count, i32 add time; then its edits, in log order |
| `MEMBERS` | u32: twice the row, plus 1 for a remove. Only effective edits. It has none if only the time or the flag changed |
| `VALUES` | u32 row, i64 old value, i64 new value, in millionths. `Long.MIN_VALUE` means no member |
| `UNCHECKED` | Like `MEMBERS`, for a cold tag, so an edit may have changed nothing |
| `REPLACED`, `DROPPED` | No edits. A switch emits them, and so does a run with over 64 edits that change over half of a tag |

That is 7 to 13 bytes per pair. Batches stay until a checkpoint has saved them, and then for 15 s within 256 MiB per node, which covers an audience that is repeated every 10 s.
A deleted user appears as a remove from the known users. A split, a renumbering or a snapshot starts a new *row epoch*, after which `readEdits` returns null for earlier positions.

A consumer holds a position and refreshes its selection first. A union sets the row for an add, and tests that row in its other tags for a remove. A count evaluates the changed rows in the new version, and again with the
edits undone. `UNCHECKED`, `REPLACED` or `DROPPED` on one of its tags, or null, makes it evaluate in full. Consumers pull, so a stored result that nobody asks for costs an update nothing.

## Values

One tag of 2^25 users with values below 100. Slices are plain bitsets. *Member order* is a bitset with one byte per member, in groups of 1,024 rows with gaps.
It compares 64 values at once, and spreads the result over the members with `Long.expand`. All results were equal.

| Density | Bit slices: 100%; 20%; 2% | **Member order**: 100%; 20%; 2% | DuckDB 2.0.0, one thread: 100% |
|---|---|---|---|
| Bytes per value | 0.88; 4.4; 44 | 1.01; 1.11; 1.53 | |
| Comparison, ms | 2.4; 2.4; 2.4 | 2.2; 1.0; 0.9 | 55 |
| Sum over half of the users, ms | 1.9; 1.8; 1.8 | 3.0; 1.3; 1.3 | 240 |
| The same two with AVX2, at 20% | 2.6 and 2.9 | 1.4 and 4.2 | |

| 30 tags of 20%, values 1 to 7 | Bit slices | **Member order** | DuckDB |
|---|---|---|---|
| `SUM(...) >= 6`, ms | 107 | 63 in saturating bytes; 196 in 32 bits; 519 scalar, the only one tried with AVX2 | 1,590 for an eighth of the users |
| A put, ns; setting one bit took 50 | 176 with 3 slices, 556 with 17 | 451, or 293 with prefetching | |

An earlier run differed by up to a factor of 1.9, and had slices ahead in the comparison at 100%. DuckDB ran plain queries on tables in memory, in its own process.
Neither layout wins on time. Member order wins on memory below full density, and is one mechanism for every encoding, where sparse slices would make a put up to 60 list edits.

If the handle has its value bit, it points to a value block. A tag whose values are all 1 has none. A tag with values is never `INLINE` or `RUNS`.

| Offset | Content |
|---|---|
| 0 | u64 handle of the members |
| 8 | u8 width: 1, 2, 4 or 8 bytes. u8 scale: 0 to 6 decimal places. 6 bytes of zeros |
| 16 | i64 lower and upper bound of the values, in millionths. Edits only widen them |
| 32 | For a bitset, per 1,024 rows: u32 start, u16 count, u16 capacity. Groups move like the tiles of a gapped list |
| Then | Signed values. For a list, a value has the index of its member, gaps included |

A value that does not fit rewrites the block, at most nine times until a compaction narrows it again. Millionths below 10^18 fit an i64. A comparison rounds its constant to the tag's scale, and the bounds may decide it without a scan.
`SUM` takes the narrowest accumulator that the bounds allow, up to 128 bits. A put or an increment loads a cold tag. An increment that overflows changes nothing, and the reply lists its pair.
The range keeps the count and the first 100 of those pairs with the producer's sequence or the stream's offset, for a retry.

## `assign`, and the lookup of one user

| Nanoseconds per user, in a range of 2^21 | An add | `assign` by testing each tag | **With an index** | Building the index, ms |
|---|---|---|---|---|
| 50 countries | 218 | 25,753 for the tests alone | 414 | 15 to 85 |
| 30,000 postal codes | 906 | 6.4 million | 1,408 | 25 to 169 |

An `AssignIndex` belongs to one prefix and layer of a replica. It holds a code for each row, of 1, 2 or 4 bytes as the number of tags requires: 0 for no tag, the highest code for several, and otherwise one tag.
A hash table lists the tags of rows with several, since a plain add may create those. The order phase turns an `assign` into removes and one add, and also enters each other edit under an indexed prefix.

The index is derived: no file has it, and no reader sees it. The first `assign` builds it in the decode phase. It counts as resident memory, and is discarded after an hour without use, under memory
pressure, in a new row epoch, and by a switch that overlaps its prefix. So the cost does not depend on the number of tags, apart from that first build.

**The lookup of one user** tests every slot of the user's range. That took 73 ms (63-75) for a million tags, without prefetching. It runs in slices as bulk work, and reads cold tags without keeping them.
An index from user to tags would store each pair twice, which the memory target rules out.

## Staged operations

Layers, redo lists and selections were not built. [tag-intervals.md](tag-intervals.md) and [replace-prefix.md](replace-prefix.md) say why, and what was.

Today a staged copy is a second name, a replace keeps a mask per tag, and each range records each name. Masks cannot express an increment or an `assign` that arrives before the input does.

- A **layer** is a second directory with the same tag IDs. A query that must read a staged version looks targets up in the layer. A switch moves handles, and copies only inline rows.
- A **scope** is at most 64 intervals of names. A name and a prefix are both intervals. Locks, records and the digests of queries use only the scope.
  A longer list is covered by intervals, cut where neighbors share the shortest prefix, and its targets are *selected* per range.
- A **redo list** holds, in IDs, the updates in the scope and the deletions between `Open` and `Seal`. It replaces the masks. Checkpoints save it, so the heap does not limit it.

| Step | In each range |
|---|---|
| `Open(id, operation)` | Creates the layer. A save evaluates into it. A save, and a drop without a selection, is sealed at once, so they take no more rounds than today |
| `SelectTargets(id, names)` | Sets the targets' bits in masks beside the layer's pages. The coordinator first asks each node once, under the read rules and outside the log, which names each of its ranges has. A range gets only those |
| `AddMembers(id, batch)` | Applies input to the layer |
| `Seal(id)` | Removes the deleted and unsuppressed users from the layer and from its new users, then replays each user's updates on targets after that user's last deletion. From now on updates go to both copies. It replies with the sizes and the number of active targets |
| `Resolve` | As today, after the first range's `Decide`, which needs every `Seal` |

The result is the input followed by every update since `Open`, which is today's order. A range that gains a tag after it was asked keeps it, since that add follows the drop.
An increment may overflow in one copy only; its reply describes the live one. A step reserves what it needs: a bit per row for a save, the size of a batch, and otherwise nothing.

A covering scope has a price. Another operation inside it waits, a count inside it may take a second round, and an export by parts plans again.

**`--replace-prefix`** reads its input once for the names and their sizes, and cuts the prefix into intervals of at most 256 MiB per node, or one tag. It then sorts the pairs into one temporary file per interval,
and runs one replace for each. That adds 0.04 bytes per pair, where staging a fifth of the pairs at once would add 0.43. The check for shrinkage covers the whole prefix, before the first replace.
A state file holds the inputs' checksums and the committed intervals, which are the progress, and from which a new start continues. On `analyst-local` that is about 11 operations, at 1.4 million pairs/s per node.

## Invariants

| | Invariant |
|---|---|
| S1 | Members, values, add times and ownership depend only on the log. No digest covers tag IDs, rows or encodings |
| S2 | No tag ID leaves its process. A name keeps its ID while a page or a pin refers to it |
| S3 | Some range owns each existing tag. A recovery that loses that range may break this, and the tag then exists while it has members |
| S4 | A retained version never changes, except that a cold tag may be loaded |
| S5 | Each page has one writer at a time, and each tag gets its edits in log order |

## What was built

Other work kept the machine's load average between 15 and 100, so times are rough, and sizes are exact. Where no range of values is given, there was one run.

### One range

`StorageBenchmark`, 2^21 analyst users, 211 million pairs. The old and the new store ran at the same time. Both applied batches one by one, before runs existed.

| | Before | Pages |
|---|---|---|
| Bytes per pair after the import; after a start | 2.43; 2.40 | 2.23; 2.19 |
| Import, s of CPU | 17.0 | 12.3 |
| Base file; delta file of 2 million updates, s | 2.9 to 3.6; 0.5 to 0.6 | 2.3 to 2.4; 0.35 to 0.5 |
| Start, s | 3.7 to 6.4 | 3.0 to 4.4 |
| An update without gaps and without prefetching, ns | 820 to 1,020 | 1,100 to 1,340 |
| Unsaved edits after the import, MB | 8 | 193 |

The last row is a cost: the old log skipped all edits of a tag that would be saved whole, and the new one records every effective edit of an update with up to 32 rows.
An import therefore has more checkpoints. At 2^20 users, the import took 2.41 bytes per pair. Two million updates of such a range added 0.09, mostly gaps.

### Ten times the tags, and the ranges

One node; each tag has one member. The tags were imported into one range, which was then split, and the node was restarted after its compactions.

| Tags, ranges | Resident MB after the compactions; after the restart | Names, MB | Load, s |
|---|---|---|---|
| 60,000, 12 | 4.9; 3.1 | 5.1 | 1.5 |
| 600,000, 12 | 49; 30 | 52 | 2.2 |
| 600,000, 119 | 67; 51 | 52 | 3.1 |

The old store had taken 4.5 GB and 104 s for 600,000 tags in 119 ranges. The last row exceeds the second because a range's tags lie 119 IDs apart, so each has a page of its own.

### A whole node

The default heap became a sixteenth of the memory, and at least 2 GiB. On the full `analyst-local`, three nodes with such heaps and 36 ranges on an idle machine of 32 cores had
**2.81 to 2.96 bytes of RSS per pair and replica** in three runs, of which the tags were 2.36 to 2.53. No answer was wrong. The load ran at 18.4 million pairs/s, and a restart to readiness took about 45 s.
With ranges of 2^20 users, one node's tags took 2.42 to 2.55 with their free space, and once 2.93 a minute after a load. That size would miss the target.

### Files

The design's layout, with resident encodings and separate records, was not built. Version 4 is version 2 with values and an optional field for runs, so files stay at 1.8 bytes per pair and need no conversion.
The profile of a start was flat except for the allocator. One node with 15 ranges of 2^20 users, on 8 quiet cores:

| Change | Load, s |
|---|---|
| Pages that grow by 1/32, about 70 allocations each | 15.4, with a profiler |
| Pages that first double; regions in a sorted array instead of a tree; overlapping name lookups | 11.5 to 11.9; 12.6 with a profiler |
| Tags in groups of 1,024, and one allocation per page and group | 8.7 to 9.2; 9.5 with a profiler |

A node voted only after its load. At that rate, the 11 GB of files of an `analyst-local` node take up to 35 s, against a target of 20 s. It now [votes while it loads](deferred-load.md).

A delta file is written from the edit log. Its writer takes the add times and the tags that it saves whole, and then releases the version, so updates copy little meanwhile.
Base files and digests still hold a whole version. A digest of 2^20 users took 2.5 s, and each node computed three a minute, so comparisons now pause in proportion to the range's size.

Ranges still split by the size of their files. Resident bytes are 1.25 times that on this data, and a slot of an empty tag is about three times its record, so a second measure would change little.

### Not measured

- The gain of gapped lists and of the search around the estimated index, each by itself in the product. The one comparison was within its noise.
- Reference counts on pages with the old evaluator, since the evaluator changed at the same time.
- A cold disk, and hashed or string IDs.

## Wrong guesses

- That a fast start needs a new file layout. The prototype loaded a range in 0.4 s, against 1.5 s. But on eight threads the allocator's lock mattered more than decoding.
- That the heap's default would suffice for the memory target. The range size matters as much, and an import rounds it down to a power of two.
- That empty tags cause the memory on this data. At today's range size they are 0.11 of 3.34 bytes per pair. The heap is the largest avoidable part.
- That pages would make edits much faster. They gain 19 to 39%, all of it from the gaps; without those they lose. Not copying is worth a factor of 7 to 9.
- That values should be bit slices. At a density of 2% they take 29 times the memory.

## Other systems

| Source | What it does | Here |
|---|---|---|
| Lucene, `Lucene104PostingsFormat.java` | A term with one document keeps it in the term dictionary. Longer lists are bit-packed in blocks of 256 | Inline rows. No bit packing, since lists change in place |
| PostgreSQL 12, "GIN Indexes: Implementation", read in an excerpt | A small posting list lies in the index tuple, and a large one in its own tree. New entries can wait in a pending list | The same division. No pending list, since counts would pay for it |
| FeatureBase, `rbf/README.md` | Arrays and runs share leaf pages of 8 KB; a bitmap has its own page | Pages, but found by ID instead of through a tree |
| Pilosa, `rowsVector.Get` | A field with one value per column finds the old value by filtering the fragment's rows | The index for `assign` avoids that scan |
| Prometheus, `tsdb/docs/format/index.md` | Each index file has its own sorted table of strings | Self-contained files |
