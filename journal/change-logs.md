# Repeats that probe less

## Problem

On `analyst-local`, a [repeated count](repeated-counts.md) cost the workers 5.5 to 7 ms, a third of a new one. At 2,400 a second that is 14 cores; the target leaves about 2 ms.
[stored-columns.md](stored-columns.md#method) has the method. Here 7,800 audiences repeat every 6.5 s, 150 per version, with a budget of 10%. Times are µs per repeat in a range without the newest users.

Counters and a profile gave the cost of one probe on this machine: **26 ns in a bitset, 70 in a list and 90 in a column of six digits.** The code assumed 5 and 10. Nearly every probe misses the caches and the TLB.

## Steps

| | Narrow | Visits | Threshold of visits | Event | Of an event | Wide | Very wide | Mix, with its scans |
|---|---|---|---|---|---|---|---|---|
| Before; share that scans | 36 | 79; 20% | 107; 21% | 113 | 128 | 138 | 674 | 96 |
| Names resolved once per node, factors by observed selectivity, columns, a higher limit of edits | 29 | 221 | 293 | 111 | 113 | 118 | 598 | 103 |
| Logs with histories, and a cache of each column's codes; not timed apart | 20 | 73 | 85 | 99 | 97 | 89 | 340; 13% | 60 |

Scans are counted at 450 µs, and at 4 ms for very wide counts. The rows are separate runs within 20 minutes.

**The first step made it slower.** A window that ends today has 5,500 edited rows per range. Probing those in a column reads all six digits, as a scan does, but at random.

## The log

| Option | Verdict |
|---|---|
| A log per stored set, as before | Serves only the windows that are stored whole: 70% of the windows of visits at best, and none after a new day until they are stored again |
| The log of a stored part of the window | Exact for `ANY`. For a threshold, a third of the rows remain |
| Bitsets of the edited rows for all popular tags | Evaluating is then trivial, but each tag's state at each edit needs the same probes, for hundreds of tags |
| **One log per family of tags, whose entries have the row's bits of all its tags** | Each edit is probed once for all counts. Any window and threshold is then a population count per entry |

A log is built backwards from the edit stream, so the first repeat that earns it can use it. It pays for each edit, so it loses the cost of catching up from its score, and is discarded below 0.
That keeps the logs of visits, ages, incomes, countries and 10 to 17 of the 400 kinds of event. A replace or a drop spoils only the windows that hold that tag, so the drop of the oldest day costs nothing.

## The ranges of the newest users

They get 25 times the edits, and a scan is cheaper for nearly every count. Finding that out by reading edits up to a limit cost 130 to 220 µs, beside 300 for the scan. Now a plan remembers its cost per edit of the whole range,
mostly from the other ranges, and the estimate of its last scan. Their ratio refuses in constant time. Attempts then took 70 µs on average, in a run where only one other range taught the plan.

## A bug

A plan keeps its tag IDs while the dictionary has the same number of names. But the dictionary counts a name before it can find it. A plan that was resolved in between would have lacked that tag until the next new name.
I found it by reading, and no test can stop the dictionary there. A plan now looks its missing names up at each use.

## Names

In a cluster, the ranges of a frame start on all workers at once, and each looked up the same names, for the plan and again for the check for unknown tags. That was a tenth of the workers' time at a quarter of the users.
A job now resolves its names once, with overlapping cache misses.

## Tests

Seventeen planted bugs in columns, saturating counts, logs and resolved plans each fail `ReuseTest`. Two survived at first: no count had a position that the log had overwritten, and none read a version older than the log.
`StoredSetsScenarioTest` finds three of them in the simulator, through a failover, a split and moves; the others were not tried there.
