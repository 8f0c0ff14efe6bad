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
Twelve times the pairs would need about 1,600 CPU seconds. The 20 billion pairs of a billion users would need about 30 cores for 15 minutes, or several commands with disjoint prefixes. Neither was run.

## Not built

Values, since a bundle has none. And continuing without reading the input again.
