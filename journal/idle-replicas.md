# Idle replicas, and voting during the warm-up

## Problem

With 2,000 nearly empty ranges on three nodes, release 0.3.0 took 0.5 to 1 core per node while nothing happened. Each replica got 20 ticks per second, each range exchanged 40 heartbeats
and responses, and every tick scanned all replicas about ten times. The goal was 0.1 core.

## Options

| Option | Verdict |
|---|---|
| Keep Raft as it is, and encode a repeated heartbeat in a bit | Saves bytes, but every replica still runs its tick and its flush |
| Node heartbeats that carry a digest of the idle ranges | Every range wakes every 10 s to advance its clock, so the two digests would rarely agree |
| Slow ticks for idle ranges | Failover would be as slow |
| **Quiescence, with one heartbeat per pair of nodes** | Chosen. Reads and writes trust no lease, so a mistake here costs only time |

## Design

`TickScheduler` describes the states. The hard part is a quiescent replica that waits for a counterpart which is active or gone: a follower that lost the notice, a leader that was discarded, a node that restarted.
One mechanism covers all of them. Each frame carries a number that its sender changes whenever one of its replicas closes, or has missed its counterpart for 8 ticks. The receiver then wakes every replica that watches the sender.
That is coarse, but it needs no acknowledgement, since every later frame repeats it, and it precedes the election timeout of 14 ticks. A follower also wakes after 15 s.

- A range with a silent, lagging or unsettled member stays active. So the idle cost returns while a node is down.
- Node heartbeats do not bypass a backlog of large entries, so a backlog wakes the pair, whose own heartbeats do.
- Due clock entries are collected once a second, so they share frames and an fsync.

## Results

`benchmarks/idle-ranges NEW_DIRECTORY`: three nodes, 2,000 ranges, windows of 20 s. The busiest node leads the ranges or runs the controller. Each row is one run and includes the rows above it.

| Change | Cores of the busiest node | Of the others | Conditions |
|---|---|---|---|
| Release 0.3.0 | 0.93 to 1.00 | 0.50 to 0.71 | Eight reserved cores, 80 s |
| Quiescence, and scans for checkpoints in proportion to the active replicas | 0.21 to 0.39 | 0.12 to 0.20 | Shared cores, partly under a profiler |
| Cached members in `LimitExchange`, a cached status, and the controller's period by the range count | 0.16 to 0.20 | 0.09 to 0.14 | Reserved cores, 80 s |
| Load samples every 2 s, and range reports every second | 0.07 to 0.11 | 0.04 to 0.11 | Reserved cores, 120 s; the last three windows are below 0.09 |

After the first change, Raft was a tenth of the profile. I had expected the checkpointer's scans to be next; it was `LimitExchange`, at 21%, which counted the leaders of all replicas in every tick.
What remains is spread over the clock entries, the scans once a second, the controller, and 0.01 core for the collector's director thread. The cost under load was not measured: a range that gets an entry at least every 200 ms never quiesces.

## A race that this exposed

A node with an empty disk answered a peer's frames only from 1.5 s after its start. If a follower heard from it first, the leader took its own link for cut, and handed over. One more random draw
at the start made three tests meet that. The node now answers at once.

## Voting during the warm-up

A restarted node kept its replicas closed until the JIT warm-up had ended, so a second failure in that time stopped their ranges. They now start at once. A warming node hands over any leadership that it wins, as a
[slow one](degraded-machines.md) does, and its followers decline evaluations. It still may campaign: otherwise a range whose warm replica has the shorter log would have no leader. A new node still joins after its warm-up.

| From the start of a killed node, one run each | All its replicas are in sync | It is ready |
|---|---|---|
| 16 ranges, three nodes on two cores: release 0.3.0 | 33.7 s | 34.0 s |
| Now | **6.2 s** | 44.6 s |
| 2,000 ranges, eight cores: release 0.3.0 | 11.0 s | 21.0 s |
| Now | 6.2 s | 18.0 s |

The warm-up itself has changed since that release, so the last column does not isolate this change.
