# Placement policies

## Problem

Leaders evaluate, so the node that leads the most data sets the latency of every count. Bytes and writes need a looser
balance. A leadership transfer is nearly free, while a move copies a range and disturbs two nodes. Under steady load
nothing should happen at all.

## Method

The policies are pure functions, so variants ran on `ModelCluster` (in the tests), where assignments take effect at once:
200 nodes in three zones, 800 ranges of 45 MB within 10%, placed as in a first load. Each row changes one constant.
Figures are the busiest node against the mean. These are model results, one seed each; real runs follow below.

## Leaders: chains of transfers

A node can pass a leadership only to the range's two followers, which are usually as loaded as itself.

| Search | One node down | After adding 100 nodes | Transfers for that |
|---|---|---|---|
| Single transfers | 1.25 | 1.44 | 307 |
| Chains of up to five (chosen) | 1.21 | 1.17 | 520 |

## Replica sets

Appends and attestations between two nodes share messages, so few peers are cheap. But a failed node's leaderships go to
its peers.

| Choice of followers | Peers per node | Leader load just after a failure | After transfers |
|---|---|---|---|
| By load only | 18.7 | 1.23 | 1.23 |
| Existing peers preferred, up to four shared ranges (chosen) | 8.5 | 1.29 | 1.21 |
| Existing peers preferred without limit | 4.6 | 1.67 | 1.21 |

The model hid a flaw at first. Its sizes were random, while real ranges of a first load are equal, and ties then chose
the same nodes again: 12 real processes formed four disjoint triples. With equal sizes the model showed 2 peers per node
on nine nodes, and a leader load of 1.82 after a failure, which transfers could lower only to 1.33. A small penalty from
the fourth shared range on gives 8 peers, 1.21 and 1.09.

## Which signal

| Leader cost | Transfers in 100 rounds of noise | Busiest leader afterwards |
|---|---|---|
| Size, or measured time wherever that is above the median | 15,760 | 1.43 |
| Size, or measured time beyond 6 times the median (chosen) | 0 | 1.17 |

The noise is log-normal with a sigma of 0.4. The first version trusted measurements that differed from size by 15%. It
was nearly still under the 7% noise that we had guessed, and not at all on real machines (journal/range-layout.md).

## Real processes: 6 to 12 nodes and back

2^24 users, 300 counts/s and 300,000 updates/s, on one 32-core machine that others loaded too (load average 59 at the
end of the first run, 25 at the end of the second). The latencies of the two runs are therefore not comparable; the
numbers of operations are. No request failed and no answer was wrong in either.

| | First version | Now |
|---|---|---|
| Balancing moves until 12 nodes had settled | 150 | 57 |
| Leadership transfers until then | 181 | 55 |
| Busiest node's CPU / median, 35 to 50 s after the skew began (target: 1.5) | 1.06 | 1.03 |
| The same on 12 nodes | 1.11 | 1.12 |

Several changes went in together, so their separate gains on real processes are unknown: cost by size, a write window of
8 s instead of 3, no balancing for 3 s after a split, and thresholds of 1.25 and 1.35 times the mean before a move.

| Phase of the second run | Count p99, ms | Update p99, ms |
|---|---|---|
| 6 nodes | 20.6 | 53 |
| Adding six nodes, whose JVMs start on the same machine (47 s) | 85.8 | 305 |
| 12 nodes | 14.7 | 29 |
| Removing six nodes, 74 moves (21 s) | 24.0 | 56 |
| 6 nodes again | 15.4 | 31 |

## The controller at 1,000 nodes

Members are soft state: a node is a member because it reports, so joining needs no log entry. Only founding, drains and
removals are replicated. Every directory entry carries its own version, so any node can serve any other, and that is
how nodes learn routes without a controller.

In the simulator, with 1,000 nodes and 1,605 ranges, the idle controller received 528 reports per second, and both
directions together carried 0.11 MB/s. A planning round on the model took 8 ms when nothing changed, and 44 ms while 500
nodes were being added. One cost is quadratic: after a change of controller every node fetches the whole directory, 100 MB
in all. Replies are limited to 100,000 entries per second, which spreads that over about 26 s, while nodes serve from
their own copies.

## Bugs that the simulator found

- A range with four voters, left by an interrupted move, was reserved for a requested split. Its leader refused the split
  and repair skipped the reserved range, so neither finished.
- A node that joined in the cluster's first moments stored a route but no address, and never joined again after a restart
  (1 seed in 25,000).

## A first load onto hundreds of nodes

On 990 machines one node held 130 replicas, and the load stalled ([scale-runs.md](scale-runs.md)). `FirstLoadTest` reproduces the pile-up
with 160 simultaneous imports on a slow simulated network, and showed three causes.

| Cause | Change |
|---|---|
| Every range was cut from one empty range, on the controller's node, and left it from there | From 64 nodes on, an empty range moves before it is cut, if it is on the controller's node or its leader would have over eight unplaced ranges. From 256 nodes on, the controller's node gets no new replica |
| An import stopped waiting after 45 s, although placement was progressing. A range with data is never placed again | It waits until no import has become ready for 45 s |
| It also stopped after two unanswered reports, which an overloaded controller causes | It waits for ten |

| 300 simulated nodes, up to 20 ms per message | Most replicas on a node | Time until all 160 are ready |
|---|---|---|
| Before | 162 | 9.1 s |
| After | 13 | 4.5 s |

The simulator has no CPU cost, and the load was not repeated on 990 machines.

## Restarts split ranges

A restart of all 200 machines had split 74 ranges. I had blamed the evaluation time of cold code. But that is about the number of ranges in the
newest IDs, which take the most writes, and a replica counted the replay of its log as writes. A simulated restart with slow workers split a
range that had only half of the required write rate. Only a leader that has applied an entry of its term now measures, which also excludes a
follower's catch-up. The restart was not repeated on 200 machines. 36 machines kept their
157 ranges through one.
