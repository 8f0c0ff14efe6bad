# What the correctness fixes cost

[docs/performance.md](../docs/performance.md#counts-and-updates) has the command and the runs: 69a9d54 against 5b8c4447 on `local`, alternating on an idle machine.
All 719,000 answers were checked, and none was wrong. No update failed. Counts failed only at 5,000/s and, at 69a9d54, in the first 10 s.

| Median of three runs | Change |
|---|---|
| First load | 6% shorter; the ranges of the runs nearly touch |
| Count p50 and p99 at 1,000/s | 2.2 and 3.9 times |
| Update p99 beside those counts | 2.9 times |
| CPU at that rate | 28% more |
| CPU for updates alone | 31% more; the ranges touch |
| Saturated rate of counts | 12% less; the ranges overlap |
| Resident memory at the end | 10% more |

Further figures of those runs, with latencies in ms:

| | 69a9d54 | 5b8c4447 |
|---|---|---|
| Seconds from the command's start to the first measurement, less the load | 34, 32, 27 | 51, 48, 50 |
| Failed counts in the first 10 s | 2,105, 178, 252 | 0, 0, 0 |
| Count p50 there | 3,459, 625, 1,129 | 63, 69, 52 |
| Count p99 there | Over 1% failed | 524, 1,274, 655 |
| Update p99 there | 3,709, 3,501, 4,735 | 714, 1,081, 667 |
| Count p99 in the third 10 s | 32, 30, 36 | 111, 119, 163 |
| Failed counts of about 100,000 at 5,000/s | 34,211, 18,166, 23,784 | 46,062, 26,957, 28,925 |
| Resident bytes per loaded pair and replica | 2.18, 2.17, 2.16 | 2.32, 2.38, 2.41 |

## Earlier measurements

The same command compared 69a9d54 with fa90885. All 732,000 answers were checked, and none was wrong.

| Three alternating runs on an AMD EPYC | Commit 69a9d54 | Commit fa90885 |
|---|---|---|
| First load, s | 78, 54, 57 | 55, 55, 56 |
| Count p99 at 1,000/s in the second 10 s after that load | 84, 145, 85 | 137, 200, 100 |
| Count p50 in the 20 s at 1,000/s | 10, 12, 10 | 17, 19, 18 |
| Count p99 | 32, 50, 34 | 104, 126, 114 |
| Update p99 | 53, 68, 54 | 133, 162, 127 |
| Cores used by the nodes | 16.7, 18.4, 17.0 | 19.7, 20.3, 19.9 |
| Cores for updates alone | 3.0, 2.6, 3.1 | 4.0, 3.9, 3.5 |
| Counts/s answered of 5,000 | 2,629, 2,968, 2,586 | 2,367, 2,484, 2,553 |

| Median of three runs | Change |
|---|---|
| First load | None |
| Count p50 and p99 at 1,000/s | 1.7 and 3.3 times |
| Update p99 beside those counts | 2.5 times |
| CPU at that rate | 17% more |
| CPU for updates alone | 30% more |
| Saturated rate of counts | 6% less; the ranges of the runs nearly touch |

No single fix has been shown to cause this. Three nodes with a quarter of the users show no difference, and nine nodes with half of them gave only noise,
but both ran on a busy machine. Since updates alone cost more too, the reservations of read memory cannot be the only cause.

The measurement of 0.1.0 that this one replaced: it loaded in 80 to 97 s, had a count p99 of 55 to 129 ms, and saturated at 1,597 to 2,021 counts/s.
Commit 218c51d reached 1.48 times that rate, against a goal of 2.

The fixes from fa90885 to 003cfac3 added no visible cost. Three alternating runs of the same command, cut after its first 40 s and without the check of the answers:

| | fa90885 | 003cfac3 |
|---|---|---|
| Count p99 at 1,000/s in the last 20 s, ms | 119, 114, 99 | 105, 108, 114 |
| Update p99 | 173, 129, 151 | 124, 125, 145 |
| Cores used by the nodes | 20.2, 20.5, 20.0 | 19.8, 19.8, 20.9 |
| Failed counts in the first 10 s | 964, 1,630, 67 | 2,462, 456, 3,024 |

## The cause, and the cost of the redesigns of 0.4.0

A later profile found the cause of the threefold p99: `TagBudget.updateUsage` recounts the tag names all the time and retains every range's version meanwhile, so updates copy what they edit.
It is not fixed yet.

Replica identities, `orthant recover`, offsets in each range and the new input rules were timed together against 0.3.0, in three alternating runs of `local`; docs/performance.md has the table.
The steady count p99 was 102 to 117 ms against 111 to 181, and the saturated rate 2,035 to 2,420 against 2,192 to 2,355, so no cost shows there, although attestations now carry identities.
Two figures are worse, by little more than the noise: updates alone took 4.0 to 4.4 cores against 3.6 to 4.0, and the update p99 of the first 10 s after the load was 706 to 1,013 ms against 344 to 649. Neither was profiled.
The comparison has one bias: `bench local` now detaches its nodes, which gives each a scheduling group of its own, and 0.3.0 did not. All 473,691 answers were checked, and none was wrong.

## The fixes after 0.4.0

Each comparison alternated the two commits three times on an otherwise idle AMD EPYC with 32 vCPUs. Each commit loaded its data once, so later runs follow a restart and are not independent. No answer was wrong, and no request failed below saturation.

| Workload | Commit | Count p99 in ms, 0.4.0 | The commit | Update p99, 0.4.0 | The commit |
|---|---|---|---|---|---|
| `local`, 1,000 counts/s | 7f7ee122 | 29, 45, 25 | 27, 23, 27 | 52, 65, 53 | 50, 52, 53 |
| | 0e8e8270 | 33, 32, 35 | 27, 25, 30 | 56, 54, 59 | 51, 49, 56 |
| `analyst-local` with 16 million users, 3,000/s | 03d977ba | 187, 125, 252 | 96, 170, 165 | 75, 57, 81 | 56, 120, 92 |
| The same, 1,000 new counts/s | | 25, 20, 19 | 27, 18, 18 | 52, 64, 38 | 134, 44, 41 |

Saturated, `local` answered 2,613, 2,937 and 2,490 counts/s with 0.4.0, and 2,755, 2,782 and 2,629 with 7f7ee122. Memory per pair was equal. No change aimed at these paths, so I read the differences as noise.
The first analyst run of 0.4.0 met a busy host. The reports in [bugs/](bugs/) give the costs of single operations, such as wide sums and breakdowns.
