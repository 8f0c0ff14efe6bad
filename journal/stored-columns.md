# Stored columns, and what else a new count could save

## Problem

A new [analyst count](analyst-benchmark.md) cost the workers of `analyst-local` 18 to 20.5 ms, or as many µs per tile; the target allows about 12. Two findings came first:

- 60% of the evaluations ran on followers, so every node kept [stored sets](stored-sets.md) for all ranges, in a third of the memory per range. On one thread that alone was 17.6 µs per tile against 13.1 to 15.2.
- Age and income bands took a third of the sets' memory, and a band still read three or four bitsets that no other count of its pass shared.

## Method

One thread per range of 2^21 users of the full-size data, with that range's share of the update stream, on two reserved cores of a busy AMD EPYC (Zen 4). **The same code took 9 to 15 µs per tile within an hour,**
so the variants ran in one JVM on the same new counts in turn, each with its own sets, and had to agree. Passes had 30 to 60 counts, and 16 MB were read between two. Names were resolved before.
The *budget* is the sets' memory as a share of the range's tags: 15% if a range is read on one of three replicas, and otherwise 5%.

| Before, at 15% | Narrow | Visits | Event | Threshold of visits | Of an event | Wide | Very wide | Mix |
|---|---|---|---|---|---|---|---|---|
| Share of the counts | 50% | 12.6% | 8.4% | 8.4% | 5.6% | 14% | 1% | |
| µs per tile, in passes of one class | 5.9 | 8.1 | 13.5 | 14.4 | 22 | 19.7 | 132 | 11.1 |
| Share of the time | 26% | 9% | 10% | 11% | 11% | 25% | 12% | |

## Columns

An attribute has one value per user, so six bitsets can hold any of 63 tags, and all counts of a pass read the same six.

| Question | Options | Choice |
|---|---|---|
| Encoding | Prefix unions give a band from two bitsets, but take 70 for the ages. A byte per row needs a table lookup that only AVX-512 has | Binary digits: an interval is 12 instructions per vector, and a listed value 7 |
| Which tags form one | Declared attributes exist only for `assign`. Learning them from the counts needs rebuilds | The names up to the last `:` or `=`. A wrong guess costs one tile's count of the rows with two tags |
| 1,000 devices | Ten digits | The 63 largest, which hold most of the values that counts read. The others stay lists |
| Users with two values | Discarding the column would let one dirty row end it | They have code 0, and a list beside it has their tags. Above 0.4% of the rows the column is discarded |

## Each change by itself

| µs per count and tile, two ranges | 15% | 5% | Narrow counts only, 15% |
|---|---|---|---|
| Before | 12.4, 12.2 | 13.3, 13.2 | 7.4, 7.0 |
| Stored counts saturate at the digits that their thresholds need | 12.3, 11.8 | | 7.2, 6.7 |
| And columns | 10.9, 10.7 | 11.9, 11.7 | 6.4, 5.8 |

No count repeats here. In passes of 10 narrow counts, columns gained nothing: their digits then come from memory. I had expected twice the gain, since I took ages and devices for lists. From 1/64 of the users on a tag is a bitset.

**Columns made single counts slower,** which I saw only in the profile of a lightly loaded cluster. They now serve passes of at least six counts.

| Counts per pass | 1 | 3 | 8 | 40 |
|---|---|---|---|---|
| Always a column | 15.0 | 13.6 | 11.5 | 11.6 |
| Only if it still saves after its share of the memory reads | 13.1 | 13.0 | 11.6 | |
| Never | 12.3 | 12.4 | 11.7 | 12.9 |

A cold node's first 1,800 counts cost 1.4 times as much as later ones, with compiled code. Building more than four sets per pass, columns first, took 4 to 9% off the first 3,000.

## Without AVX-512

On a Zen 3, `BitCodes` took 27% of the workers' time for new counts at full size, and 7 to 9% on a Zen 5. With AVX2, four codes need 48 operations per 32 bytes, and their 24 constants do not fit 16 registers.

The variants below answered the same counts in turn, in one JVM, each with its own sets and a budget of 15%, and had to agree. Twenty threads shared 21 ranges of 42 million users on an idle Zen 3 with 32 vCPUs; passes had 16 counts.
The *new loops* go through the digits for four or eight vectors at a time, and branch on the code's bits instead of holding constants.

| CPU milliseconds per count | Counts 1 to 960 | Counts 2,881 to 3,840 |
|---|---|---|
| Before | 13.7 | 10.4 |
| New loops | 12.9 | 9.5 |
| And a cost of 400 ns per listed code and tile | 12.8 | 9.2 |
| And instead no column for listed codes | 12.4 | 9.0 |
| And twice the cost for an interval | 12.2 | 8.75 |
| No column in any scan | 13.7 | 8.7, with a quarter more memory |

