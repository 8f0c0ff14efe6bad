# Diverting ranges from a node with a backlog

`NodeScores` has replaced the classes named here; see [evaluator-choice.md](evaluator-choice.md#one-score-per-node).

## Problem

A count waits for the slowest node. On two cores, a garbage collection, a compaction or the JIT compiler takes half of a node for
up to a second, and among 200 nodes one always does. [`EvaluatorBalancer`](evaluator-choice.md) reacts over several periods of 300 ms.
A hedge repeats work that is already queued, and is limited to 5% of the requests.

## Decision

An aggregator sends nearly all evaluations of its [cell](cells.md), so it knows each node's queue without a message. `NodeBacklogs` adds
the estimated cost of the open evaluations to the age of the oldest. A range goes to another replica if that gains over 6 ms.

It is off in clusters of up to 24 nodes. There each coordinator sees a fraction of a queue, and diversion moved a third of the
work for nothing ([evaluator-choice.md](evaluator-choice.md)).

A delegate reports 3 ms of load per request, so that other replicas take its ranges and its event loop finds a free core.

## Measurements

The comparison with diversion off, on 27 machines, was not kept, so neither change has a figure of its own. These show what they do.

| Cluster | Observation |
|---|---|
| 36 machines, 2,400 counts/s | Evaluation took 0.03 to 0.36 cores on the six delegates, and 0.53 to 0.87 on the other nodes |
| 200 machines, 2,000 counts/s | Followers made 31,000 evaluations per second; 1,700 ranges per second needed a second pass, and 120 requests were hedged |

Each evaluation on a follower fills a second tag cache. On the 36 machines, the one node that was inspected held 860 MB of cached
tags for 585 MB of segments.

## One slow node still set the throughput

The debug log of `Round` on 36 machines showed the same picture whenever latency rose: one node answered after 200 to 300 ms, and the
other ten after 2 to 40 ms. With 300 connections, all counts in flight wait at that node, and the rest of the cell is idle. Five rules
let that last.

| Cause | Change |
|---|---|
| A delegate took its own backlog for a burst. `BurstGate` then suspended probes and hedges for up to 200 ms, and released one large batch | Only entry nodes detect bursts |
| A large batch was assigned before any backlog showed, as if all nodes were equally fast | `EvaluationCosts` multiplies a range's cost by its node's slowdown in the last 300 ms |
| The aggregator's own workers were the most frequent straggler, since they yield to its loop | They count with a backlog of 15 ms and twice the cost |
| A node that was suspected or 80% busy was never a target, however slow the source | It counts with 20 ms more |
| The requests to one slow node used up the hedge tokens, so hedges came after 160 to 215 ms | No token is needed while three quarters of the nodes have no backlog |

Variants changed every 6 s on 36 machines of 2 cores, with 72 million users and 250,000 updates/s. Each cell lists the count p99 of three
windows, in ms. Answers were not checked. A collection or a busy host can double one window, so only large differences mean anything.

| 2,000 counts/s | p99 |
|---|---|
| The first three changes, with an own backlog of 25 ms | 100, 162, 265 |
| Without the first | 411, 326, 398 |
| Without the second | 494, 267, 97 |
| Without the third | 156, 110, 80 |
| Without all three | 304, 114, 160 |

| 2,400 counts/s | p99 |
|---|---|
| **All five, with an own backlog of 15 ms** | 131, 135, 136 |
| Without the fifth | 113, 335, 126 |
| Without the fourth and fifth | 329, 108, 679 |

The first table is inconclusive: the row without all three is better than the row without the first. The third change showed no gain, and
was reduced and kept for the loss of a zone, where the log had the aggregator 600 ms behind on its own ranges.

Free hedges had a cost. With two replicas left, two slow nodes each got the other's work on top of their own. A hedge now goes only to a
node with under half the backlog. That was not measured by itself.

| Tried and not kept | Result |
|---|---|
| No penalty for a node that loses a hedge | p99 228, 418, 224 at 2,400 counts/s |
| Diverting from a gain of 2 ms instead of 6 | p99 145, 93, 108 at 2,000 counts/s: within the noise |
| Retries at the back of the workers' queue | 3,217 to 3,352 counts/s at saturation on 45 machines, against 3,222 to 3,560 |
| Workers and HTTP threads at niceness -6 | 3,304 to 3,853 counts/s there, but p99 69 to 390 at 2,400 counts/s |
| `-XX:MaxTenuringThreshold=1` on half of the nodes | Young collections took 0.055 cores, against 0.056 |
