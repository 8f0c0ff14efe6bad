# Shared passes

## Problem

A burst of 300 counts reads each of the densest tags about a hundred times, yet sharing a pass gained nothing ([evaluator.md](evaluator.md#fourth-round-no-gain)).
That experiment used 16 threads. With all vCPUs reading, a thread gets 7 GB/s, and a plan's 900 KB per range would take 128 µs.

## Method

28 threads, each with its own range of 2^20 users and updates running. The variants answer the same queries in random order. Figures are CPU time per plan and
range, as the median ratio over 6 to 14 rounds. The host was busy, and equal variants differed by about 3%.

## Cause

The pass of 12 plans was **slower than no sharing**: 1 against 0.84. With 144 plans it was 0.90. There the bitset loops fell from 50% of the profile to 31%, but
scattering rose from 16% to 26%, and moving the clauses to a chunk from 7% to 15%. Every plan visited its objects, tables and lists once per chunk, after the other plans'
bitsets had evicted them.

## Decision

Each plan now does all its bookkeeping for 16 chunks at once, and appends its bitset operations to one `Program` per chunk. A program holds only addresses, so running it
reads one sequential array, and it can touch the lists of the next six plans together. An array with a few edits is merged into a copy, so it needs no cursor either.
Nested terms and edited bitsets run at once, through the same class.

| Batches of 144 | Time |
|---|---|
| Before: passes of 12 | 1 |
| Before, without sharing | 0.85 |
| Programs of 12 plans | 0.94 |
| Of 48 | 0.84 |
| **Of 144** | 0.71; 0.76 in a later run |
| Of 144, without touching the lists first | 0.80 |
| Of 144, in spans of 2 and 4 chunks | 0.70, 0.75; spans of 2 were 0.80 in the later run |

Single counts take the same path. Against the old code they took 0.99 on one thread and 1.04 on 28.

## No gain

Each figure is relative to programs of 144 plans in the same run.

| Attempt | Time |
|---|---|
| 288 plans | 0.99 |
| Ordering the plans greedily by the bitsets that they share | 1.02 |
| Loading the first use of each bitset ahead, four streams at a time | 1.01 |
| Running a program on halves, quarters and eighths of a chunk, so that all bitsets fit the L2 cache; timing only, with wrong counts | 1.07, 1.07, 1.34 |
| Concatenating lists of up to 30 or 200 values instead of 100 | 0.99, 1.04 |
| Overlapping the tag lookups of six plans | 1.04 |

I had expected misses of the L2 cache to dominate. Three of these rows say that they do not. With every plan repeated 72 times, so that nearly nothing
comes from memory, a plan takes 60 µs instead of 104 to 120.

## In the cluster

A task collects up to 160 plans while it waits for a worker; [bursts.md](bursts.md#third-round-large-tasks) has the effect. All of them end together, so the first answers of
a burst come later. With expensive plans that caused a collapse ([read-protocol.md](read-protocol.md#admission)), so a task is also limited to an estimated 40 ms.

## A saturated cluster on the resident copy

A quarter of `local` on 8 cores of a busy machine: 3 nodes, 2^24 users, 125,000 updates/s and 5,000 counts/s offered, on the scheduler's first design. One run each, with
answers unchecked. The first run also spent 1.7 cores on compilation.

| Counts in flight | Answered per second | Counts per pass | Microseconds per count and range | Cores: evaluation, event loops, HTTP |
|---|---|---|---|---|
| 300 | 2,796 | 57 | 86 | 4.7, 1.2, 0.3 |
| 1,500 | 3,974 | 135 | 78 | 5.8, 1.1, 0.4 |

In the second run's profile, loops over bitsets take 28%, loading lists 10%, scattering them 9%, opening tags and choosing strategies 11%, and applying updates 8%.
Part of the last is copying bitsets that a long pass holds. No single cost is large enough to double the rate.
