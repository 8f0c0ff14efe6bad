# Skipping the decided rows of a union, and what else a scan could save

## Problem

Several shapes ran at 1.7 to 1.98 times the best peer's speed, against a goal of 2. In a cluster, a new analyst count needed a quarter less CPU time, and a reference count 20 to 35% less.
**The mixes gained only 0 to 7%.** Windows of visits without stored sets gained 13 to 22%.

## Method

A virtual AMD EPYC (Zen 5), on reserved cores while the others were overloaded. Variants ran in one JVM, each in its own class loader or behind a switch, on the same new counts in random order, and had to agree.
Figures are median ratios of thread CPU time over 7 to 120 rounds; equal variants differed by about 1%. The data was 2^23 analyst users in ranges of 2^21, and 2^24 reference users in ranges of 2^20.
*AVX2* means `-XX:UseAVX=2` on the same processor. The guest has no hardware counters, so profiles sample the clock.

## Roofline

| In C, on one thread | ns |
|---|---|
| Reading 8 KiB as one of six streams, from the L2 cache; the L3 cache; memory | 65; 115; 360 to 450 |
| A dependent load from memory | 356 |
| A cache line of a random extent of 64 bytes; 256; 1 KiB; 16 KiB | 29; 10; 5.7; 3.4 |
| Setting the bit of a listed value; testing it; testing it by a gather | 0.55 to 0.63; 0.63 to 0.70; 0.65 |

| Work per count and tile, in passes of 32 with stored sets | Analyst | Reference |
|---|---|---|
| Bitsets that fused passes and unions read, scratch ones included | 6.8 | 8.2 |
| Scans of a column | 1.75 | |
| Cache lines of lists | 98 | 38 |
| Values set; values filtered | 1,240; 1,310 | 820; 125 |
| Measured on one thread, µs | 8 to 16 | 3.5 to 5 |

The same code took either end of the last row within minutes, depending on the other cores. A reference count spends 47% in the loops over bitsets, 14% setting bits and 8% loading lists.
No other method is above 2.4%, so a gain of 30% would need nearly all remaining work to vanish. The analyst profile has no method above 11%.

## Skipping vectors

A union needs no further operand at a row that it already has, or that is no candidate. Nanoseconds per 8 KiB from memory in C, for seven streams:

| Share of the cache lines that are read | 100% | 70% | 50% | 25% | 8% |
|---|---|---|---|---|---|
| | 535 | 446 | 370 | 198 | 81 |

Windows of visits still need 55% of their vectors, since inactive users stay pending through all days.

| Option | Window of visits |
|---|---|
| One loop that subtracts eight bitsets from the pending rows and updates a mask of their vectors | 0.92 with the shorter probes below. It has 35 instructions per eight loads, and so fewer lines in flight |
| **The plain loop while over 70% of the vectors are pending, then a loop over the mask; a separate loop updates it** | 0.85 likewise, and the same at 50% and 85% |

The mix took 1 to 2% longer with it in passes of 32, whose bitsets are in the cache, so it applies to passes of up to 16. Unions of 3 to 8 bitsets gained nothing.

## The other changes by themselves

| Change | Query | Time |
|---|---|---|
| A probe drops the rows that it has found, after every four bitsets | Analyst mix, single counts | 0.98 |
| Lists are loaded and scattered in batches of 8,192 values | OR of 1,000 with filters; without; wide | 0.98; 0.96; 0.98 |
| Stored counts of up to four digits are added without an inner loop | Threshold of visits, with stored sets | 0.91 |
| Fused passes of up to four single operands have a loop without masks | Narrow in passes of 32, with a second loop for two operands that was not kept | 0.97; AVX2 0.98 |
| Likewise three unions of three, only without AVX-512 | Reference mix in passes of 32 | AVX2 0.96; AVX-512 1.01 to 1.03 |
| Long runs are filled by a loop of their own. The known users are such runs once a user is deleted | Narrow, single counts | 0.96 |
| A search prefetches both ends of its window | Scans; in a profile of repeated counts with AVX2 | 1.00; 0.92 |
| A tag's key keeps its hash | Not timed; 1.5% of an OR of 1,000 in a profile | |

