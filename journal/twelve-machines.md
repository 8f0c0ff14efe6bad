# The analyst workload and 10 million updates/s on 12 machines

## The questions, written before the run

1. Does `analyst-quarter` answer 3,000 counts/s across a network, through faults, and beside a refresh of its tags?
2. Does `compact` take 10 million updated pairs per second?

On one machine, three nodes hold every range, so no count or update crosses replica groups, and the load generator takes the nodes' cores.
Both profiles are defined on 12 machines of 8 cores and 32 GiB. Six further machines generate the data and the load.

[docs/scale.md](../docs/scale.md) has the tables. Both answers are no. Each figure is one run of commit 4a587ed6, and the machines took 78 core-hours.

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
