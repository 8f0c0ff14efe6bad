# The nightly refresh

## Problem

Partners deliver the complete members of their segments every night. The target: a tenth of the analyst tags, with a fifth of the pairs, in 15 minutes, at a count p99 of 500 ms.
A replace took one tag, or the columns of an attribute table.

## Options

| Option | Verdict |
|---|---|
| One staged commit for the prefix | Built, as one request, since it is the part without bounds. Alone it doubles the prefix's memory, passes through one node, and starts over after any failure |
| One replace per tag | 100,000 operations of three entries in every range |
| Lists of names and prefixes per part | No change of the protocol, but a part needs up to hundreds of prefixes, and the command must list the existing tags |
| The node sorts the input | Its disk would need space for all of it, and its crash would lose the sorting |
| **The command sorts, and replaces one [interval](tag-intervals.md) per request** | Chosen |

The design read the input twice, first for the sizes. Sorted runs need one pass, so a pipe works, and the parts are cut afterwards. A part merges its section of each run.
Without that merge, a table that is partitioned by a hash of the user would send each tag to each range once per run.

## Continuing

| Option | Verdict |
|---|---|
| A producer and sequence per part | The body must still be sent, and a deliberate repetition would be skipped |
| Compare a checksum of each part with the cluster's | Needs no state, but every deletion of a user changes most parts |
| **A local file of committed parts** | Keyed by cluster and prefix, and valid for one input checksum and 6 hours. A part that has lost half of its pairs since is replaced again |

What another machine writes to a committed part between the crash and the repetition stays, as if the command had been slow.

Three nodes had the 104,546 tags below, and got an input of 20 of the 32 files. The command was killed after some parts, and a node during its repetition, which finished by itself.
Between the two, each tag had its old or its final size. At the end 103,336 had the size in the files, and the others lacked 2,340 pairs in all. The token skips deleted users, which had 3,318 pairs in the 32 files.

## The guard

It compares the whole prefix, since single segments shrink every night. The sizes from the sorting count a pair once per batch, so the same file passed twice would have satisfied it.
The guard therefore merges parts until it has seen enough distinct pairs. Repetitions within a tag of over 8 MiB can still count twice.

## Cost

`benchmarks/nightly-refresh` with 5 million analyst users: 104,546 tags and 106 million pairs, of 508 million. Three nodes, the command and the load generator shared eight cores, at 300 counts/s and 15,000 updates/s. One run each:

| | Cores that each node plans with | Refresh, s | Count p99, ms | Worst 10 s | Update p99 |
|---|---|---|---|---|---|
| No refresh | 3 | | 13 | 28 | 71 |
| The first version | 3 | 47, 44 | 2,496 | 3,527 | 1,693 |
| Now | 2 | 96 | 40 | 95 | 77 |

No request failed, and no checked answer was wrong. The first version's counts waited for replicas whose workers were behind. Its batches were paced as bulk work, but at the cost of a load: by the formula about 3.5 s per
replica, where the write workers took 15 s. Three changes followed. They were measured only together, and with the smaller share of cores:

- A batch of a replace is charged four times a load's cost.
- Staging records only the unknown users, once per batch, and looks up no mask unless an update has concerned a target.
- A new copy is written whole, with one record in the edit stream. A switch copies inline rows directly.

A later profile of a node had 35% of its samples in checkpoints, 15% in the filter for known users, 14% in staging and 6% in switches.

The command took 1.2 to 1.3 µs of CPU per pair on a busy machine: about a quarter each for parsing, grouping by tag and uniting sets. It first wrote its last runs one after another, which took 15 s.
The 20 billion pairs of a billion users would need about 30 cores for 15 minutes, or several commands with disjoint prefixes. That was not run.

## At full size

`analyst-local` on 32 vCPUs of a Zen 3, at 3,000 counts/s, which alone take 19 to 20 of the nodes' 24 cores. The prefix was empty, a timeout ended the command, and no answer was checked. One run each:

| | Commit 16f20ec9, all 32 files | With the attempt below, 8 files |
|---|---|---|
| Reading and sorting | About 180 s, and 1,400 CPU seconds in all | About 60 s |
| Pairs replaced per second | 2.0 million | 1.5 million |
| Failed counts per 10 s meanwhile | Up to 61%, mostly 37 to 55% | 15 to 61% |
| Cores of the count workers: the busiest node; the others | 7.0 to 7.4; 2.2 to 3.0 | 6.2 to 7.1; 2.2 to 4.4 |
| Those before the parts | 4.6 to 5.4 | 4.9 to 5.8 |
| Ranges asked again, per second | 350 to 450 | 450 to 860 |
| Cores of the collectors, of about 1.1 before | 2.2 to 3.1 | 2.2 to 3.8 |

At the first rate, the whole would take about 14 minutes. One part was sent again after 120 s without progress; the cause was not found.

**The followers' work moves to the leader.** A follower declines a range while it [applies a bulk entry](bugs/retried-count-awaits-apply-backlog.md) there, and the coordinator then avoids the whole node for 500 ms, which is
[meant for a node that is catching up](warm-start.md#a-rolling-restart). In the simulator, one blocked write task per node put all 31 ranges on the leader. I took the busiest node for the leader from that; the runs did not list the leaders.

**An attempt, not committed.** A coordinator avoided a node only if that had declined at least half of a frame's ranges. That kept the simulator's ranges at their homes, but gained nothing at full size.
I had assumed that few ranges apply an entry at a time. Each part has entries for all ranges, so a follower probably declines many at once; that was not measured.
The second run also gave the command a niceness of 19. Counts still failed while it read its input.

**Not tried:** a follower that waits for a short bulk entry instead of declining. By the write workers' CPU time, a range's share of a part takes about 30 ms, which is less than a second round on a replica without stored sets.

## Not built

Values, since a bundle has none. And continuing without reading the input again.
