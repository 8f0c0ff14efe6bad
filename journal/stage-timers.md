# Stage timers

## Problem

On 200 machines two thirds of a count's latency could not be attributed. The only timers were those of the whole HTTP request and of a log batch.

## Options

| Option | Result |
|---|---|
| A timer per stage on the node that runs it, and their recent maxima in the slow-query log (commit e78a1d9) | Rejected. A count waits for the slowest of up to 200 replies, so the distributions of all nodes do not add up to its latency. The maxima also belong to other requests |
| Sampled spans, sent to a collector | Not built. It needs another service, and misses most slow requests |
| Each reply carries the stages of its critical path | Chosen |

A node keeps the stages of the reply that completed its round, and charges the rest of that round trip to the network. So the stages add up
to the latency exactly, and no clocks are compared. A reply grows by about 25 bytes. `StageTimesTest` delays one kind of message at a time, and checks
that the delay appears in its stage.

## Limits

- The network stages include the time in a socket buffer while an event loop is busy.
- A request that times out has had no decisive reply, so its time is in `other`.
