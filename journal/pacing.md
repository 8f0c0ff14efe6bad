# Pacing messages on 200 small machines

## Problem

The first run of `full` (200 VMs of 2 cores on a tunnelled network, 400 million users, commit 9bcc7f2) answered 369 of 1,000
counts/s while 500,000 updates/s ran. Without updates the same cluster answered all of them with p50 75 ms and p99 155 ms.

A node's process used only 0.6 cores, which suggested idle machines. That was wrong: the VMs were at a median of 85%, since
the kernel and the network tunnel did the rest. Each node sent about 3,000 Raft frames per second. Coalescing per peer did
little, because every update request touches every range, and the parts arrive through different relays at different times.

## A measurement error first

That run, and a whole sweep of settings after it, gave the load generator three URLs. The client uses discovered nodes only
for failover, so three nodes took all HTTP traffic, and one of them was an aggregator too. The sweep was discarded. With all
200 URLs a second problem appeared, described in [fan-out.md](fan-out.md).

## Sweep

1,000 counts/s and 500,000 updates/s. Settings changed at run time every 12 to 14 s, one window each, so differences under
about 30 ms are noise. Latency is the mean inside the nodes. Near 300 ms the 300 connections are full, so that value means
saturation. The answers of these two runs were not checked. Pacing is in microseconds per frame sent.

| Raft | Write | Read | Other | Count, ms | Update, ms | Raft and write frames/s | Read frames/s |
|---|---|---|---|---|---|---|---|
| 0 | 800 | 600 | * | 303 | 156 | 316,000 | 58,000 |
| 1,000 | 800 | 600 | | 298 | 176 | 267,000 | 61,000 |
| 1,000 | 800 | 1,200 | | 280 | 145 | 266,000 | 49,000 |
| 1,000 | 800 | 300 | | 258 | 170 | 265,000 | 86,000 |
| 1,000 | 800 | 600 | * | 211 | 139 | 264,000 | 64,000 |
| 1,000 | 800 | 600 | *, 8 slices | 314 | 167 | 266,000 | 42,000 |
| **2,000** | **1,500** | **600** | * | 147, 183 | 158, 168 | 143,000 | 71,000 |
| 4,000 | 1,500 | 600 | * | 170 | 244 | 91,000 | 111,000 |
| 3,000 | 3,000 | 600 | * | 145 | 197 | 104,000 | 89,000 |
| 3,000 | 3,000 | 600 | *, 28 slices | 156 | 225 | 104,000 | 131,000 |
| 3,000 | 3,000 | 1,100 | * | 185 | 203 | 104,000 | 68,000 |

\* Hedging stays at 5% of requests up to a median reply of 200 ms instead of 30 ms, and a node is probed after 80 ms instead
of 25. Only the first of the two was kept. The default is 15 slices.

Halving the frames cost updates no latency, because their delay had been CPU queueing. Beyond that, updates pay and counts
gain nothing. Pacing of reads hardly matters.

## Result

`Pacing` holds the three values for two cores. How they fall with more cores is a guess, chosen so that a node of four cores
in the `local` profile is barely paced.

The nodes ran ZGC in all runs but the first. With G1 the median node's longest pause was 79 ms under this load and the worst
256 ms; with ZGC 1 ms and 7 ms. A count waits for the slowest of 200 nodes, so `deploy/node` selects ZGC. Its gain in latency
was not measured by itself.

## What is left

T1, T3 and T4 are missed on these machines. Evaluation takes about 0.45 ms per count and node, so 3,000 counts/s would need
1.35 of the 2 cores before any message. Next steps, none tried then; [update-cost.md](update-cost.md) has the first two and today's
settings for writes:

- Cut relay spans by leader instead of by ID, so that a leader gets one frame per request instead of four.
- Send the commit round to one follower only, or drop it with the three-voter shortcut.
- Use about 400 ranges instead of 800, which halves both the peers of a node and the tag lookups of a count.
- Give aggregators no ranges to evaluate.

## Pacing of reads is not the latency

The count p50 on 200 machines is over 40 ms even at 300 counts/s, and a root and an aggregator each pause for 7 to 9 ms, so pacing was the
suspect. On 36 machines the pauses changed every 6 s, three windows each; answers were not checked. The two rates ran different builds.

| Counts/s | Pause | Count p50, ms | p90 | p99 |
|---|---|---|---|---|
| 2,000 | Half, at the aggregator | 56 | 119 | 190 |
| 2,000 | **Unchanged** | 43 | 85 | 228 |
| 2,000 | Double, at the aggregator | 50 | 67 | 91 |
| 2,400 | **Unchanged** | 52 | 84 | 134 |
| 2,400 | Double, at both | 60 | 80 | 112 |

Shorter pauses cost more in messages than they save. Doubling both adds 8 ms, so today's are about 8 of the 52 ms. It shortens the tail, but
lowered saturation on 45 machines from 3,222 to 3,560 counts/s to 2,798 to 3,154, so the pauses stay. The rest of the latency is four round
trips, of which two wait for the slowest of many nodes. On these machines an event loop waits for a core almost as long as it runs: 0.11
against 0.12 cores on the median of 200.
