# The CPU time inside a pass

## Problem

The count workers are the largest cost of the main job. In the running cluster a reference count of 2^26 users took them 9.4 ms at any pass size, where 1.5 times the release's
rate needs about 5.5. [Large ranges](range-size.md) took 1.6 times the CPU time of small ones. A new analyst count took 19 ms, against a goal of 12.

## Method

A virtual AMD EPYC (Zen 4), on reserved cores while the others were overloaded. Variants ran in one JVM, each in its own class loader, on the same new counts in turn, and had to agree.
Figures are thread CPU time in **microseconds per count and tile**, which is about milliseconds per 2^26 users, or median ratios of 9 to 41 rounds. Equal variants differed by 1.5% on the reference mix,
and by about 3% with stored sets, which each variant chooses for itself. The data was 2^24 reference users or 2^23 analyst users after the update stream. No update ran between the passes.
`benchmarks/peers --threads` now measures the same for one build.

## What bounds a pass

| Reference mix on 8 threads, in passes of | 1 | 8 | 32 | 128 |
|---|---|---|---|---|
| Ranges of 2^20 users, two runs | 6.7, 7.3 | 7.5, 6.4 | 6.3, 5.9 | 6.0, 5.7 |
| Ranges of 2^22 | 6.6, 6.6 | 6.6, 6.4 | 5.3, 5.5 | 5.3, 5.6 |
| A model in C, at the best of six block sizes, without opening tags, runs or lists under 100 values per tile | 5.7 | 5.6 | 4.9 | 3.8 |
| Likewise, loading a block's distinct bitsets first | 5.6 | 5.3 | 4.5 | 3.6 |
| Likewise, with prefetch instructions instead | 5.9 | 5.2 | 4.5 | 4.1 |

**The cost of large ranges does not arise inside the pass.** Opening tags and planning take about 0.7 at 2^20, which accounts for much of the distance to the model.

| 16 threads, in passes of | 8 | 48 | 192 |
|---|---|---|---|
| The evaluator | 7.2 | 6.3 | 5.5 |
| Every tile of a bitset redirected to its first, so mostly from the L3 cache; timing only | 5.0 | 4.9 | 4.7 |
| Every bitset redirected to eight buffers in the L2 cache; timing only | 3.5 | 4.0 | 3.6 |

So perfect sharing would halve the time, and no more. Passes of 64 load only 2.6 of a count's 7.2 bitsets from memory, at the rate of a plain read. The shared ones come from the L3 cache,
since a span of all distinct bitsets is several times the L2 cache. Smaller blocks would fit, but short streams read slowly. Nanoseconds per 8 KiB from memory, in C on one thread:

| Bytes per stream | 2 KiB | 8 KiB | 32 KiB | 128 KiB |
|---|---|---|---|---|
| One stream | 2,269 | 1,269 | 796 | 488 |
| Four | 1,161 | 670 | 507 | 447 |
| Eight | 986 | 619 | 457 | 406 |
| Eight, prefetching the next eight | 736 | 492 | 432 | 425 |

The tags are on transparent huge pages, and no huge page fault had fallen back. The cost of starting a stream fits a host that maps small pages; a guest cannot check that.
Setting a bit takes 0.6 to 0.7 ns in C with any word size or interleaving, and the JIT emits the same four instructions.

## Each change by itself

| Change | Query | Time |
|---|---|---|
| One array per group for all that a span reads, with the bounds of runs; a stage remembers its decisions | Reference mix in passes of 4 and 64 | 0.99, 0.99 |
| The filter of probed lists grows until it is exact; vector compression of rows; not timed apart | Sparse tags: 3, 10 and 20 in groups | 0.91, 0.85, 0.89 |
| **Filtering lists against the candidates** with permutations, before they are set or counted | Analyst mix; window of an event; its threshold; wide | 0.99, 0.95, 0.70, 1.01 |
| With that, probes estimated at 12 and 20 ns instead of 5 and 10, as profiles showed | The same four, against the code before both | 0.92, 0.90, 0.64, 0.92 |
| Building the arrays right after binding a plan, while its tags are in the cache | Analyst mix; wide; reference mix | 0.98, 0.91, 0.99 |
| A threshold increments for its lists first, while few counters carry | `AT_LEAST(50, t*)` | 0.62 |
| With that, increments for lists of up to 192 values per tile instead of 96 | | 0.54 |
| `SAMPLE` lists the candidates by vector compression, hashes only those, and deposits the results | Of 1%, 14%, 50% and all users, with the rest of the count | 0.62, 0.43, 0.35, 0.60 |
| A crosstab filters each list label against the audience | 50 by 70, in counts of the audience | 65 to 36 |
| It reads a bitset label in place | In another pair of runs, against the code before both | 53 to 31 |

