# Where a load spends its CPU

## Problem

A bulk load should be several times faster than 792 million pairs in 117 s on 8 cores, and a load of UUIDs should take at most twice the CPU of dense IDs. **Neither is reached.**
All figures are single runs on a shared machine.

## Bulk loads

Three nodes and the generator on 8 cores, with 422 million analyst pairs. An early build of this format took 106 s and 632 CPU seconds, and a later one, with several changes of the store and of [runs](apply-runs.md), 73 s and 491.

| Part | Share of the CPU |
|---|---|
| Checkpoints | 24% |
| JIT compilers | 19% |
| Applying in the store | 17% |
| Event loops | 13% |
| Garbage collection | 7% |
| Log | 4% |

No part is large enough for a factor of two. Each replica decodes, applies and encodes every pair, so a larger gain needs another path: one node builds the segment files, and the others install them.
That was not built.

## String IDs

A CSV file of 11 million pairs into one node on 2 cores, in CPU seconds of the node:

| IDs | New users, grouped by user | The same pairs, shuffled | The first file again |
|---|---|---|---|
| Dense integers | 16.3 | 7.9 | 5.3 |
| UUIDs, before | 39.7 | 48.7 | 29.7 |
| UUIDs, after | 36.1 | 28.8 | 18.5 |

So UUIDs cost 2.2 to 3.6 times as much. The first column includes the JIT's warm-up. The changes were a digest per thread, one sort of a batch's users instead of one per tag, and dictionary searches in groups
just before their use. They were not measured one by one, and the later build has other changes of the store too. Under a heavier load of the machine, the two builds took 53 and 49 s for the shuffled file.
The profile is now flat: reading and sorting the CSV rows takes 38%, applying 19%, and checkpoints 12%, and no method takes more than 5%.

A pair still carries its whole string through the log, and each replica hashes it and searches the dictionary for it. A [table of users in the batch](string-ids.md#known-cost) would do that once per user and batch.
It was not built: it helps only input that is grouped by user, and every reader of a batch would have to resolve its indexes.