| All together, three runs on eight threads | In passes of 8 | 32 or 48 | 192 | Single, on one thread |
|---|---|---|---|---|
| Analyst mix | 0.96, 0.94, 0.97 | 0.98, 0.96, 0.95 | 0.97, 1.00, 0.97 | 0.97, 0.98, 0.97 |
| Reference mix | 0.99, 1.02, 0.99 | 0.98, 0.98, 0.99 | 0.99, 0.99, 1.01 | 1.00, 1.01, 1.03 |
| Window of visits | | | | 0.87, 0.79, 0.78 |

The passes used stored sets, and the single counts none. Updates, the stored format and the resident memory are unchanged.

**The first version made large reference passes 1 to 6% slower.** Each span of each union read the length of an array of operands, which the other plans had evicted from the cache. A field removed that (098c618f).

## No gain

| Attempt | Time |
|---|---|
| The list filter with the whole summary in 16 registers, and no branch per window | 0.99 to 1.08. The windows already take 0.3 ns per value |
| Plans with many lists take 8 or 16 tiles per turn, and load longer extents | 1.00 to 1.10 |
| Folding from 4,096 operands instead of 512, so that an OR of 1,000 sees its filters | 0.95 with batches; without filters 1.04. Not kept, since a slice would need a second limit |
| Merging short lists by a counting sort, list by list | 0.99 for an OR of 1,000, and 1.00 to 1.02 for the mixes |
| A scatter loop without a minimum per step | 0.99 to 1.02 |
| Counting a fused pass's result in a second loop, with AVX2 | 1.00 to 1.03 |
| Probes of a column estimated at 3 to 12 ns, of a bitset at 6; lists weighted by 0.6 and 1.6; later stages | 0.98 to 1.01 |
| Filtering lists up to 2.5%, 5% or 10% of candidates instead of 25% | Within the noise |
| A byte per row instead of a bit, in C | 0.37 ns per value instead of 0.55, but its 64 KiB exceed the L1 cache of most processors. Not built |

## Wrong guesses

- That mispredicted branches bound the list filter, and instructions the fused pass with AVX2. Both mostly wait for the caches.
- That switches in one class loader compare variants fairly with stored sets. Each repeat of a count raised the scores of its sets, so such runs must not build any.

## Against the peers

[performance.md](../docs/performance.md#evaluation-on-one-thread) has the tables. **Part of their change is in the benchmark** (7ca4afb3). Its few rounds had left the parser and the peers' wrappers
to the interpreter, and Orthant looked up names one by one, unlike a node. One run each of seed 72, in milliseconds for Orthant and the best peer:

| | Before | With the changes to unions and loops | And the benchmark's |
|---|---|---|---|
| Window of visits | 3.60, 4.83 | 1.77, 2.94 | 2.00, 3.66 |
| OR of 1,000 | 12.6, 17.8 | 8.49, 14.8 | 6.37, 13.5 |
| Three sparse tags | 0.188, 0.036 | 0.114, 0.024 | 0.052, 0.022 |

The first run had 90 s of updates instead of 30, and a busier machine. The limits of the remaining misses:

| Shape | Only loading the operands, as a share of the best peer's time | The rest |
|---|---|---|
| Densest reference tags | 0.50 to 0.67 | Orthant takes 0.81 to 1.03 times that, so twice the speed needs fewer bytes |
| Narrow; windows of visits | 0.40 to 0.60; 0.58 to 0.95 | Likewise for windows, of which Orthant already skips a part |
| Zipf shapes; windows of an event, wide unions and ORs of 1,000 | 0.25 to 0.52 | Loading does not explain these. Setting the bits takes 37% of an OR of 1,000, and cannot overlap with loading without a prefetch instruction |
| Three sparse analyst tags | 0.8 to 1.0 | Parsing and planning, with cold caches. The peers get parsed queries, and hold only the queried tags |
| Three sparse reference tags | 0.37 to 0.72 | About 6 µs per range, of which no method but the two that load takes over 4% |