The first row removes cache misses on the evaluator's own objects. They took 17% of a saturated node's passes but 8% here, so the cluster may gain more; that was not measured.

### The filter

In the analyst mix, 73% of the listed values are in lists of at least 256 per tile, and the earlier factors leave under 2% of the rows for 47% of them. Nanoseconds per value in the cache, with 0.6% candidates:

| Values per list | 100 | 400 | 800 |
|---|---|---|---|
| Setting the bits | 0.71 | 0.56 | 0.58 |
| The earlier scalar test, which stored each value at an address that depended on all earlier ones | 1.81 | 1.58 | 1.51 |
| Windows of the candidates, 16 values at a time | 1.29 | 0.46 | 0.34 |
| **32 at a time** | 1.12 | 0.32 | 0.24 |
| Windows of a summary with a bit per eight rows, 16 at a time | 0.45 | 0.29 | 0.27 |
| **32 at a time** | 0.36 | 0.16 | 0.15 |
| The same, with a scalar loop over the mask instead of a compression | 0.44 | 0.20 | 0.19 |
| A Bloom filter of 4,096 bits in registers, which passes twice as many values | 0.25 | 0.15 | 0.14 |

Compressing 16-bit lanes needs AVX-512 VBMI2, which Java cannot detect without reading `/proc/cpuinfo` (89e3ffde). The kernel therefore compresses two halves of 32-bit lanes, and is about a fifth slower than the bold rows.
The ratios of whole counts above predate that. This change keeps the planner's choices and the estimated costs the same on every processor. Processors without AVX-512 were not timed.
A [later one](stored-columns.md#without-avx-512) made the cost of a column depend on the vector width, so a simulation that builds columns may differ between the two kinds of processor; `-XX:UseAVX=2` selects the narrow one.

### Compilation

The JIT had unrolled the fused loop 16 times for each of its branches, to over 50 KB of code that spilled vectors to the stack. An index that passes through a mask prevents unrolling.
That gained up to 8% on three bitsets and nothing on the mix. The evaluator's warm-up took 24.5 s of the optimizing compiler on two busy cores. Not unrolling `selectCodes` saves 1.9 s, and not inlining
the methods that scan a span 2.6 s. Seven more such rules saved nothing.

## No gain

| Attempt | Time |
|---|---|
| Spans of 1, 4, 8 and 16 tiles, on either mix | 0.95 to 1.13; long spans read faster, and their scratch memory leaves the L1 cache |
| One fused loop per number of operands, with two ternary instructions per operand | Unrolled, 1.16 to 1.23. Not unrolled, 1.02 to 1.07, but 0.73 on three bitsets |
| The same on two halves of a span at once, for twice the streams | 0.99 to 1.04 |
| One union loop that reads exactly its streams, not unrolled | 1.02 |
| Loading only the first two lines of a filtered list ahead | 1.06 |
| Larger batches of a driver's rows; filters of a quarter of the density | 0.98 to 1.06 on sparse tags |
| Releasing a pass's shared nodes without a lookup | Within the noise |
| Loading a tile of ages as eight streams before comparing them | No better against the peer in the same run |

## Wrong guesses

- That the layout of the evaluator's objects was a fifth of the time. A profile of code that the JIT had not finished said so.
- That the filter would halve the cost of lists. Between 2% and 25% of candidates, the values that pass cost most of what it saves, and loading the lists stays.
- That ugly machine code meant slow code. The loops wait for memory.

## Against the peers

[performance.md](../docs/performance.md#evaluation-on-one-thread) has the tables. **Most of their rise over [the earlier ones](planner.md#against-the-peers) is not from these changes:** in the reference run CRoaring took 1.5 times
its earlier time and Orthant about the same, on other queries and a busier machine. The analyst run has half the users, in ranges of four times the size. The table of changes above has the paired gains.

Two options remain. A union of over 512 tags is folded before any filter has run, so it sets all its values. And the misses of three sparse tags could overlap only in a task that spans ranges.
