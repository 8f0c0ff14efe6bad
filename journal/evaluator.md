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

## Second round: stores, scattering and inlining

The evaluator then ran at twice RoaringBitmap's speed. A profile without pending updates put 31% in loading bitsets, 16% in the fused
pass, which reads each of them again from the L2 cache, and 31% in clearing, copying and scattering, which the profiler could not tell apart.

Nanoseconds per chunk of eight bitsets from memory in three clauses, each with 480 values to scatter; best of nine rounds on a busy machine:

| Loop | ns |
|---|---|
| Only loading; only scattering; the fused pass from the L2 cache | 1,748; 580; 655 |
| Load, then the fused pass (the design until then) | 3,314 |
| The fused pass straight from memory | 4,042 |
| Load and fuse in blocks of 2 KiB, to stay in the L1 cache | 3,676 |
| **Unite each clause from memory into its bitset, scatter into that, then combine** | 3,123 |
| One loop written for exactly this expression | 2,782 |

Stores decide how fast such a loop reads. Per bitset, one stream per store took 412 ns, two 289, and four 228, the same as loading
alone. So a clause with three or more bitsets is united directly, and smaller ones share the load loop. A loop per expression would
need generated code, which the JIT must compile before it is usable at all; I did not build it.

Wrong guesses:

- Scattering inside the load loop would hide one behind the other. With four streams it cost more than both in turn (3,131 ns for 1,024
  values, against 2,204 for loading), and with eight it gained 3%.
- A load whose result is unused would act as a prefetch. The JIT removes it, even with opaque or volatile access.
- A bitset without its zero bytes, expanded by `vpexpandb`, would be smaller and need no scattering. It took 151 ns from the cache and
  272 from memory, no less than a plain bitset, and 671 without AVX-512 VBMI2. The format was never written.
- Filling runs with a fixed number of clamped stores would avoid mispredictions. It was no faster.

The machine code of the scatter loop had ten instructions per value: the JIT's unrolling recomputed each address, and kept the base in a
vector register. An inner loop of constant length compiles to four, and took 0.55 instead of 0.88 ns per value on sorted lists.
Writing the eight steps out made whole counts twice as slow, because the method passed the JIT's limit on nodes and the last accesses
became calls. The same limit had been hit at random before: in one JVM the old code took 7.8 ms instead of the usual 5.5. And a new
branch in a caller, such as the first export, sent inlined vector loops back to the interpreter for seconds. So `server-jvm.options`
forbids inlining the loops over a chunk.

Milliseconds per count of the reference mix, on 2^24 users scaled to 2^26, without pending updates. The variants alternate in one JVM, and
each query counts with its best of 12 runs, since the machine was busy. Each row includes those above it.

| Change | Mix | Zipf, 20 tags in groups | Zipf, OR of 20 |
|---|---|---|---|
| Before (72e5d4c) | 4.70 | 7.49 | 7.05 |
| Uniting from memory, and the scatter loop | 3.63 | 5.98 | 4.89 |
| A table per clause and 16 chunks, instead of walking the cursors in each chunk | 3.53 | 5.84 | 4.66 |
| Bitsets from 1,025 members instead of 1,281: 6% more bytes | 3.44 | 5.70 | 4.45 |

In an earlier run of means, uniting alone went from 5.51 to 4.69. Not kept, at 2% or less: bitsets from 801 members (16% more bytes), at
most 16 runs per container, uniting from one, two or four bitsets, scattering after all clauses are loaded, and a special case for
counting a lone union.

The table had a bug that the property test found at its first run. When removes emptied a clause's only list, the clause still had a
positive bound but no operand, and its end mark negated the clause before it.

Between this round and the next, reading a window's containers as packed longs (`MappedContainer`) went from 3.79 to 3.65 ms. No gain:
touching each page ahead for the TLB, unrolling the touch loop, a special count of a lone union, a fixed count loop of 12 operands, and
scattering inside the load loop again.

## Third round: one pass from memory, and spans

