# Evaluating resident tags

[planner.md](planner.md) replaces the plans, steps and windows of this design. Its loops remain.

## Problem and roofline

The [first evaluator](evaluator.md) read chunks through cursors over four storage layers. With one flat copy of each tag, its tables, recorded programs
and tag cache had no purpose. It also could not pause, so one wide `AT_LEAST` held a worker for seconds, and three sparse tags took 2 to 3.4 times as long
as in RoaringBitmap.

A count must load its operands. `benchmarks/peers` now times a loop that only does that: 3.3 ms for the reference mix on 2^26 users, against 4.3 for the
count. That loop reads one tag at a time, as eight streams. It is not a strict bound: on the densest tags the evaluator beats it by up to a quarter.
By the workload's definition, a mean Zipf count has about seven bitsets and 1,150 listed values per tile. Scattering those values at 0.55 ns takes
0.65 ms per count, which is most of the gap, and no pass can share it.

## Decision

- A plan is one intersection of at most six unions of at most 40 tags. Everything else is a flat list of steps over registers. A tree of nodes keeps its
  position on the call stack; a list keeps it in an index, so pausing and closing need no code per operator.
- Patterns open 40 tags at a time, so a wide one needs no more memory than a narrow one, also when its tags are cold.
- Probing takes the candidates of many tiles as one list of rows, marks members in the sign bit, and compacts once per union. The first design
  paid several loops per chunk for about eleven values.
- Short lists, single rows and tails are merged once per union and window.
- Slices end by estimated cost, not by a clock, so the simulator stays deterministic.

## Against the first design

Three alternating runs of `benchmarks/peers --users 16777216 --update-seconds 22 --peers none --threads 1 --seed 211 --rounds 3`, on an AMD EPYC with AVX-512
that ran up to three other benchmarks. Storage and evaluator changed together, so their gains cannot be told apart.

| | 9f7d320 | Resident |
|---|---|---|
| Reference mix, ms | 1.61, 1.52, 1.28 | 1.10, 0.99, 1.09 |
| Three sparse tags, ms | 0.205, 0.208, 0.153 | 0.117, 0.116, 0.111 |
| Counts/s in passes of 1 | 659, 641, 680 | 842, 890, 771 |
| Of 16 | 682, 739, 755 | 694, 916, 867 |
| Of 128 | 605, 713, 674 | 1,069, 973, 874 |

## Each change by itself

Variants ran in one JVM, each in its own class loader, on the same new queries in random order, over 2^24 users. Figures are thread CPU time relative to the
unchanged code: medians of 7 or 9 rounds, for passes of 1 / 16 / 64 / 256 counts. Equal variants differ by up to 7%. The Xeon (Emerald Rapids) was overloaded.

| Change | EPYC | Xeon | Kept |
|---|---|---|---|
| None, in ms per count, scaled to 2^26 users | 4.4 / 4.2 / 3.8 / 3.8 | 6.5 / 6.1 / 5.3 / 5.3 | |
| Spans of four tiles in shared passes, instead of one | - / 0.90 / 0.91 / 0.94 | - / 0.92 / 0.96 / 0.95 | up to 64 plans |
| Spans of two | - / 0.91 / 0.91 / 0.94 | | above that |
| Nine fixed kernels for shapes of up to 20 operands, padded with repeated operands | 1.23 / 1.15 / 1.10 / 1.17 | 1.06 / 1.03 / 1.07 / 1.05 | no |
| Loading the first use of each bitset ahead, as eight streams | - / 1.03 / 0.97 / 1.00 | - / 1.13 / 1.05 / 1.01 | no |
| Both | 1.19 / 1.09 / 1.04 / 1.02 | 1.06 / 1.11 / 1.12 / 1.04 | no |
| Uniting until four operands remain, instead of eight | 0.97 / 1.00 / 0.94 / 0.99 | 1.04 / 0.99 / 1.04 / 0.94 | no |

A prototype had gained 1.25x from a loop per exact shape, and up to 1.35x from loading ahead, so I expected both to pay. Its baseline was a loop with an inner loop
over the operands. `FusedPass` already has one load instruction per operand, which probably takes the same gain. The commit "Try fixed kernels per shape and
loading ahead" has the variants, and the next one removes them.

Large passes gain only 1.15x to 1.25x over single counts on one thread. A profile of passes of 256 on the Xeon has 49% in the bitset loops, 16% in scattering and
8% in loading lists. I did not measure passes with all cores reading, where sharing gained more [before](shared-passes.md).

Single counts of uniformly drawn, so mostly sparse, tags on the Xeon:

| Change | Three tags | Ten in groups | OR of 20 | Kept |
|---|---|---|---|---|
| Loading a block's first 256 bytes together with its header | 0.81 | 0.91 | 1.01 | yes |
| Spans of one tile if no operand is a bitset | 0.96 | 0.87 | 1.05 | yes |
| Comparing the candidates with one row of a tail at a time | 1.12 | 1.02 | 1.01 | no |

The last row was a wrong guess. A profile put 28% in the comparison with tails, and I suspected a vector that the inner loop allocated.

## What remains

[flat-scans.md](flat-scans.md) continues from here.

Three sparse tags now tie with RoaringBitmap, and are 15% slower than CRoaring. `AT_LEAST(50, t*)` takes 4.7 ns per pair, since a sparse row ripples through
the digits one by one; a byte per counter was not tried. Finding the rows of an ID interval, and mapping up to 262,144 rows to IDs, cannot pause.

`Evaluator.getForCurrentThread()` returns a stateless instance, and should go with its blocking methods once all callers start sliced evaluations. Counts on hashed
and string IDs were not timed here, and `SAMPLE` has no test on string IDs.

The same runs timed `RangeStore.apply` at 2,400 to 3,600 ns per streamed pair, in wall time with more threads than cores, and a small test run at 764 ns. The prototype
took 150. This was not profiled.
