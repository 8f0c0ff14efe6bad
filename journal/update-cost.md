# The cost of the update stream

## Problem

500,000 updates/s took 6.1 of the 32 vCPUs on `local` before any count ran, and about half of a cluster of 200 small machines.
A request of 5,000 scattered pairs becomes an entry in every range, so the fixed costs per entry, frame and fsync dominate.

Commit 72e5d4c, `local` with updates alone, in cores. The rows are from a sampling profile of three nodes, which saw 5.0 of the
6.1 cores.

| Where | Cores |
|---|---|
| Event loop without applying: 27,000 frames/s, codec, Raft | 1.4 |
| Checkpoints | 1.2 |
| Applying pairs | 0.85 |
| Log thread: 3,700 fsyncs/s, codec | 0.6 |
| JIT compiler, 20 s after the start of the stream | 0.5 |
| HTTP and JSON | 0.2 |

The guess that parsing and partitioning matter was wrong: together they take 0.1 cores.

The floor for this design is one frame each way between the entry node and each leader node, one each way between each leader
node and its follower nodes, and two fsyncs per node. Without merging requests that is about 14,000 frames and 1,800 fsyncs
per second.

## One round per write

[one-round-commit.md](one-round-commit.md) halves the Raft messages and the fsyncs per entry. It is the row "none" below.

## Pacing the log

Group commit alone starts an fsync for the first append that arrives, and another for the rest. The log now pauses in
proportion to the records of its last batch. Raft sends only after an fsync, so this one setting also merges frames. A write to
one range never waits, because the pause of one record is shorter than its fsync.

Nine nodes, 2^23 users in 100 ranges, updates alone, the setting changed every 8 s in one run. Other work ran on the machine.

| Longest pause | Fsyncs/s | Frames/s | Loop and log threads, cores | Update p50, ms |
|---|---|---|---|---|
| Two rounds, no pause (`local`, 69 ranges) | 3,690 | 26,900 | 3.9 | 14.7 |
| none, twice | 2,890, 2,770 | 14,000, 13,500 | 3.1, 3.1 | 14.4, 15.0 |
| **3 ms** | 1,610 | 12,400 | 2.8 | 15.9 |
| 6 ms, twice | 1,210, 1,250 | 11,200, 11,100 | 2.5, 2.8 | 18.7, 22.3 |
| 10 ms | 820 | 9,000 | 2.2 | 26.0 |
| 15 ms | 610 | 7,800 | 2.1 | 34.3 |

A request waits for the slowest of its ranges, so it pays nearly the whole pause twice. 6 ms was chosen first; beside 1,000
counts/s it gave an update p50 of 27 ms and a p99 of 57 ms, so it is now 3 ms. For the same reason a node sends its frames
before it applies the committed entries. That was not measured by itself.

## The tail is the disk

Logging every batch above 8 ms showed that all nine logs stall together, for 20 to 45 ms. I had suspected the fsyncs that
extend the file's zeros; they were 71 of 1,018 slow batches. The cause is that the nodes share a disk with their checkpoints.
Nine synthetic logs beside 150 to 176 MB/s of files, two runs of 3 s:

| Files | Log fsync p90, ms | p99, ms |
|---|---|---|
| None | 1.0, 0.7 | 5.9, 2.1 |
| Flushed every 8 MiB | 1.3, 1.9 | 4.8, 5.5 |
| The same, and old ones deleted | 3.2, 2.9 | 11.8, 5.3 |
| **Every 2 MiB**, and deleted | 1.9, 1.7 | 4.5, 3.4 |
| Every 1 MiB, and deleted | 1.6, 1.5 | 3.5, 5.0 |

This does not reproduce the longest stalls, so they may have a second cause in the host.

## The second fsync

Each batch also fsyncs the [end marker](shared-log.md#damage-to-the-last-batch). Switched on and off in one run on a busy host, beside 1,150
counts/s and bursts, that raised the update p50 from 26 to 32 ms and the p99 from 67 to 102. On Zen 3 at 600 counts/s, commits 339e1f0 and 75aa896,
which differ in more than this, had a p50 of 23, 17 and 18 against 19, 19 and 22 ms. Their p99 was 153, 41 and 36 against 42, 41 and 47; the
first run was on a contended host. It stays, because it closes a loss of acknowledged writes.

## The codec

Beside counts, the codec took 22% of the event loop. It called a method handle and a codec interface per field, and Netty's
buffer per byte. Now each record type has one composed handle, and numbers pass through a small array. The bytes are the same.

| Microseconds, one run | Encode | Decode |
|---|---|---|
| The reply to a count frame, before | 10.8 | 14.3 |
| after | 2.1 | 3.2 |
| A Raft frame of four messages, before | 1.8 | 2.3 |
| after | 0.4 | 0.7 |

In three earlier runs decoding gained nothing or lost. They used a growing ZGC heap instead of a pre-touched one, so page
faults probably hid the difference. In the cluster the codec's share of the loop fell to 12%. A handle is built on first use, which takes a few
milliseconds per type, and the start-up cost fell from about 350 to 150 ms. A generated class per record was not built: it needs
access to private records, and the handles compile to the same code.

## 200 nodes: wait once, at the relay

Before, a write waited at five senders, each paced by itself, and a leader got its four parts from four relays at different
times. Now the entry node cuts the request at the range bounds and sends each part to the relay of its leader's
[cell](cells.md). Only that relay paces. Everything behind it happens in one burst per cycle: a leader fsyncs all its parts
together, and its frames to the followers and theirs back fit the burst allowance of the Raft pacer.

`testkit/simulate --scale 200`, 100 requests/s, frames per second. A simulation has no CPU cost, so its latencies are lower
bounds. The last two rows used three zones and a histogram of latencies.

| Design | Raft | Write | Updates |
|---|---|---|---|
| Two rounds, relays by ID span | 95,000 | 39,000 | 14% above 100 ms |
| One round, cells, 2.5 ms per frame | 61,000 | 12,000 | none above 100 ms |
| 3 ms per frame | 53,000 | 11,000 | 15% above 60 ms |
| A second pacer for the frames to relays | 53,000 | 11,000 | none above 60 ms |

With one pacer, a relay that was also an entry node made its whole cell wait for its 14 frames to the other relays.

What is left is two frames per cycle for each distinct follower node of a leader node. Only placement can lower that.

## A zone that is cut off

In the simulator, updates through the surviving nodes took under 2 s after the cut. But each node of the isolated zone
searched for the leaders of all ranges, every 64 ms: 220,000 probes per second in all, enough to saturate those machines. Paced
like write frames, with at most 400 ms between rounds, they are 33,000.
