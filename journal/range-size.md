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
They did not restore the rate. **Why the workers need 1.6 times the CPU time on large ranges is not known.** The cluster was also still splitting for balance during these runs.

## Options

| Default | Verdict |
|---|---|
| By the node's memory (39205b11) | Halves the reference rate |
| 640 MiB only on nodes of 8 cores or more | Suits both local profiles, but three such nodes with the reference data would get the same 18 ranges |
| By the size of the cluster's data | Ranges never merge, so the first ones stay small |
| By the number of tags, about 640 bytes each | Gives both workloads their size. The controller would need a count that neither a restart nor a new controller lowers, since a lower limit splits all ranges for good. Not built |
| **160 MiB, as released** | No workload is slower for its ranges than before |

`bench local` passes 640 MiB for the analyst profiles, so **their figures, the memory included, are not those of the default.** They were not measured at full size with 160 MiB.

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

The p99 fell from about 116 ms to between 30 and 54, but the saturated rate is 4 to 19% below that of the release's preceding run. A count takes the workers 9.4 to 10 ms at both rates, so larger passes gain nothing here. That is the next thing to profile.