The mix ran at 2.3 to 2.7 times RoaringBitmap's speed, so three times needed about 30% less time. This round found 18% on Zen 3 (AVX2)
and 12% on Zen 5 (AVX-512), and 10 to 11% on Zen 3 with pending updates. For the first half I took both machines for the same processor.

The method is that of the second round, on 2^24 or 2^25 users. The Zen 3 was quiet, and equal variants differed by up to about 1%. The
Zen 5 was busy. Each cell compares variants of one run, in milliseconds per count of the mix.

| Change | Zen 3 | Zen 5 |
|---|---|---|
| f7de2b6: a pass of eight operands from memory instead of loading first, and the next three rows | 4.00 → 3.57 | 3.00 → 2.80 |
| Runs filled by vectors in one flat loop | | 3.00 → 2.95 |
| Tag lookups in loops that do nothing but miss the cache | | 2.72 → 2.66 |
| A window read in one loop (prototype); merging layers only in edited chunks was not timed alone | | 2.98 → 2.95 |
| 3e143b8: spans of four chunks per loop | 3.57 → 3.44 | 2.80 → 2.65 |
| e882e73: carry-save adders to count a lone union; an OR of 20 gains 3 to 9% on Zen 3 | 3.21 → 3.19 | 2.65 → 2.63 |
| e882e73: prefetch up to 6 KiB of a file's lists instead of 40 | 3.19 → 3.09 | 2.63 → 2.65 |
| All | 3.77 → 3.09 | 3.00 → 2.65 |
| All, under ZGC as on a node | 4.11 → 3.52 | |
| All, with pending updates | 5.28 → 4.77 | |

Loops in C on Zen 5 showed where to look. Nanoseconds per chunk of ten bitsets in four clauses:

| Loop | ns |
|---|---|
| Only loading, as ten streams; as two at a time; as one | 2,043; 2,417; 2,912 |
| The expression with a load instruction per operand; with an inner loop over the operands | 2,146; 2,912 |
| With 1,536 values to scatter: unite each clause, scatter, combine | 3,707 |
| The same, uniting 16 chunks per call | 3,070 |
| Scatter, then the expression with a load instruction per operand | 3,038 |
| Scatter between loads of the bitsets; between prefetch instructions, which Java lacks | 2,541; 1,715 |

So `FusedPass` has eight load instructions, and masks say where clauses end. The files do get huge mappings in the guest, but a load
from a new 4 KiB page still takes 264 ns against 118, so the host probably maps small pages.

The JIT shaped the code in three ways:

- Past about 18,000 nodes after parsing, a loop becomes up to seven times as slow, apparently because it allocates a vector. With four
  bitwise operations per operand, eight operands were at that limit and nine beyond it. Masked operations need 15,400 nodes for eight,
  and cost up to 3%.
- With a byte count as the loop's bound, spans gained 3%. With a masked chunk count, whose range the JIT knows, they gained 7.5%. Calling
  a loop of constant length once per chunk gained 5%.
- A condition around each operand was 1 to 2% slower than leaving one labelled block.

On 32 threads of the Zen 3, throughput did not change beyond the noise: with one query per pass, 1,800 to 2,148 counts/s before and 1,578
to 2,147 after, the lowest in the JVM's first run. With 12 per pass it was 2,781 before, and 2,860, 2,695 and 2,447 with spans of 2, 4 and
16. So shared passes use spans of 2. They also prefetch each plan's own lists, and take 12 plans instead of 32 (66e07c1); only noisy
cluster runs support that.

**Scattering inside the union loop depends on the processor.** In C with eight streams, Zen 3 hides nearly all of it (2,832 → 2,122 ns)
and Zen 5 none (2,566 → 2,541). In the evaluator, a Zipf OR of 20 went from 4.54 to 4.20 ms on Zen 3, but from 4.52 to 4.70 on Zen 5; the
mix gained 3.7% and nothing. It needs two more loops and a queue of lists, so it was not kept.

No gain, or about 1% at most:

