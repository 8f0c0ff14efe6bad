# 1,000 real nodes

## The question, written before the run

Do 1,000 nodes with TLS and tokens survive a sudden start, an overload, the loss of a zone and a restart of all, with bounded connections?
Release 0.3.0 [collapsed](reproducing-the-collapse.md) at the first of these. Its fixes hold in the simulator, whose costs of cold code are guesses, and one machine of 32 cores runs at most 50 processes.
The smallest cluster that holds 1,000 JVMs and the data is the `wide` profile: 25 nodes on each of 40 machines of 8 cores and 32 GiB, and 6 machines for the load.

The question of the second run, written before it: with the fixes below, do the connections stay bounded at a sudden start, and what does the cluster then carry?

[docs/scale.md](../docs/scale.md#1000-nodes) has the table of [the third run](#the-third-run). The first two took 119 and 101 core-hours, on different machines. **The cluster no longer collapses, and misses its goals.**

## The first run

It had a temporary limit on the optimizing compiler, which [made it slower](warm-start.md#a-third-of-a-core). Its answers were not checked.

| Step | Result |
|---|---|
| The load | 202 s |
| At once 1,000 counts/s and 500,000 updates/s | Nearly every request failed for 50 s, and over 60% after 90 s. The median node had **1,598 connections**, and the nodes opened 25,000 per second |
| After a minute without load: 200 counts/s | p50 205 ms; 90 connections |
| 1,000 counts/s | 398 answered per second. The replicas evaluated 1.6 times as much as those needed |
| A zone cut off for 65 s, at 100 counts/s and 100,000 updates/s | No count failed; p99 957 ms at the cut. The repair sent 600 MB/s, and raised the count p99 to 2.7 s. 32 updates failed |
| A restart of all nodes, then that load | Counts failed for 20 s. A hub was declared dead while it ran |

## Causes and fixes

| Cause | How I knew | Fix |
|---|---|---|
| A root's stall notice made the entry node probe the voters of the root's slice, which is every node. After three late roots it became a root itself, and then each cell's aggregator. The search for substitutes covered all 96 roots | The median node suspected 4 nodes per second, although it ran no round. In `BoundedFanOutTest`, late messages gave the median of 72 nodes 71 peers | At most five substitutes. No entry node replaces a root, and a caller bypasses at most two cells, with the budget that writes already had |
| A probe that took over 200 ms repeated the request at another root, although every count took 700 ms | Entry nodes hedged 115 of 385 counts/s | A delegate stays unless its probes take two thirds of the typical latency, or it is silent for twice its last round trip |
| Such a duplicate counted as a repeated expression after 250 ms, so replicas exchanged its results | 363,000 received results per second, in a workload without repetition | The limit is 1 s |
| After the restart, a cold hub began 1,000 TLS handshakes while 1,000 nodes connected to it | Its sockets swung between 345 and 2,571 for three minutes, and the controller listed it as down four times. The handshakes are my inference; it had no profile | A node opens, and accepts, at most 8 connections per turn of its event loop |

The simulator's sudden start had missed the first cause. I guess that its nodes are never silent for the 250 ms of a stall notice, as real ones are in their first handshakes.

The price of the first fix is availability. An entry node that reaches none of its roots fails the count, even if it could reach the replicas. Up to 50 nodes nothing changes.

| Option | Why not |
|---|---|
| Entry nodes may still become roots, but not aggregators | That is 32 connections each, but 1,000 roots share no batch, so the aggregators would get hundreds of times the requests |
| A token bucket for hedges | It exists, but each of 1,000 entry nodes starts with 16 tokens and sees one count per second |
| A limit on unfinished handshakes | Peers that are cut off would hold its slots for 30 s |

## What the fixes gained

They were measured only together, and with the change of the compiler's options.

| The sudden start | First run | Second run |
|---|---|---|
| The median node's most connections | 1,598 | 262 |
| Connections opened per second, in the worst 20 s | 25,000 | 3,600 |
| Answered counts/s in seconds 30 to 50 | 1 | 490 |
| No update fails after | Not within 90 s | 70 s |
| Received results per second at a steady 1,000 counts/s | 363,000 | About 8,000 |

The restart was not better: a fifth of the counts still failed after 30 s, while C2 took 70 cores. I could not tell whether a hub was declared down, since my copy of the controller's log was cut off.
So the pacing of connections is unconfirmed.

## The second run

Commit a21e017d. It was founded in 95 s and loaded in 175 s. Of the first three rows, 500 answers and the final tag sizes were checked, and none was wrong. Latencies are p50 / p99 in ms.

| Offered, with 500,000 updates/s unless noted | Counts/s | Count latency | Updates/s | Update latency | Median connections | Cores of 320 |
|---|---|---|---|---|---|---|
| 1,000 counts/s, the first 120 s after the load | 433 | Failed | 316,000 | Failed for 70 s; 462 / 1,933 in the last 10 s | 262 | 200 |
| 200 counts/s | All | 164 / 738; 87 / 189 in the last 5 s | All | 322 / 1,134 | 58 | 130 |
| 1,000 counts/s | 627 | Failed | All | 367 / 814 | 57 | 179 |
| The same from new clients, with 3,000 instead of 300 counts in flight | 260 | Failed | 94,000 | Failed | 110 | 243 |
| 5,000 counts/s | 610 | Failed, mostly with 429 | 447,000 | 719 / 1,920 | 116 | 201 |
| 300 counts/s and 2.5 million updates/s | All | 233 / 587 | 1.5 million | 2,551 / 13,303 | 117 | 153 |
| 300 counts/s | All | 185 / 397 | All | 463 / 1,694 | 115 | 129 |
| The same for 50 s, with a zone cut off for 15 s | 290 | 4% failed | 364,000 | 15% failed | 122 | |
| 100 counts/s and 100,000 updates/s, the first 30 s after a restart of all nodes | | 20% failed | | Failed | | |

## What remained after it

- **Counts need admission at the roots.** With 3,000 in flight from new clients, the replicas evaluated about 3 million counts and ranges per second, five times what the answers needed, and the mean count spent 1.7 s in
  a worker's queue. Updates fell to a fifth. Even with 300 in flight, a quarter of the evaluations are duplicates.
- **The fixed costs are high.** A count of one range of 262,144 users takes 40 to 50 µs, a fifth of it for compiling the expression on each node. At 200 counts/s, event loops take 58 cores, with a flat profile.
- **The compiler.** A node needs over 50 CPU seconds of it, which is 160 s of all 320 cores. No setting makes 25 nodes on 8 cores both ready and compiled within 60 s.
- **A zone's loss** at 300 counts/s and 500,000 updates/s failed requests for 30 s. It was not analysed.
- Exports, breakdowns and changes of tokens still contact most nodes.

A check of the answers ran on one load machine at the lowest priority during the second run's last six rows.

## Handshakes, and relays that fail

The second run's updates failed for 70 s after the sudden start, and for about 8 s at the cut of a zone. Both have one reason: at 100 updates/s, nearly every update is the first of its entry node in 10 s.

**The simulator's guess of 1 ms per new connection was ten times too low.** I connected to a fresh node of one core with mutual TLS, on a busy machine:

| Handshakes | The first | The next 10 | 60 | 100 | 300 |
|---|---|---|---|---|---|
| Event loop, ms each | 196 | 16 | 10 | 7 | 5 |
| Compilers, ms each | 147 | 26 | 10 | 4 | 1 |

So a relay spends its whole loop on the 100 entry nodes that connect per second, and a root needs about 7 s for the 1,000 of the first second. Both look silent, and their substitutes get the same treatment.
A late update also opened a second connection to each relay, for its ping.

Each row is one run of `testkit/simulate overload --nodes 300 --connection-nanos 12000000 20:0:0 15:100:100`, and adds to the row above.

| Change | Answered counts/s and updates/s, in seconds 10 to 15 | Median connections |
|---|---|---|
| None | 0, 0 | 184 |
| `ConnectionKeeper` opens the connections of pings to two relays per cell and two arbiters, and the arbiter reports silent relays | 105, 43 | 71 |
| Frames to a relay use that connection too | 125, 95 | 58 |

The connections to roots and aggregators came afterwards, and have no figure of their own. With code that is twice as cold and 15 ms per handshake, the final build serves 97 counts/s and almost no update after 15 s,
but refuses the updates with 429 and stays at 64 connections.

**After the cut of a zone, each entry node had to find the silent relays itself.** That took a second, which made its update late, and four late updates block a range at the arbiter. So nearly all updates waited
until the controller had declared the relays down. Now the arbiter pings the relays and names the silent ones in each permit.

| `--cores-per-node 1 --cold-slowdown 1 --connection-nanos 8000000 --cut-zone Z 16:0:0 6:10:100 8:10:100` | Updates/s in the first two windows of 2 s | Failed | Worst p99, ms |
|---|---|---|---|
| Before, zone 1 | 13, 11 | 83 | 4,658 |
| The second row above, zone 1 | 94, 111 | 0 | 1,462 |
| The final build, zones 0 and 2 | 72, 128; 103, 97 | 0 | 1,819; 1,473 |

| Option | Why not |
|---|---|
| Verify certificates on another thread | Built and discarded. It took a quarter off the loop, and raised the total by a quarter |
| Clients use a subset of the nodes | A user can do that with the list of URLs, but many clients still reach all nodes |
| A second arbiter while the first is silent | Not built. Its window would start at four updates, in the middle of an election |
| Updates pass through a few roots, as counts do | Not built. It would save 60 connections per node, for another hop and another role |

## The third run

Its question, written before it: with open connections, reports of silent relays and the admission of counts at the roots, do 1,000 nodes pass a sudden start, an overload, the loss of a zone and a restart of all?
The simulator's costs have been wrong once, and one machine cannot hold 1,000 processes.

**The answer is no.** The run took 112 core-hours. Its machines needed 1.4 to 1.5 times as long as the second run's to found the cluster and to load it, and it had 3,000 counts in flight from the start. So only large differences say anything.

| | Second run | Third run |
|---|---|---|
| The median node's most connections at the sudden start | 262 | 125 |
| Updates fail after the sudden start | For 70 s | For about 80 s, 97% of them with 429 |
| Saturated counts/s | 610 to 630 | 470 to 490 |
| 1,000 counts/s with 3,000 in flight: counts/s, updates/s | 260, 94,000 | 473, all; but not from new clients |
| Failed updates and counts in the measurement with a zone's cut | 15% and 4% of 50 s | 1.5% and 20% of 70 s |
| Failed counts after the restart | 20% of 30 s | 5% of 40 s |

- **The handshakes were not the only cause of the failing start,** although the simulator had suggested it. The optimizing compiler took 40 to 62 cores throughout the first 90 s, the event loops 72, and all 2,000 warm-ups were abandoned.
  The controller declared nodes down 105 times about 20 s into it.
- **The zone's loss is now worse for counts.** 96% of their failures were 429. I guess that two zones could not carry 300 counts/s, which is two thirds of what three carry, and that the returning nodes' catch-up prolonged it.
  The controller declared the zone down only after 14 s.
- **The connections have a new peak:** a median of 236 after the founding, and 272 after the restart, from samples every 3 s. The second run has no such samples. The controller declared nodes down 645 and 1,233 times in those phases.
  I suspect `ConnectionKeeper`, which follows each change of the eligible delegates while the old connections stay for two minutes. It could close them, or wait for a stable member list; neither was tried.
- No event loop took over 0.4 cores for 18 s, and no machine was fully busy while counts were saturated. What limits them was not found.

Since the question does not hold, `full` and the 990 machines did not run.
