# Diverting ranges from a node with a backlog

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