- Unions of 9, 12 or 16 streams, only of 4, or without unrolling; `-XX:-UseFPUForSpilling`.
- A pass of 6, 7, 9 or 10 operands, with branches instead of masks, of four fixed clauses, or without unrolling.
- Spans of 8 or 16 chunks; huge pages for their scratch memory; keeping a tag of mixed encodings out of spans.
- Two streams per bitset, and random offsets of cached tags. Aligning all bitsets to pages cost 10 to 16% in C with ten streams.
- Prefetching a list as four or eight streams, or one chunk ahead; the 6 KiB limit for cached tags.
- Scattering from two or four parts of a list in turn. Loading four values as one long cost 17%.
- Masks of runs from a table; 48 or 200 candidates; storing every result for the carry-save adders. Scalar population counts were slower.

## Fourth round: no gain

One JVM per variant held 16 ranges with updates running, under ZGC, and answered the same queries in turn. The host was busy. The figures
are CPU time per plan and range relative to the unchanged code, as the median over 10 to 23 pairs; equal variants differ by about 3%.
Batches are of 36 plans on 16 threads, and took 92 to 103 µs per plan and range.

| Attempt | Batches | Single queries |
|---|---|---|
| No shared pass; passes of 36 plans instead of 12 | 0.98; 1.06 to 1.09 | |
| Shared cursors, but one plan after another | 0.99 | |
| Overlapping the tag lookups of all 12 plans | 1.01 | |
| Word codes in the tag cache, for 300 to 1,024 members per chunk; 12% more memory | 0.98 | 0.99 |
| The same up to 1,600 members | 1.01 | 1.07 |
| The same from 200 to 1,280 members, with less prefetching; 17% more memory | 1.01 | 0.94 |

A word code is one byte for the first member of each 32-bit word, which a vector rotation decodes; the other members stay in a list. I expected 8%.
Scattering fell from 19% of the profile to 10%, but decoding took 7% and prefetching 2% more. The code was never committed.

With each plan repeated 12 times in its pass, so that nearly nothing comes from memory, a plan still took 51 µs: 15 for scattering, 18 for the
bitset loops and 18 for the rest. So perfect sharing would at most halve the time. In ordinary batches the bitset loops take 40%, scattering 17%,
opening the tags 16% and the window tables 10%. No other method is above 3%.

## Against the targets

docs/performance.md has the tables. Whole runs of `benchmarks/peers` without pending updates, alternately on the Zen 3, in milliseconds
for Orthant and RoaringBitmap:

| Seed | Before the third round (87716cc) | After (e882e73) |
|---|---|---|
| 71 | 4.46, 14.3 (3.2x) | 3.97, 12.2 (3.1x) |
| 72 | 4.48, 9.56 (2.1x) | 3.62, 9.71 (2.7x) |
| 73 | 4.17, 11.4 (2.7x) | 4.07, 12.8 (3.1x); the vCPUs waited 61 s for the host instead of 4 |

RoaringBitmap's time varies more between seeds than ours, and by 17% between two runs of seed 71. So three times is not reached robustly.

The targets of 5 times RoaringBitmap and 4 times CRoaring came from a read-only prototype on 2,000 tags, where RoaringBitmap took 22 ms.
Here fewer of the drawn tags fall in its slow band of 1,000 to 4,000 values, and the benchmark orders each union largest first. A fifth
of its 12 ms is 2.4 ms, and reading the operands alone takes about 2. The only design that came near that, in C, hid the scattering
behind prefetch instructions (third round). It would need a native library.

## Keeping vectors out of the heap

The JIT allocates a vector that crosses a call which it did not inline, and inlining depends on the profile. So no method of the
project takes or returns a vector, and all accesses use one constant segment, whose checks fold whatever else the process has mapped.
A node runs `Evaluator.warmUp()` at start. A count allocates 81 KB over 65 ranges, for parsing and binding; nothing per chunk.

## Wide patterns

A pattern first opened a cursor per matching tag. A review saved `ANY(t*)` forty times over 60,000 tags, which exhausted a 512 MiB
heap, and did so again at every replay of the log. An evaluation now opens at most 8,192 cursors for patterns, and a wider one walks
its tags with a single cursor (f196e59).
