# Flat scans, and the limit of the evaluator

## Problem and roofline

Evaluation takes 70% of a saturated node. On three nodes with 8 vCPUs it took 65 µs per count and range: 42% in the loops over bitsets, 15% in scattering, and
43% in everything else. Much of that was cache misses on the evaluator's own objects, and on lists that it loaded one at a time.

A C program gave the practical limit. It runs the reference mix on synthetic tags, without opening tags, tails, runs or lists of under 64 values per tile.
Microseconds per count and range of 2^20 users, on 28 threads of a Zen 5:

| Counts per pass | 1 | 4 | 16 | 64 | 128 |
|---|---|---|---|---|---|
| The evaluator before | 85 | 81 | 71 | 60 | 59 |
| C | 86 | 76 | 69 | 51 | 50 |
| C with the best of seven schedules of prefetch instructions | 81 | 73 | 60 | 42 | 39 |
| C on one tile again and again, so mostly from the cache | 25 | 26 | 26 | 29 | 30 |

So small passes are at the memory limit, and large ones had about a sixth to gain in Java. **The evaluator cannot double the cluster's rate.**

## Each change by itself

Variants ran in one JVM, each in its own class loader, on the same new queries in random order, and had to agree. Figures are thread CPU time relative to the
code before, as medians of 5 to 15 rounds on 2 to 8 threads. The machines were busy, and equal variants differed by up to 6%.

| Change | Query | Time |
|---|---|---|
| A scan copies its operands into flat arrays, and `Prefetcher` loads the headers and lists of several plans in one loop; not timed apart | Mix in passes of 1, 16, 128 | 0.95, 1.03, 0.92; on another machine 0.99, 1.04, 0.91 |
| Spans of two tiles from 33 plans on, instead of 65 | Passes of 64 | 0.89 with all cores reading, otherwise 0.99 |
| A Bloom filter before searching short lists | Sparse tags: 3, 10 and 20 in groups | 0.92, 0.84, 0.70 |
| Byte counters for lists of up to 128 values per tile | `AT_LEAST(50, t*)` | 0.40; AVX2 0.43 |
| `SAMPLE` in 32-bit lanes | Half of all users | 0.67; AVX2 0.51 |
| The same, with IDs generated by OR, which the JIT vectorizes | | 0.46; AVX2 0.43 |
| A breakdown opens 16 tags at once | Only tags above a minimum count; all tags | 0.80; 0.93 to 1.02 |
| One carry-save adder in overlaps | 16 tags | 1.04; AVX2 0.85 |

On `compact`, evaluation went from 70 to 64 µs per count and range at about 77 counts per pass, in one run each. I had expected a quarter.
Loading the lists still takes 10%, so its cost was the bytes and page walks, not the waiting for one list at a time.

## No gain

| Attempt | Time in passes of 1, 16, 128 |
|---|---|
| Reading the next plan's bitsets, one line per 8 scattered values (ad46a39) | 1.04, 1.08, 1.04 |
| The same in C with prefetch instructions, as a critical downcall; never committed | 0.94, 0.93, 0.92 |
| Loading each bitset at its first use, before the loop | 1.41, 1.22, 1.09 |
| Only the first line of each of its pages | 1.06, 1.01, 1.04 |
| Prefetching only 256 bytes of each list | 1.07, 1.11, 1.10 |
| `Prefetcher` as eight streams, or with batches of 1,024 lines; uniting until four operands remain | within the noise |

Earlier rounds had left a native library as the one large gain. Its 7% does not pay for a compiler in the build and a second implementation.

Byte counters for all lists (2155435) made `AT_LEAST(3)` of 30 lists 1.9 times as slow: a tile's counters take 64 KiB, more than the L1 cache.
Counting overlaps in blocks of three rows took 0.90 and 1.04 in two runs (46db86b).

## Updates

One thread applied the reference stream to 22 ranges, and changed the variant with each request. Nanoseconds per pair:

| | Before | **Prefetching the edited word, and no header for an add to a tail** | Also lists of up to 1 KiB |
|---|---|---|---|
| Three series | 654, 662, 667 | 573, 589, 583 | 558, 608, 598 |
| With the caches flushed between requests | 873 | 748 | 746 |
| With the previous version retained | 8,698 | 8,715 | 8,950 |

Loading the edited tile of longer lists too gained 3% more, and was not kept. Of the rest, searching lists and runs and resolving names take about a fifth each.
The last row is the cost of copy-on-write: an update that stops waiting for a pass copies every bitset and directory page that it touches.

## In a cluster

Three nodes and the load generator on 8 vCPUs, with 2^25 users and 125,000 updates/s, alternately and under a profiler. No answer was wrong.
Commit c097c72 includes all other changes since the release.

| | 9f7d320 | c097c72 |
|---|---|---|
| Counts/s answered of 3,500 | 1,696, 1,445, 1,382 | 2,196, 2,168, 2,328 |
| The machine's read bandwidth after the run, GB/s | 71, 58, 54 | 59, 61, 65 |
| Count p99 at 500/s, ms | 84, 48, 94 | 25, 30, 32 |
| Cores of the nodes at 500/s | 5.2, 4.8, 5.5 | 3.5, 3.9, 3.8 |

The ratio of the medians is 1.52, and that of the pairs 1.29 to 1.68. The rate follows the bandwidth that the host leaves. One pair that differed only in the evaluator
had 1,876 and 2,330 counts/s, but at 54 and 66 GB/s, and the old evaluator had reached 2,390 of 2,500 at 71 GB/s. So these runs cannot resolve the evaluator's own gain.

## Against the peers

Speedup on the reference mix, for the seeds 311 to 317. Seed 311 ran before the changes to `SAMPLE` and to spans, which single counts of the mix do not use.

| Peer | Speedup | On three sparse tags |
|---|---|---|
| RoaringBitmap | 4.5, 4.3, 4.2, 4.7, 3.9, 4.3, 4.3 | 0.7 to 1.1 |
| CRoaring 4.7.0 | 3.3, 3.2, 2.7, 3.3, 3.1, 3.6, 3.4 | 0.6 to 1.0 |
| ClickHouse, last three seeds | 12.5, 12.8, 12.5 | 16 to 18 |

Three sparse tags take 5 µs per range, of which only loading them takes 3: the directory entry, the header and the list are dependent misses.
The peers hold only the queried tags, which probably spares them some. Overlapping the misses of several ranges would need a task that spans ranges.
