# Fan-out of counts

**Problem.** On small VMs a request and its reply cost the sender about 100 microseconds. A count that enters at any of
200 nodes and asks all the others costs as much in messages as in evaluation, and queries that enter at different nodes
do not batch by themselves.

## One mechanism for all designs

A *delegate* takes jobs and a set of ID intervals, batches them with those of other senders, runs a whole round of the
read protocol, and returns one sum per job. Any node can do that, so a late delegate is hedged like a replica.

| Design | Path |
|---|---|
| direct | entry node, replicas |
| forward | entry node, one of a few coordinators, replicas |
| tree | entry node, an aggregator for each of about sqrt(nodes) slices, replicas |
| forward and tree | entry node, one of a few roots, aggregators, replicas |

In the measurements up to 27 nodes a delegate waited 300 microseconds per message sent before its next batch, which keeps fan-out to a third of its event
loop. Delegates report how many of them the request rate needs (1,500 requests/s each). A slice is the ranges with the
same min-hash of their voters, because a contiguous interval would lie on nodes all over the cluster.

## In the simulator

`FanOutTrafficTest` with the real placement; counts enter at random nodes; no updates. Simulated nodes have no CPU cost,
so the latency is only hops and pacing. "Pairs" are requests with their replies.

| Nodes, ranges, counts/s | Design | Pairs per count | Pairs/s, median / busiest node | Peers, median / most | p99, ms |
|---|---|---|---|---|---|
| 200, 801, 3,000 | direct (pacing of 200) | 196 | 5,889 / 7,082 | 199 / 199 | 50 |
| | forward | 6 | 89 / 7,146 | 3 / 199 | 71 |
| | tree | 70 | 1,153 / 6,749 | 19 / 108 | 24 |
| | forward and tree | 21 | 281 / 4,716 | 4 / 199 | 32 |
| 1,000, 1,601, 1,000 | forward | 28 | 28 / 14,768 | 3 / 999 | 454 |
| | tree | 147 | 144 / 5,060 | 32 / 681 | 29 |
| | forward and tree | 124 | 102 / 5,909 | 3 / 658 | 37 |

The design expected forwarding to win at 200 nodes. It sends the fewest messages, but one thread needs 20 ms for a round,
and pacing it pushes p99 past 50 ms before any evaluation. I expected the plain tree to win instead. But every entry node
sends to every aggregator, so aggregators must be multiplied to take the requests, and each copy repeats the fan-out.
Forwarding first removes that. Pacing of 200 instead of 300 microseconds cost the tree 94 pairs per count instead of 70,
for a p99 of 20 instead of 24 ms.

## On 27 VMs of 2 cores

54 million users, 206 ranges, 70,000 updates/s; one run of 6 to 8 s each, before the fixes in [hedging.md](hedging.md).

| Design | p50 / p99 at 1,000 counts/s, ms | p50 / p99 at 500 counts/s, ms |
|---|---|---|
| direct | 1,235 / 3,053 | |
| forward, three coordinators, 8 batches in flight | 165 / 390 | |
| forward, 8 batches in flight | | 34 / 84 |
| forward and tree, 12 and 3 batches in flight | 341 / 723 | 64 / 138 |

At this size each of the six slices still touches about 20 nodes, so the tree only multiplies frames. Evaluation took
0.75 ms of CPU per count and node, which alone limits two cores to less than 3,000 counts/s.

## On 200 VMs of 2 cores

400 million users, 802 to 882 ranges, 500,000 updates/s, counts entering at all nodes.

**Hedging delegates like replicas was unstable.** At only 400 counts/s the cluster sent 300,000 read frames and 9,300 hedges
per second, and p99 over that run was 2.1 s. The sum of the nodes' counters showed it. An entry node sees two counts a second,
so its estimate of the typical latency, which started at zero, stayed far too low. It took the root for late and chose a
substitute; each substitute ran its own rounds, unbatched; and those messages made more delegates late. The simulator has no
CPU cost, so it could not show this.

Now a delegate is replaced only when it does not answer a probe for one typical latency (30 to 200 ms), the estimate starts
from the first sample, callers do not probe a delegate routinely, and roots are added from 500 requests/s instead of 1,500.
Together these gave about 60,000 read frames and 1,200 hedges per second at 1,000 counts/s; they were not measured apart.

The first form of that rule took any message from the delegate as an answer. `CountsUnderFaultsTest` then failed for a delegate
behind a slow network, whose late replies kept it in use. The rule now looks at the probe's own round trip.

**A stale verdict broke tag listings for good.** After a zone had been cut off for 17 s, counts worked but every tag listing
timed out, minutes later too. An inner node of the reduction tree still took a peer for stopped, cancelled its request on the
first tick, and so never heard from it again; the retry built the same tree. The simulator's clusters are too small to have
pairs of nodes that talk for no other reason. A request now gets 250 ms to refute the verdict (`RpcClientTest`).

The two designs, in consecutive windows of 12 s at 1,000 counts/s with equal [pacing](pacing.md):

| Design | Mean count, ms | Mean update, ms | Read frames/s |
|---|---|---|---|
| forward and tree | 145 | 197 | 89,000 |
| tree | 333 (saturated) | 556 | 260,000 |

Plain forwarding was not run at this size.

## Choice

Direct up to 24 nodes, forward up to 48, and above that forward and tree. The limits follow from the cost per message and
the pacing; they were not found by a search. The plain
tree and the switches that select a design are in commit 9f79b8d.

Known costs: the delegates are fixed nodes, which carry up to half a core more than the others. Pages, exports and
breakdowns always go direct, so the node that serves one connects to all replica nodes.
