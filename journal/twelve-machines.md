# The analyst workload and 10 million updates/s on 12 machines

## The questions, written before the run

1. Does `analyst-quarter` answer 3,000 counts/s across a network, through faults, and beside a refresh of its tags?
2. Does `compact` take 10 million updated pairs per second?

On one machine, three nodes hold every range, so no count or update crosses replica groups, and the load generator takes the nodes' cores.
Both profiles are defined on 12 machines of 8 cores and 32 GiB. Six further machines generate the data and the load.

Both answers were no. Each figure is one run of commit 4a587ed6, and the machines took 78 core-hours. [docs/scale.md](../docs/scale.md) has the tables of [the second run](#the-second-run).

## The first run

Latencies are p50 / p99 in ms. Of `compact`, 500 answers and the final tag sizes were checked, and none was wrong. The analyst workload's answers were not checked.

| Offered counts/s | Offered updates/s | Counts/s | Count latency | Updates/s | Update latency | Cores of 96 |
|---|---|---|---|---|---|---|
| 1,000, right after the load | 500,000 | All | 134 / 416 | All | 124 / 376 | 58 |
| 100 | 3 million | All | 134 / 363 | All | 203 / 884 | 43 |
| 100 | 6 million | All | 324 / 716 | 5.3 million | 700 / 6,351 | 59 |
| 100 | 10 million | All | 249 / 622 | 5.2 million | Failed | 57 |
| 100 | 500,000 | All | 37 / 107 | All | 46 / 149 | 20 |
| 3,000 | 500,000 | 1,365 | Failed, with 429 | All | 125 / 276 | 72 |

| Offered counts/s, with 80% repeats unless noted | Counts/s | Count latency | Update latency | Cores of 96 |
|---|---|---|---|---|
| *With 750,000 updates/s, all acknowledged* | | | | |
| 3,000, right after the load | 799; 1,170 in the last 10 s | Failed, with 429 | 151 / 1,028 | 70 |
| 1,000, all new | 948 | 786 / 5,120; 0.7% failed | 185 / 451 | 84 |
| 1,800 | 1,312 | Failed, with 429 | 215 / 467 | 73 |
| *600, with 450,000 updates/s: the worst 10 s of each event. No request failed* | | | | 42 |
| Steady | All | 37 / 108 | 73 / 163 | |
| A node's pause of 2 s | All | 43 / 127 | 77 / 1,495 | |
| A node is cut off for 6 s | All | 43 / 155 | 84 / 1,355 | |
| A disk is limited to 40 operations/s for 8 s | All | 38 / 100 | 74 / 157 | |
| A zone is cut off for 12 s | All | 48 / 212 | 107 / 1,211 | |
| That zone returns | All | 55 / 808 | 102 / 374 | |
| A node is killed, and is ready 81 s after its start | All | 63 / 171 | 117 / 1,223 | |

## The machines

Two of the twelve evaluated a quarter to a third as many counts as the others at the same CPU use, and the hosts withheld 5 to 15 of the 96 cores. An earlier run of `compact` had other machines, no TLS and 8 GiB heaps.
So the comparisons with it below show where to look, and prove no regression.

## Counts of the reference workload

| | 1,000 counts/s | Saturated, at 1,365/s | The earlier run, saturated at 3,082/s |
|---|---|---|---|
| Counts per pass over a range | 16 | 52 | 110 |
| Worker time per count and range, µs | 100 | 93 | 60 |

Three times the counts per pass saved almost nothing. Above 200 ranges, one root runs all rounds, and its event loop took 0.7 to 0.8 cores. At 1,000 counts/s, the mean count spent 55 of its 130 ms in the
round trips to and from that root, 30 in evaluation and 21 before a hedge or a retry.

## Updates

| Offered pairs/s | Acknowledged | Apply | Collector | Event loops | Checkpoints |
|---|---|---|---|---|---|
| 0.5 million | All | 3.3 cores | 1.9 | 4.4 | 1.3 |
| 3 million | All | 12.3 | 7.6 | 7.6 | 4.2 |
| 10 million | 5.2 million | 17.3 | 16.0 | 8.2 | 4.3 |

The limit was not the sum of the cores, of which a third were idle. The slow machines had handed their leaderships over, so two nodes led 66 and 67 of the 402 ranges, and the busiest loop took 0.87 cores.
The collector takes as much as the apply step at saturation. The excess waited or got 429, and the next measurement was steady.

## The analyst workload

A new count took 62 ms of worker time, and a count of the mix with 80% repeats 39 to 56 ms. The goal allows about 17. In the overload right after the load, goodput rose from 660 to 1,170 counts/s over 40 s.
I guess that refused audiences lose their stored results, but did not test it.

## Failures

- **The load took longer than the 330 s that I had allowed,** at 60 million pairs/s. `bench load` cannot continue, so I repeated it, with 48 instead of 24 bundles in flight.
- **That repetition filled the disks of two nodes.** They had 24 GB, of which segment files in use took 12 to 14 and the log 0.3. The other 10 GB returned when the import ended. The slowest machine received 20 GB of snapshots meanwhile,
  so I suspect the files that its leaders kept for those. Two ranges acknowledged nothing for three minutes, and the import failed.
  It also split the ranges, from 25 to 40 replicas per node, although it added almost no pair.
- I finished the load after a restart, with a temporary option that skips the first bundles. So the measured cluster had 183 ranges instead of 120.
- The refresh had a sixteenth of its input, and was ended after 115 s with 11% of that replaced. It says nothing about the 15 minutes.
- The run with faults was ended while it read the final tag sizes, so its answers are not checked.

## The second run

Its questions, written before it:

1. Has `compact` regressed? The release and this version run on the same machines, with the same heaps and TLS.
2. With the changes to roots and to the cost of counts, what do `compact` and `analyst-quarter` carry, also through faults?

It ran commit 49c1b50b, with four machines for the load, and took 68 core-hours. The hosts withheld at most 4 of the 96 cores in any minute.

**`compact` has not regressed.** At 3,000 offered counts/s this version answered 2,225 and the release 1,232. At 2,000 both took 79 to 80 cores. The versions ran once each, not alternately. [The admission at the roots](root-admission.md) came between the two runs,
so whether 4a587ed6 had regressed stays unknown. The earlier 3,082 counts/s had other machines and 8 GiB heaps. With 2 GiB the release collapsed at 3 million updates/s, and I ended its run without the observations for a check.

| Cores by thread | Evaluation | Apply | Event loops | Collector | Checkpoints |
|---|---|---|---|---|---|
| Saturated counts | 71.6 | 2.6 | 4.0 | 4.4 | 0.8 |
| 3 million updates/s | 5.9 | 9.6 | 6.2 | 2.7 | 3.1 |
| Saturated updates, at 5.5 million | 5.2 | 17.1 | 8.6 | 11.1 | 5.0 |
| The analyst workload's overload, at 1,732 counts/s | 54.6 | 3.0 | 4.5 | 5.3 | 0.9 |

Reference counts are now limited by evaluation, at 31 ms each. The limit of updates is unchanged and was not profiled.

**The analyst overload converges slowly.** Its goodput rose from about 470 to 2,070 counts/s in 90 s, with a quarter of the cores idle. No measurement was long enough to show where it ends.
A killed node cost more than a cut one: the worst p99 came 5 to 15 s after its restart. That was not analysed.

The first load left up to 2.5 GB in a node's deleted, open files, and at least 11 of 24 GB free. It was not repeated, so [the limits on a lagging node's disk space](bugs/lagging-node-fills-disks.md) are unconfirmed at this size.
The nightly refresh did not run: its input has 5 billion rows of CSV, and a machine has 24 GB of disk.
