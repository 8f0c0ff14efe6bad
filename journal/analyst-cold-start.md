# The cold start and the steady state of `analyst-local`

## Problem

Over half of 3,000 counts/s fail for 20 s after a start, and the steady state takes more than the goal of 17 cores. One run of commit b5ef87f0, beside heavy load on the host, had answered only 1,488 counts/s, which looked like a regression.

All runs below had the full size, on 32 vCPUs of a Zen 3 with only AVX2. **No answer of the cluster runs was checked.** The variants in one JVM had to agree.

## No regression

The versions alternated on one data directory. The guest saw no stolen time.

| | b5ef87f0, after the load | d8e9c04a | b5ef87f0 | d8e9c04a |
|---|---|---|---|---|
| Failed of 60,000 in the first 20 s | 36,852 | 33,554 | 31,584 | 31,771 |
| Failed in the next 30 s | 3,094 | 2,896 | 2,217 | 1,798 |
| p99 of the last 10 s of those, ms | 134 | 139 | 126 | 133 |
| 1,000 new counts/s: p99 of the last 5 s; cores | 123; 20.4 | 117; 20.5 | 105; 19.3 | 103; 18.8 |

## What the cold start spends

Cores of all three nodes after a restart, at b5ef87f0. The machine had 28 to 29 of its 32 vCPUs busy, about 3.4 of them in the load generator.

| Seconds | Count workers | C2 | HTTP | Counts answered per second | Share of the ranges without a scan |
|---|---|---|---|---|---|
| 0 to 5 | 15.3 | 2.5 | 1.5 | 740 | 4% |
| 5 to 10 | 19.3 | 1.3 | 1.2 | 1,380 | 18% |
| 10 to 15, with the new day | 19.2 | 1.0 | 1.2 | 1,470 | 25% |
| 15 to 20 | 21.9 | 0.5 | 1.1 | 2,150 | 44% |

**The scans are the limit.** The first 30 s did about 28,000 scans of all ranges. They needed about as many: 14,000 audiences, 4,900 windows of the new day, and the new counts that were admitted.
So little work is lost. Building sets was 2% of the workers' time in the first 10 s, and 6% after the load, when their memory was touched for the first time. The workers' profile had the same loops as later.

A model that serves the generator's arrivals at a fixed rate of scans, with a repeat at a fifth of a scan and 65% of the rate in the first 5 s, matches these runs at 1,300 scans/s:

| Scans per second | Failed counts | The last fails after | Failed if known repeats go first |
|---|---|---|---|
| 1,300 | 27,600 | 27 s | 23,600 |
| 1,700 | 15,800 | 15 s | 14,100 |
| 2,000 | 10,000 | 13 s | 9,500 |

I had expected a third fewer failures from admitting known repeats first. It was not built. Without a queue of seconds, no failure needs 3,000 scans/s, which is 2.3 times this machine's rate.

## The steady state

From 40 s on, the nodes took about 19 cores: count workers 16, HTTP 1, the collector 0.9, event loops 0.8, and updates 0.6. Of the workers' time, scans had two thirds and repeats 28%.
A fifth of the scans are repeats that scan again, mostly on the two ranges with the newest users.

| Change | Result | Kept |
|---|---|---|
| [Higher costs of columns without AVX-512](stored-columns.md#without-avx-512) | 5 to 12% of the workers' time, in single windows | Yes |
| A probe of a list prefetches 16 values before and after its guess, since the compared values usually lie in a second cache line | 150 samples instead of 197 in those probes; about 8% of a repeat on a range with few updates | Yes |
| Following the links of all tags of an edit read in turns, without branches | 30 samples instead of 32 | No |
| Selecting a change log's entries without a branch | 39 samples instead of 36 | No |
| Half or twice the cost of an edit; logs from 6 edits on | 3.09 to 3.12 ms per count, against 3.10 | No |
| Building a set after one build's worth instead of three, and eight per pass | The first 960 counts cost 17% more, and the fourth 960 18% less; the same sum. In the cluster, no fewer failed | No |
| Spans of four tiles in passes of 48 | 0.91 in one JVM on the Zen 3, and 1.00 on a Zen 5; no gain in the cluster | No |
| Homes at any load, which ranges leave less often, and 5/3 of the memory for sets | 18.8 cores against 19.3 at 1,000 new counts/s; 2.92 bytes per pair against 2.82 | No |
| The pacer waits from 50% of the cores on, instead of 60% | 18.8 to 20.6 cores against 19.9 to 20.2 | No |
| From 40%, for up to 40 ms | 18.7 cores at 3,000 counts/s, with a p50 of 99 ms instead of 69; none fewer without repeats | No |

A node allocates about 690 MB/s, a third of it for the edited rows of repeats. Moving those to scratch memory was not tried; it could save at most 0.3 cores of the collectors.
[Ordering the rows](stored-columns.md#row-order) remains the only known gain of over a fifth.

## Two runs that disagree

[The checked run](../docs/performance.md#analyst-workload) of commit b922f599 failed a third of the counts until 60 s, and its new counts took 22.3 cores. This run had been much better:

```sh
bin/orthant bench local --profile analyst-local --data-dir /tmp/analyst --heap 2g --import-threads 12 --warm-up 0 \
    --duration 20,20,15,12,10 --counts-per-second 3000,3000,3000,3000,1000 --repeat-share 0.8,0.8,0.8,0.8,0
```

One run of commit b2cff037 on an AMD EPYC with only AVX2 (Zen 3), right after the load of 62.5 million users and 6.3 billion pairs, with 187,500 updates/s. Its answers were not checked, and further measurements preceded the last row.
The goal is a p99 of 250 on 17 cores from the first second; it is missed.

| Offered counts/s | Seconds | Failed | p50 | p99 | Cores of the nodes |
|---|---|---|---|---|---|
| 3,000 with 80% repeats | 0 to 20 | **62%** | | | **25.3** |
| | 20 to 40 | 0 | 89 | **255** | **23.2** |
| | 40 to 55 | 0 | 83 | **272** | **22.5** |
| | 55 to 67 | 0 | 69 | 125 | **20.2** |
| 1,000, all new | 10 later ones | 0 | 52 | 116 | **19.8** |

They ran on two machines, and the stolen time of neither is known. Their durations differ, and only the later one recorded answers for a check.
The code between them admits counts at the roots, resolves tag ranges in steps, and changes loops of the evaluator and the storage of values; none of that was timed alone at this size.
