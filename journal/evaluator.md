# The evaluator

## Problem and roofline

A Zipf count on 2^26 users has 54 MB of operands, of which about seven bitsets per chunk. One core of this machine reads
30 to 35 GB/s at best, or 240 ns per bitset, so the floor is about 1.7 ms. The method is in storage-format.md.

## Reading bitsets

Nanoseconds per 8 KiB from a mapped file, for 24 tags read chunk by chunk; medians of two runs:

| Loop | ns |
|---|---|
| One long sequential read, for reference | 241 to 284 |
| All operands in one loop, 256 bytes of each in turn, with the expression's logic | 523 to 631 |
| Four operands per loop, address mask inside the loop | 449 to 503 |
| Four operands per loop, mask hoisted: one instruction per cache line | 275 to 312 |
| Eight operands likewise | 269 to 299 |
| Such a loop only to load, then the first loop from the cache | 358 to 396 |
| The same, loading only every second line | 621 to 786 |

My first guess was that the number of streams decides, and the first design (41eaa74) was the one fused loop. What decides is the
number of instructions per cache line. Java has no prefetch instruction, so the lines in flight are probably limited by the reorder
buffer. Even the `and` that removes a bounds check costs a third of the bandwidth.

## Setting bits

Nanoseconds per value for arrays of 200: `MemorySegment` 1.1, with the address masked so that the bounds check folds 0.7, a heap
`int[]` 0.6, `sun.misc.Unsafe` 0.45. Bytes instead of 32-bit words: 1.3. `Unsafe` is deprecated for removal and heap arrays are not
aligned, so the masked form stays.

## Each change

Milliseconds per count with a pending delta, unless marked. Each row is one interleaved run.

| Change | Zipf | Uniform | Densest |
|---|---|---|---|
| A separate load loop (191625d) | 12.6 → 10.4 | 2.41 → 2.40 | 17.5 → 13.1 |
| Copy bitsets out of memory and patch the copies, instead of masks of removed bits; concatenate short lists (8e5d8e0) | 10.4 → 10.0 | 2.40 → 2.17 | 13.1 → 12.4 |
| Load loop again, and patch in the L1 cache (f196e59) | 10.8 → 9.9 | 2.17 → 2.16 | 14.4 → 13.0 |
| The same, without a delta | 6.3 → 4.8 | 1.19 → 1.16 | 8.6 → 6.2 |
| Prefetch lists and edits, 16 chunks at once | 13.9 → 11.3 | 2.29 → 2.18 | 17.8 → 14.9 |
| Overlap the tag lookups of a range | 14.2 → 13.4 | 3.47 → 2.72 | 18.4 → 18.3 |
| Probe up to 96 candidates instead of always using bitsets | 12.5 → 12.4 | 3.31 → 2.70 | 15.9 → 16.2 |

The masks were removed in 8e5d8e0 and the copy loop in f196e59: copying cost about 510 ns per bitset, against 270 for loading.

No gain beyond the noise: 400 candidates instead of 96; prefetching up to 12 KiB of lists instead of 40; transparent huge pages for
the heap. Loops that the JIT cannot unroll gained 2 to 4%, too little for the obscure code.

Shared passes, on 24 threads without a delta, before f196e59: 1,868 counts/s with one query per pass, 2,199 with 4, 2,352 with 16 and
2,500 with 64. The evaluator is bound by instructions and latency more than by bandwidth, so sharing gains less than I expected.

## Against the targets

The targets of 5 times RoaringBitmap and 4 times CRoaring are missed by far; docs/performance.md has the table. They came from a
read-only prototype on 2,000 tags, where RoaringBitmap took 22 ms. Here it takes 11 to 15 ms: fewer of the drawn tags fall in its slow
band of 1,000 to 4,000 values, and the benchmark orders each union largest first. Five times that would be within a factor of two of
the memory roofline. Half of our time goes to the pending delta (delta.md), which the peers do not have. Three sparse tags are our worst
case, since finding a tag in three layers of each range costs more than intersecting it.

## Keeping vectors out of the heap

The JIT allocates a vector that crosses a call which it did not inline, and inlining depends on the profile. So no method of the
project takes or returns a vector, and all accesses use one constant segment, whose checks fold whatever else the process has mapped.
A node runs `Evaluator.warmUp()` at start. A count allocates 81 KB over 65 ranges, for parsing and binding; nothing per chunk.

## Wide patterns

A pattern first opened a cursor per matching tag. A review saved `ANY(t*)` forty times over 60,000 tags, which exhausted a 512 MiB
heap, and did so again at every replay of the log. An evaluation now opens at most 8,192 cursors for patterns, and a wider one walks
its tags with a single cursor (f196e59).
