# The default size of a range

## Problem

Every count pays for each range, and each range pays for each of its tags. With a million tags, the limit of 160 MiB gives ranges of 2^19 analyst users, 119 of them in `analyst-local`.
[Pages](sparse-storage-format.md#memory) take 2.42 bytes per pair at that size, and 2.15 at 2^21 users. So the default became 1/48 of the node's memory, up to 640 MiB.
It was chosen on the analyst data alone. The next comparison with release 0.3.0 showed what it cost the reference workload.

## Measurements

`local`, with the first command of [performance.md](../docs/performance.md#counts-and-updates). The nine nodes each saw the whole machine's memory, and so took 640 MiB.
The first two columns alternated on one idle machine. The others are single runs on a second machine of the same type, with unchecked answers; a job on 8 of its cores overlapped the load of the last.

| | Release 0.3.0 | 3bc01cda, 640 MiB | 640 MiB, with shorter passes and a longer wait for the apply lock | 160 MiB, without those two |
|---|---|---|---|---|
| Ranges after the load | 69 | 18 to 30 | 18 | 69 |
| Load, s | 55 to 67 | 107, 117; one not recorded | 94 | 70 |
| Count p50 at 1,000/s, ms | 18 to 19 | 36, 169, 510 | 70 | 19 |
| Count p99, ms | 100 to 101 | 266, 767, 3% refused | 170 | 62 |
| Cores of the count workers | | 12.5 to 16.4 | 14.5 | 9.2 |
| Cores that apply updates, beside those counts; alone | | 2.3 to 4.7; 1.1 to 1.4 | 1.9; 1.6 | 1.7; 1.5 |
| Counts/s answered of 5,000 | 1,891 to 2,249 | 839 to 1,320 | 1,191 | 1,843 |

Passes and runs of updates [take turns](apply-lock.md) per range. A long pass made the run stop waiting and copy, which explains the cores of the updates: commits 344c33cc and f1c369d6 removed that excess together.
They did not restore the rate. The cluster was also still splitting for balance during these runs. [A later search](#the-cost-of-large-ranges) did not find the factor of 1.6 again.

## Options

| Default | Verdict |
|---|---|
| By the node's memory (39205b11) | Halves the reference rate |
| 640 MiB only on nodes of 8 cores or more | Suits both local profiles, but three such nodes with the reference data would get the same 18 ranges |
| By the size of the cluster's data | Ranges never merge, so the first ones stay small |
| 160 MiB, as released (ee0f9c41) | No workload is slower than before, but the analyst benchmarks had to pass 640 MiB, so their figures were not the default's |
| 640 MiB for all | 200 nodes would import the reference data into 190 ranges, and split each twice afterwards |
| **By the number of tags: 1,280 bytes each, from 160 to 640 MiB** (9996c91c) | Gives both workloads their size |

A lower limit splits all ranges for good, so the count must not fall by accident. Each leader reports the names in its node's dictionary beside the size of each range, and the controller takes the
highest. So a new controller that knows a range's size also knows at least that range's tags, and nothing is stored.

The first import comes before any report, so it announces its own tags, from a sketch of 32 KiB. It sees only a part of them: 2^16 analyst users have 438,000 of the million.
That is why the limit is reached at 524,288 tags. With default options, `analyst-local` then had 37 ranges, and 2.85 to 2.95 bytes of RSS per pair. An import that starts with few of many tags still gets small ranges.

## The cost of large ranges

| CPU time of the reference mix | Ranges of 2^20 users | Of 2^22 |
|---|---|---|
| The evaluator alone, on eight threads: µs per count and tile in passes of 1, 8, 32 and 128 | 7.0, 6.9, 6.1, 5.8 | 6.6, 6.5, 5.4, 5.4 |
| Three nodes on 8 vCPUs with 14.7 million users at 1,000 counts/s: ms per count, three windows each | 2.05, 2.23, 2.29 | 1.78, 1.84, 2.01 |

So large ranges are about a tenth *cheaper*. The two clusters ran five minutes apart, while the host withheld 10 to 23% of the time, and their answers were not checked. I had suspected the apply lock, and lookups that grow with the range.
Nine nodes with large ranges were not run again, so the factor is unexplained there. Two candidates remain: a vCPU is a hardware thread, and the same work takes [1.6 times as long](count-costs.md#why-saturation-does-not-scale) beside a busy sibling;
and the halves of a fresh split share their parent's tags until they are rewritten.

What large ranges do cost is granularity. Seven ranges, two of them empty, left the nodes unequal. In an overload, passes that were sized by the *mean* range outlasted the wait of updates 58 times in 8 s, against 15 with small ranges.
A pass is now sized by its own range's cost; that change was not measured by itself. Cutting one pass into parts by tiles was not built: with fewer ranges than workers, shorter passes run side by side instead, and larger ones would share little more.

## Where the cores go with 160 MiB

`local` at commit ee0f9c41, three runs that alternated with release 0.3.0; [performance.md](../docs/performance.md#counts-and-updates) has their latencies. Cores by thread, over all nine nodes:

| Threads | 1,000 counts/s | Updates alone | Saturated |
|---|---|---|---|
| Count workers | 9.6 to 10.1 | | 14.6 to 17.9 |
| Event loops | 3.8 to 4.1 | 0.7 to 0.9 | 2.3 to 2.4 |
| Applying | 1.8 | 1.1 to 1.4 | 1.8 to 1.9 |
| Young collections | 0.7 to 0.8 | 0.1 to 0.3 | 1.2 to 1.6 |
| HTTP | 0.7 to 0.8 | 0.1 | 1.4 |
| Log | 0.5 | 0.3 to 0.4 | 0.4 |

The p99 fell from about 116 ms to between 30 and 54, but the saturated rate is 4 to 19% below that of the release's preceding run. A count takes the workers 9.4 to 10 ms at both rates, so larger passes gain nothing here. [count-costs.md](count-costs.md) continues this.
