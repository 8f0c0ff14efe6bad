# Reproducing the collapse on one machine

The write side is fixed: see [the admission of updates](update-admission.md) and [a late node is not a dead node](late-is-not-dead.md).

## Problem

Release 0.3.0 collapsed on 1,000 real nodes after a sudden start, at a load that it carried after a ramp, and [on 200 machines](where-the-time-goes.md#beyond-these-loads) under an overload of updates.
`testkit/simulate --load` showed neither: its nodes have two cores each and compiled code. This entry changes no product code. It provides a deterministic test, and finds the feedback loops.

## Commands

A phase is `SECONDS:COUNTS:UPDATES`, in requests per second. An update has four pairs per range, and there are 1.6 ranges per node. The clients never retry. Times are for one core of a busy machine.

```sh
testkit/simulate overload --window 10 --messages 20:100:100 70:100:100                  # sudden start, 32 nodes; 90 s
testkit/simulate overload --window 10 10:10:10 10:30:30 10:60:60 20:100:100             # the same load after a ramp; 30 s
testkit/simulate overload --window 10 --cold-slowdown 1 2:100:200 2:100:1500 30:100:300 # overload of compiled code; 140 s
testkit/simulate overload --nodes 1000 --messages 20:100:100                            # 7 minutes, within a heap of 16 GiB
```

`SuddenStartScenarioTest` is the first 10 s of the first command.

## The model

| Cost, in addition to [`CostModel.SMALL_VM`](simulated-costs.md) | Source |
|---|---|
| 25 nodes share 6 cores. While more threads are runnable, all slow down by that ratio | The hosts of the 1,000 nodes, without the quarter that their network took |
| A node's first message of a type costs 10 times as much; the excess halves every 1,000 messages | A guess. **With a factor of 5, the sudden start of 32 nodes does not collapse** |
| 100 ns per byte instead of 10, for the work per pair, entry and report | A guess |
| 1 ms for each end of a new connection | A guess. With 0 the collapse of 32 nodes is the same |

Every figure is one run of seed 1. Seeds 2 and 3 give the same first 20 s of the sudden start: no update succeeds after 10 s.

## What reproduces

| Run | Counts/s of 100 | Updates/s | Median connections | Write retries per 10 s | Controller changes |
|---|---|---|---|---|---|
| 32 nodes, after a ramp to 100 updates/s | all, p99 49 ms | all, p99 50 ms | 13 | 0 | 0 |
| 32 nodes, sudden start at that rate, seconds 10 to 90 | **0** | **0** | **62**: all pairs, two lanes | 49,000 to 156,000 | 1 |
| 32 compiled nodes, after a ramp to 1,000 updates/s | all, p99 39 ms | all, p99 53 ms | 12 | 0 | 0 |
| The same nodes, 2 s at 1,500, then 30 s at 300 | **0 to 12** | **0 to 2** | **62** | 1,367,000, falling to 168,000 | 0 |
| 1,000 nodes, sudden start, seconds 5 to 20 | **0** | **0** | **1,068** | 1,782,000 in the first 10 s | 0 |
| The same without the token check's broadcast, as on the real nodes, which had no tokens | **0** | **0** | 30, 234, 479, **659**, by 5 s | 2,610,000 in the first 10 s | 0 |

In the sudden start of 32 nodes, 21 to 58% of the failed updates in each window say "no leader with a majority", and no update gets 429.

32 nodes are the smallest cluster with the whole signature, because relays start at that size. 24 nodes fail too, with a fifth of the retries or less. 12 nodes fail at 50 counts/s and 50 updates/s,
but also after a short ramp, and recover by themselves after a minute, once their code is compiled: they merely lack capacity.

## The sequence

1. **A relay is late.** 32 nodes have two relays, which send every frame to the leaders.
2. **Entry nodes replace it.** A ping that is unanswered for 100 ms makes `RelaySelector` choose a substitute, and `WriteDispatcher.checkAttempt` sends every open part again. The substitute is cold, and the first relay still does the work.
   In 5 s of the overload, frames to relays rose from 0.8 to 25 MB/s and took 59% of the message CPU, for 7.5 times the requests.
3. **Entry nodes write to the leaders themselves** once all three candidates are late, and search for the leader of each late range. All 32 nodes then send frames to leaders, instead of 2.
4. **Searches fetch routes.** From its fourth round, a search calls `requestRefresh`, which asks a random replica and a *random node* for all routes between the lowest and the highest searched range.
5. **With tokens, a node whose metadata has expired asks every member.** That dominates at 1,000 nodes, where it opened 591,000 connections in 20 s.

| Share of the CPU time of messages | Sent by | 48 nodes after a ramp | 32 nodes, seconds 0 to 20 | Seconds 20 to 90 | 1,000 nodes | 1,000 without the broadcast |
|---|---|---|---|---|---|---|
| `WriteFrame` to a relay | Entry nodes | 16% | 22% | 9% | 8% | 13% |
| `WriteFrame` to a leader | Relays; in a collapse, most nodes | 10% | 10% | 12% | 3% | 8% |
| `RaftFrame` | All | 20% | 11% | 16% | 4% | 6% |
| `LeaderProbe`, also as a ping, and its reply | Most nodes | – | **29%** | **17%** | 8% | **22%** |
| `DirectoryReply` | All; at 1,000 nodes the controller sends 32 to 45% | – | **12%** | **26%** | **17%** | **34%** |
| `MetadataRequest` and its reply | All | – | – | – | **53%** | – |

A dash means that the type is not among the ten most expensive.

## Cutting the loops

Each row is a temporary patch, on 32 nodes. Most only disable a mechanism, so they are no fixes: a dead relay must still be replaced.

| Patch | Sudden start: counts/s, updates/s in seconds 10 to 20 | Connections at the end | Recovery | Overload, then 30% |
|---|---|---|---|---|
| None | 0, 0 | 62 | None in 90 s | No recovery in 30 s |
| **A.** `selectRelay` always returns the first candidate | **100**, 0 | **16** | 26 updates/s in seconds 30 to 40 | **Recovers within 10 s** |
| **B.** An entry node answers 429 while its oldest unanswered attempt is older than 300 ms | 91, 0 | 42 | 33 updates/s in seconds 30 to 40 | **No collapse:** 1,003 updates/s during the overload, and 429 for the rest |
| **A and B** | **102, 91** | **15** | **No collapse:** at least 49 updates/s in every 5 s, only 429, no retry; p99 70 ms after 20 s | **No collapse** |
| C. A late relayed part is never sent again | 93, 0 | 45 | None in 40 s | |
| A and C | 104, 0 | 16 | After 25 s | |
| A, C, and no probe, ping or resend for any late part | 103, 39 | 13 | After 20 s | |
| The same with B and D, and no hedges of reads | 102, 105 | 12 | No collapse: at least 66 updates/s | |
| D. Requests that waited over 1 s for the event loop are dropped at no cost | 0, 0 | 61 | None in 40 s; up to five times the retries | |
| 429 while the entry node's *own* event loop is over 50 ms late | 0, 0 | 60 | None in 40 s | |
| No direct writes when all relays are late | 0, 0 | 56 | None in 40 s | |
| No `takeOverFailures` | 0, 0 | 62 | None in 40 s | |
| No `verifyLeader` | 0, 0 | 62 | None in 40 s | |
| No resend to a late leader | 0, 0 | 62 | None in 40 s | |
| No `requestRefresh` from a search | 0, 0 | 62 | None in 40 s | |
| No hedges of reads | 0, 0 | 62 | None in 40 s | |
| No metadata broadcast and no `pullFromPeer` | 0, 0 | 62 | None in 40 s | |

**On 32 nodes, no single patch ends the collapse after a sudden start. A and B together do, and either ends the one after an overload.** With both, `SuddenStartScenarioTest` passes.

**They do not suffice for 1,000 nodes,** even without the metadata broadcast. In seconds 5 to 10, 2 counts/s and no update succeeded, with 532,000 retries, 356 elections, and 148 connections instead of 234.
That run was ended early, so it shows neither a recovery nor the remaining loop. Check every fix at this size too.

## The order of fixes that this suggests

1. **Admit updates by the delay of the whole path** (B). The queue is at the relay, so the entry node's own event loop is the wrong signal.
2. **Do not replace a relay that is only late** (A). Replace it after a disconnect or a long silence, within a budget. This alone keeps counts and connections healthy.
3. **Bound the token check's peers.** It is invisible at 32 nodes and half of the work at 1,000.
4. **Fetch only changed routes, from a fixed peer, and probe per node.** Routes and probes are over half of the remaining work at 1,000 nodes, and open most of its connections.
5. **Deadlines and budgets for resends and hedges.** They raised the lowest goodput from 49 to 66 updates/s. Dropping old requests achieves nothing while their senders repeat them.

## Real processes

Release 0.3.0 with the profile `small`, heaps of 256 MiB, no warm-up and no TLS, pinned to a quarter of a core per node on a busy machine. Each window is 15 s at 10,000 updated pairs/s, from right after the load. No update failed.

| Nodes | Offered counts/s, by window | Failed counts |
|---|---|---|
| 12, with `-XX:TieredStopAtLevel=1` | 50, 10, 20, 50 | 98%, 0, 75%, 95% |
| 8, with both compilers | 50, 50, 50, 50 | 100%, 92%, 67%, **0** |

This is a lack of capacity, and not the collapse: the first cluster cannot carry 20 counts/s after a ramp either, and the second recovers under load. The bitmap kernels use the Vector API, and probably need the optimizing compiler.
So do not test an overload with `-XX:TieredStopAtLevel=1`. The runs do show poor admission of counts: the 12 nodes served 8 per second of 10, but only 2 of 50. No real cluster with relays was run.

## What did not reproduce, and wrong guesses

- **The controller's 20 changes in three minutes.** There was at most one per run, on 12 to 100 nodes, and none in the 20 s of 1,000 nodes. The model lacks the controller's CPU time and the transport's disconnect after 3.5 s of silence.
- **The overload of three nodes.** They serve 2,900 of 4,000 updates/s, answer the rest with 429, and recover at once. The real ones had clients that retry, and large updates, which cost time to apply. `RetryOverloadScenarioTest` covers those retries.
- Messages and timers share one queue, whereas Netty alternates between sockets. So a simulated ping may wait longer behind another peer's backlog than a real one.
- No ramp was run on 1,000 simulated nodes, so only the real ones show that they carry this load.
- I expected the searches for leaders and the cost of connections to be the cause. They are consequences: without either, the collapse is the same.