**Only the costs changed** (b2cff037): without AVX-512, twice as much for an interval and four times for listed codes. The new loop for intervals was 1.9 times as fast in the L2 cache, but only 1.15 times in a pass, and slower with AVX-512, so it was not kept.
The commit's "a sixth" includes that loop, which is about 1% of the time. Switched in a running cluster, for one window of 10 to 12 s each, the workers took 15.2 cores instead of 17.2 at 3,000 counts/s, and 14.7 instead of 15.4 at 1,000 new ones.
Windows with equal settings differed by up to 1.5 cores. With AVX-512 the higher costs gave 0.99 to 1.05 times the time, so it keeps the lower ones.

## No gain

| Attempt | Result |
|---|---|
| A budget of 100% | 12.2 against 10.8: each set is built on new pages, and few are used enough |
| A column only where it saves 500 or 1,100 ns per tile | 1.01 and 1.04 |
| Admission after eight builds' worth instead of three, also with a budget of 30% | 0.99 to 1.03 |
| The turns of a pass in the order of their cost, so that the digits stay in the L2 cache; spans of one tile | 0.98 to 1.03. From that cache, six digits take 645 ns per tile for one code, 780 for three and 700 for an interval |
| A set must save two bitsets instead of one | 1.00, with a fifth fewer builds. Kept |

What remains is mostly lists: wide unions and windows of events load and scatter 10,000 values per tile or more, at about 0.8 ns each, and no two counts read the same ones.

## A count that differs by one edit

Half of the new counts edit an earlier one, and 78% of those edit a filter. The filter is drawn anew, so the difference of the two audiences is as large as either, and only the other clause can be reused.
Commit e1f1e786 copies each expensive union to a stored set while a pass scans it, and keeps those in a queue, in half of the memory. Commit 58ffda4d removes that.

| Time with it, against without | 15% | 5% |
|---|---|---|
| Unions from 6 µs per tile on | 0.96, 0.96 | 1.04, 1.07 |
| From 10 µs on | 0.93, 0.97 | 1.03, 1.08 |
| From 16 µs on, in a quarter of the memory | 0.96, 0.96 | 0.99, 1.00 |
| Only wide counts; very wide ones; windows of an event | 0.86; 0.71; 0.98 | |

My estimate was 0.85. A set is used 0.4 times on average, each remove since needs a probe of all its tags, and it displaces the windows of popular events. 4% did not justify a second kind of admission.

## Row order

[The prototype](planner.md#ordering-rows-by-an-attribute) gained 1.25 to 1.45 times, more than anything above, partly by skipping the age bands that columns now make cheap. It is still not built. Beside the costs listed there,
rows in another order than their IDs make an [export](../docs/performance.md#other-data) about 100 times slower per ID and an update 1.5 times, and a newly loaded cluster would have to renumber every range before it gains.

## In the cluster

`analyst-local` at its full size on an idle machine of 32 vCPUs, with no wrong answer. The commits also differ in the choice of replicas and in the kernels, whose parts were not measured apart.

| Commit | New counts | 3,000/s with 80% repeats |
|---|---|---|
| 9e9f4447, three runs | 17 to 20.5 ms of the workers each | 1,870 to 2,124 answered, on 21.5 cores of workers |
| d1f0df94, one run: columns, logs, one replica per range | 18.8 ms at 1,000/s; p99 242 on 23.5 cores | Half fail for 20 s. After 40 s, p99 191 on 20.0 cores |
| d8e9c04a, one run: the vector filter of lists | 16 ms; p99 119 on 19.1 cores | Right after the load, 58% fail for 20 s. After 40 s, p99 225 on 23.2 cores |

A quarter of the users in 24 ranges, at 560 new counts/s on 8 cores, in async-profiler's samples:

| Workers' time per count | ms | Scaled to the full size in 37 ranges |
|---|---|---|
| Scans | 2.4 | 9.7 |
| Opening tags and preparing scans, per range | 1.1 | 1.7 |
| Compiling, names, estimates, checks and digests, on three nodes | 0.65 | 0.65 |
| Building and updating stored sets | under 0.1 | |

The full size took 16 to 19 ms with 19 to 24 of the 32 vCPUs busy, not 12. Those are probably 16 cores with two threads each; I did not measure that apart.

**A cold start and a new day still exceed the capacity.** 14,000 audiences that no node has seen need 14,000 scans within 10 s, or 220 core-seconds beside the new counts. No derivation helps a moved window either: the day that leaves it has
a fifth of the users, so finding the difference is a scan.
