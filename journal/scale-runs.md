# Bottlenecks on 36, 200 and 990 machines

This follows [pacing.md](pacing.md) and [cells.md](cells.md). [docs/scale.md](../docs/scale.md) has the hardware and the results. Each
comparison is one run per side, and some rehearsals on 36 machines were stopped before their check. The builds named 13c482e and
154c432 were made just before a rebase, and lack the few unrelated changes that it added.

## Where the CPU goes

200 machines of 2 cores, commit 154c432, from `/proc` every 5 s. Cores on the median and the busiest machine.

| Threads | 1,000 counts/s | 2,000 | 3,000 |
|---|---|---|---|
| Whole machine | 0.70, 1.20 | 0.95, 1.27 | 1.28, 1.57 |
| Evaluation | 0.30, 0.43 | 0.52, 0.77 | 0.78, 1.06 |
| Event loop | 0.09, 0.29 | 0.09, 0.29 | 0.10, 0.29 |
| Young collections | 0.00, 0.21 | 0.04, 0.17 | 0.10, 0.22 |
| Taken by the host, in addition | 0.01, 0.34 | 0.01, 0.39 | 0.02, 0.51 |

Messages no longer grow with the rate; evaluation does. 8,000 counts/s would take both cores for evaluation alone. Saturation comes
at two thirds of the CPU, because a count waits for the slowest node, and 300 connections carry 3,000 counts/s only up to 100 ms.
In a JFR profile on 36 machines the top methods were `ValueLists.scatter` (11%), the two bitset unions (19%) and `loadStreams` (6%).

Tried against the tail, on 36 machines:

| Attempt | Result |
|---|---|
| I suspected stalls of the host, since single nodes took 50 to 70 ms for a few jobs | Wrong. Real-time threads on all 72 cores woke over 15 ms late four times in 22 s |
| 3 GiB instead of 2, pre-touched, on huge pages | p99 55 against 66 ms at 1,000 counts/s, and 124 against 101 at 2,000: no clear gain |
| 64 instead of 8 batches in flight at a root, whose batches varied from 1 to 80 jobs | No gain shown. With three cells the roots then sent often enough to put second aggregators to work, so a root now pauses as long as an aggregator |
| Niceness of the loop and the workers, switched every 10 s at 2,400 counts/s | p99 81 to 162 ms at 0 and 0; 90 to 227 at -10 and 0; 58 to 70 at -10 and -5. Latency was still falling with warm-up, so this is only a hint. Workers stay at 0, since they would starve the compiler that they wait for |

The loop keeps -10, because an aggregator's timer had seen only 200 ms of a round of 1,900 ms. Its one visible gain is in the next table.

Count latency seemed to peak every 4 s, at 150 to 390 ms. Folding the samples showed a period of 2 s, in step on all machines, which no timer of
the nodes is. Commit fa14a2d at 1,000 and 2,000 counts/s, folded into steps of 250 ms, as means over 200 machines:

| | Six steps | The other two |
|---|---|---|
| Count latency, ms | 62 to 70 | 98, 113 |
| Other processes, mainly the network tunnel and the guest agent, cores | 0.21 | 0.35, 0.30 |
| The node's event loop, cores | 0.13 to 0.14 | 0.14, 0.14 |
| Its collector and background threads, cores | 0.03 to 0.04 | 0.03, 0.03 |

So the cause is outside the node. One pattern remains unexplained. A few percent of updates take 200 ms longer
during the first two minutes of a load generator, which suggests TCP retransmission on new connections.

## 300 exports

Every plan was a round of its own from its entry node to all nodes. The debug log of `Round` showed aggregators hedging most requests,
and their substitutes running rounds too. Plans now go to one delegate per cell, which batches them.

| 36 machines, 1,500 counts/s | Count p99, ms | Update p99, ms |
|---|---|---|
| First exports after a restart | 4,034 | 1,380 |
| The same again, with compiled code | 572 | 516 |
| First exports, loop at niceness -10 | 4,403 | 526 |
| **First exports, plans by cell** | 569 | 238 |

On 200 machines at 2,000 counts/s, the start of the exports still queues about 1 s of counts, which takes 9 s to drain. The 30 stalled
streams still pin all ranges directly.

## A lost zone, and imports: the first attempt

[zone-loss.md](zone-loss.md) continues this.

| Cause | Found by | Change |
|---|---|---|
| The client learned of each lost node from one delayed request | Reading the code | Three failures without an answer make it suspect the zone |
| A root probed aggregators only against the median reply, which never comes when all are lost | Reading the code | It probes against the typical latency |
| The client gave all turns of a suspected zone to the next node, which refused 90 counts/s | Counters per node | The turn advances past skipped nodes |
| Callers went through all delegates and relays of a slow cell, and each ran its own rounds | CPU per node: five event loops of one cell at 0.35 to 0.47 cores, with their machines saturated, while the median machine was at 30% | A substitute is replaced only after 600 ms of silence |
| Hedged rounds hold no slot, so a late cell got the full rate of rounds | Reading the code | The pause grows with the unfinished rounds |

The last three were applied together, on 200 machines:

| Scenario | Before | After |
|---|---|---|
| First cut of the aggregators' zone, 1,300 counts/s | 72% of counts failed | 67% failed |
| Second cut of it | 15% failed | none failed; p99 2.0 s |
| Import, 2,000 counts/s | 64% failed in the worst 15 s | none failed; p99 2.7 s, with an import of half the size |

All three collapses were in the same cell. Its relay used 1.3 cores where the median machine used 0.8, and the host took up to a third
of a core from another member. In the last one the two relays and two aggregators were saturated, with a quarter of a core in the
compiler and 0.7 cores outside the process, and the relays' logs were idle. I suspect the pings, resends and leader searches of all 133
entry nodes, which nothing limits in sum. The cut that was profiled did not collapse, so that is unconfirmed.

Not tried: choosing roles by a machine's speed; keeping substitutes compiled with a small share of the traffic; a budget for probes that
falls with the node count; a limit on imports per cell.

## A cold cluster

300 counts/s directly after the first load of 36 machines failed for 30 s. The machines were saturated and the optimizing compiler got a
third of a core. A ramp from 20 counts/s avoids it. Each restart of all nodes also split ranges, 811 to 885 and 1,031 to 1,057 on 200
machines, for the reason given in [placement-policies.md](placement-policies.md). Ranges never merge.

## 990 machines: the first load failed

| Seconds after founding | Ranges | Most replicas on a node | Stored, GB | Nodes down |
|---|---|---|---|---|
| 36 | 265 | 132 | 2.4 | 0 |
| 96 | 463 | 127 | 7.8 | 0 |
| 125 | 463 | 127 | 7.8 | 0 |
| 155 | 467 | 131 | 4.2 reported | 688 |

Imports failed with "no leader with a majority". The mean was 1.4 replicas per node. The likely cause is that new ranges received data
before they had left the three nodes of the first range, and that these one-core nodes also run the controller. No logs were collected,
and a script that called `init` before the first node listened had used up the time for a second attempt. 36 one-core machines with the
same data per node loaded in 69 s, also with timeouts, and served 1,000 counts/s with a p99 of 200 ms.

[placement-policies.md](placement-policies.md) has the causes that the simulator found, and their fixes.
