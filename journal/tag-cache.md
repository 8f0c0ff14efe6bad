# The tag cache

## Problem

With 90 seconds of the update stream pending, a count took two to three times as long as on compacted files (delta.md). Each
query looks up every chunk of every tag in three layers, and copies and patches every edited bitset. The previous query of that
tag did the same work on nearly the same edits.

## Method

The reference data with 2^23 users in ranges of 2^20, times scaled to 2^26 users; thread CPU time on one thread. First 20,000
queries fill the cache. Then 2,400 new ones are timed, so the figures include misses, copies and evictions. Updates and checkpoints
run between the queries, one request per three counts: the ratio of a replica that serves a third of the reads. The variants
alternate every 100 queries in one JVM. The load average was about 50 on 32 virtual cores, so compare only within a row.

## Decision

A node keeps merged copies of frequently read tags in native memory (docs/storage.md). A copy is an operand, not a result.

A tag in a range is updated about as often as it is read, since both follow the same Zipf distribution. So a copy that each update
invalidates would mostly be rebuilt, and the next reader instead applies the new edits in place. That needs a lock, which nobody
waits for: the layers can always answer. A checkpoint applies its delta to all copies, so that they outlive it.

| Milliseconds per count of the reference mix | Cache | Layers | No pending updates |
|---|---|---|---|
| A `ConcurrentHashMap` per range, 48 MiB per range | 8.43 | 11.75 | 5.28 |
| One set-associative index with prefetching; prefetch an array before editing it | 7.47 | 11.29 | 5.21 |
| The same with 96 MiB per range, of which it used 77 | 7.17 | 12.12 | 5.51 |

Memory is a ring of slabs, so there is no fragmentation, and the copies of a closed range need no clean-up. The spare capacity of
an eighth in each array comes from estimated costs, not from a sweep.

## Tuning

These runs took 16 ranges of the 2^26 users, so that the page tables exceed the CPU caches; 10,000 queries first, then 700 timed.
Each column is one run, at a load average of about 90. The cache has 80 MiB per range unless stated.

| Milliseconds per count | 40 s of updates first | 90 s |
|---|---|---|
| Layers | 7.76 | 9.95 |
| Admission at the eighth read | 6.70 | |
| The same on huge pages, as are all rows below | 6.05 | |
| Bitsets from 640 members instead of 1,280; 46% more bytes copied | 5.80 | |
| Admission at the third read | 5.73 | |
| **At the fourth** | | 6.97 |
| At the second | | 7.42 |
| 10 MiB per range, at the eighth | | 8.10 |
| 10 MiB per range, at the fourth; twice the bytes copied | | 8.17 |
| No pending updates | 4.99 | 5.42 |

I first dismissed huge pages, after a run on the smaller data set with `glibc.malloc.hugetlb=1` showed no gain. The lower bitset
threshold was not kept, because those copies no longer fit the default capacity.

Applying an update costs the same as before: 366 against 365 ns per pair, interleaved in one JVM.

## Against the peers

`benchmarks/peers` on all 2^26 users; elapsed milliseconds per count of the reference mix, median of three rounds. Each row is a
process of its own at a load average of 60 to 90, and RoaringBitmap alone varies by two thirds between them.

| State | Orthant | RoaringBitmap | CRoaring |
|---|---|---|---|
| Updates running, `--cache-mib 0` | 11.2 | 10.5 | not run |
| Updates running | 8.48 (rounds from 7.15 to 10.8) | 13.1 | 12.4 |
| `--update-seconds 0` | 5.73 | 17.5 | 11.2 |

So the targets of 3 and 5 times RoaringBitmap are still missed while updates run. The benchmark's pending state is near a node's:
6.7 MB of heap per range, where a 3.5 GiB heap allows 10 MB for the delta and log of each of 22 replicas, and delta files of 4% of
the base files, where compaction starts at 12.5%. It replays updates that are already applied, so it omits moving an array's values.

## No gain

Uniting four bitsets while loading them, instead of loading them and then reading them again in the fused pass, went from 4.93 to 4.77 ms
without pending updates, and 5.20 to 4.98 with AVX2. That is too little for another path through the evaluator.

## What is left

In a profile of the second variant, loading bitsets took 2.5 of 8.2 ms, setting bits 1.1, the fused pass 0.8 and updating the copies
0.65. Only the last is due to updates. Rare tags are not cached and still cost three lookups per range. Deleting a user evicts every
copy in its range, so a steady stream of deletions gets no gain.

## The 3.1x was noise

Two more runs with `--update-seconds 0` and new seeds (41 and 42, commit b632353, load average 27 to 74) gave 5.54 against
RoaringBitmap's 10.6 ms, and 5.49 against 12.1 ms. So even without pending updates the evaluator is about twice as fast as
RoaringBitmap, not three times. It reads the operands of Zipf queries at a third of the bandwidth.

## Eviction

A node's cache is full after about a minute of the reference load. The ring then evicted its oldest slabs, which hold the most frequent
tags, and their new copies evicted the next ones. Now a slab gets a second chance if half of its bytes were read since the last visit.

The method is that of the [evaluator's fourth round](evaluator.md#fourth-round-no-gain), after 81,000 queries:

| Policy | Cache per range, MiB | Batches | Single queries |
|---|---|---|---|
| FIFO | 90 | 1 | 1 |
| **CLOCK** | 90 | 0.90 | 0.78 |
| No eviction | 148 | 0.91 | 0.92 |

The last row should be the fastest, so the gain for single queries is probably nearer 10%.

On a restarted cluster, the cache then served 94 to 98% of the reads of the 320 densest tags, 36 to 63% up to rank 3,000, and 1% of the rest.
I suspected the bitsets of ranges that a node evaluates only when it is hedged. With such ranges added to the experiment, neither eviction by
benefit per byte with admission by size (0.99) nor an unlimited cache (1.00) was faster. Admitting small tags at the fourth read to a full
cache cost 27%.

## Ranges that a node rarely evaluates

With [shared passes](shared-passes.md), an uncached array costs more relative to a cached one, and the cluster showed what the experiment above had
not. Followers make about 5% of the evaluations. That admits their bitsets, 41 MB for each of 15 ranges. They are seldom read again, so their slabs
are evicted, with the arrays of the leaders' ranges that lie in between.

`RangeActivity` now estimates each range's share of the evaluations. In a cache that is half full, a miss counts with the square of twice that share
as its probability. The cache needs no notion of leaders, and adapts within seconds when a follower takes over.

`local` near saturation, 80 s after a restart, with the two capacities on alternating nodes. The policies ran one after the other, at 1,700 and 1,500
counts/s. The last column is the share of evaluation time in merging layers, and in passes that could not be deferred.

| Policy | Capacity, GB | Misses of ranks 321 to 3,000, two nodes | Layers, four or five nodes |
|---|---|---|---|
| All ranges alike | 1.07 | 40%, 42% | 25 to 30% |
| All ranges alike | 2.6 | 5%, 4% | 5 to 7% |
| By activity | 1.07 | 17%, 17% | 18 to 27% |
| **By activity** | **2.1** | 13%, 16% | 8 to 11% |

The capacity matters more than the policy, so its default is now the heap's size instead of half. The policy remains for machines whose memory
limits the capacity. The old policy was not run at 2.1 GB.

## Wide ranges

A range of `many-users` has about 430 chunks, and no tag of more than 256 was cached. Over half of the evaluation time went to merging layers.
The limit is now 1,000 chunks, in slabs of 8 MiB. Merging fell to under a quarter; a count then took 240 ms of CPU.
