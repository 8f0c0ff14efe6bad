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

### A flag for a repeated user

A table is not needed to gain from grouped input. If a batch has at least two rows per user, the entry node now orders it by user, and an update may say "the same user as before" in place of its ID. The cursor resolves that, so no reader of
batches changed, and cutting a batch still copies bytes. A replica looks each user up once. The price is one name per pair, which is why input with fewer rows per user stays ordered by tag.

10.4 million pairs of 220,000 users and 60,000 tags, in CPU seconds of one node. The three columns ran at the same time on 8 cores, twice. The later build of the second run also checks hexadecimal IDs and reads long varints without branches.

| Import, in this order | Dense integers | UUIDs, before | UUIDs, after | Ratio |
|---|---|---|---|---|
| New users, grouped, with the JIT's warm-up | 22.2, 23.3 | 45.3, 47.2 | 36.1, 34.4 | 1.6, 1.5 |
| The same again, beside the first renumbering | 10.1, 8.8 | 31.7, 24.9 | 24.4, 24.6 | 2.4, 2.8 |
| Shuffled | 10.1, 9.8 | 36.7, 30.5 | 37.8, 32.7 | 3.7, 3.3 |
| Grouped | 8.3, 8.2 | 24.2, 20.9 | 16.5, 15.4 | 2.0, 1.9 |
| Shuffled | 9.1, 8.6 | 31.9, 29.4 | 35.3, 31.9 | 3.9, 3.7 |

**Grouped input is at about twice the cost; shuffled input misses the target,** and was 3 to 10% slower than before in all four rows, for a reason that was not found. Its profile has no part above 5%: a row is three times as long, and needs a SHA-256,
a position in a sort and three cache misses in the dictionary, where a dense ID needs a shift.

## The first load again

Three nodes, 422 million analyst pairs, 65 s and 343 CPU seconds: 30% applying, 17% checkpoints, 17% compilers, 10% event loops, 7% the log, 6% the collector. The largest single item, at 5%, was growing the log's buffer for each batch, with its page faults.
The log now keeps a large buffer while large batches go on.

The generator loads users in ID order, so one or two ranges take all of it, and each applies a long run on one thread. The full load's 343 s are 11 s per 2^21 users, and one thread applies those in 13 s. That suggested spreading a run's edits over half of the cores.
It was built and dropped. One node loaded the 422 million pairs in 45, 43, 42 and 32 s without it, and in 39, 44, 34 and 35 s with it, alternately, for 2 to 13% more CPU time. The order phase, nearly half of a run, stays serial, and the host's noise exceeded the rest.
