# The write path

## Problem

A request of 5,000 scattered pairs touches every range. It must be applied once per range, through splits and leader
changes, and its error must say truthfully what may still apply. On small VMs a message and its reply cost about 100
microseconds, so a flat fan-out to 200 nodes would block the entry node's event loop for 20 ms.

## Batch encoding

The plan was a string table per batch. A range's share of a scattered request is about 80 updates with mostly distinct
tags, so a table saves little, and cutting a batch would mean renumbering. Names are inline instead, and ID blocks carry
absolute chunk indexes, so a cut is a byte copy. A request of the reference workload encodes to 59 KB and is cut into 64
parts in 240 to 280 microseconds on a busy machine. Batches above 256 KiB are cut on a worker. No table variant was built.

## Retries: probe, do not resend

Resending a late part to the other replicas in turn is the obvious design. It was rejected on paper for two reasons: under
overload every reply is late, so it multiplies the load; and each copy sent to a silent node turns `rejected` into
`unknown`. Instead a late reply starts one search per range, shared by all requests, which probes the members with small
messages. The part is sent again only when another node claims the leadership. The same probes tell an election (a majority
answers) from a lost majority (it does not).

Nine processes on one loaded machine, one sequential writer without client retries:

| Fault on the range's leader | Stall of the first write | Next write |
|---|---|---|
| Pause, four runs | 1,030, 752, 1,199, 991 ms | 6 to 22 ms |
| Kill, one run | 517 ms | 6 ms |
| Second of three replicas killed | 503 after 2,796 ms, `unknown` | 503 after 102 and 128 ms, `rejected` |

Three details were needed for `rejected` to be true:

- A duplicated frame could be refused once and applied once. Receivers drop duplicates by a window per stream.
- A part that is cut again inherits "may apply" from every unanswered attempt of its parent.
- The first version returned 409 as soon as any range reported a stale sequence. That hid failures of other ranges, and the
  Kafka consumer relies on 409 meaning that nothing is missing. Now 409 is returned only if nothing else failed.

The pool of the coordinator's own producer IDs was at first bounded only by memory. A burst could then have created 16,000
IDs per node, and a range that remembers 100,000 refuses new producers for a day. It is now limited to 1,000.

## Large clusters: a relay per span

Forwarding whole requests to a few coordinators leaves the 20 ms fan-out in place, on nodes that also run replicas. So the
entry node cuts the ID space into at most 2 * sqrt(nodes) spans, and a fixed relay per span runs the same dispatcher for
all entry nodes. A sender pauses 0.3 ms per frame between flushes, which is what makes parts share frames; a window of frames
in flight would let one stalled range delay the others on its node.

Simulated network, 400 ranges, 100 requests that each touch every range, from random nodes (`WriteFanOutTest`):

| Nodes, requests/s | Design | Frames per request | Most receivers of one node | Node pairs used |
|---|---|---|---|---|
| 200, 100 | direct | 199 | 199 | 16,318 |
| 200, 100 | relays | 426 | 40 | 2,662 |
| 200, 1,000 | direct | 197 | 199 | 16,318 |
| 200, 1,000 | relays without pauses | 426 | | |
| 200, 1,000 | relays | 123 | 40 | 2,662 |
| 1,000, 100 | direct | 400 | 400 | 37,561 |
| 1,000, 100 | relays | 448 | 57 | 5,091 |

At a low rate relays double the frames, because a span follows IDs and so a node with two leaders hears from two relays.
Grouping by node would avoid that, but the relay would need its own state to merge replies. Raft frames outnumber write
frames about six to one in the full simulation, so the simpler design stayed. Relays start at 32 nodes. In the simulation a paused relay delays
the first request of each entry node by less than 200 ms. Spans were later replaced by cells; see [update-cost.md](update-cost.md).

## Profile

Nine nodes on one oversubscribed 32-core machine (load average about 40), 2^24 users, 500,000 updates/s through one entry
node, Java Flight Recorder on that node:

| Share of Java samples | Where |
|---|---|
| 35% | applying entries to the delta, on the event loop; finding the tag alone is 20% |
| 10% | checkpoints and compaction |
| 14% | parsing JSON and encoding the batch |
| 6% | the record codec |
| 5% | `bitmap.ids` on the event loop: cutting, checking and iterating batches |
| 1.4% | the coordinator's state machine |

The coordinator is not the limit; cache misses in the tag lookup of three replicas were. This profile predates the flat delta.
