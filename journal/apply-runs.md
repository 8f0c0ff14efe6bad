# Runs, edit tasks and shared log entries

## Problem

One node should apply 5 million pairs/s, 60% of them in one or two ranges. Each request had its own log entry in each range, and one thread applied the entries one by one. So a range that lagged
gained nothing from its backlog, and could not use a second core.

## Decisions

| Decision | Alternative | Reason |
|---|---|---|
| A run takes all waiting entries of updates, up to 65,536 pairs | The design's 262,144 | Counts wait for the whole run, and the cost per pair falls little beyond |
| A serial phase maps names and users in log order, and buffers the edits | Decode tasks that look up names and rows in advance, as [designed](sparse-storage-format.md#applying-updates) | A row that was looked up early must be checked again after each deletion. Only the entries are decoded before the lock |
| Tasks are intervals of the edits, sorted by tag and cut between pages | A shared queue of pages | No synchronization per page. Each tag has one writer and gets its edits in log order, so the result depends on no cut |
| Three tasks per core, of at least 2,048 edits | One per core | An edit of a list takes several times as long as one of a bitset. Eight equal tasks of the reference stream took 0.1 to 1.0 ms |
| One queue of jobs per node, from which a worker takes about 0.2 ms of work at a time | A worker task per run | A typical run of a cold range takes as long as waking a thread |
| The updates that a leader admits before its next flush share one entry, each with its own producer or offsets and outcome | Waiting for more | No added latency. Entries grow by themselves when the loop is busy |
| Admission keeps its limit on unapplied bytes | A signal of the apply backlog for the entry nodes | Their windows already follow the acknowledgements, which wait for the apply |

## Gains

`StorageBenchmark --apply`, one thread of a shared machine, 2^21 users, nanoseconds per pair:

| Pairs per run | 64 | 1,024 | 16,384 | 65,536 |
|---|---|---|---|---|
| Analyst | 578 | 583 | 539 | 450 |
| Reference | 655 | 606 | 544 | 438 |

A lagging range gets a quarter to a third cheaper per pair. The prototype's 420 is reached only by the longest runs.

One node on 8 cores that it shared with the load generator, TLS, 12.6 million reference users in 5 ranges, no counts, 8 s per row, answers not checked:

| Offered, million pairs/s | Variant | Acknowledged | Update p50, ms | Node's cores | Of which apply |
|---|---|---|---|---|---|
| 1 | | 1.0 | 8 | 1.4 | 0.63 |
| 2 | | 1.9 | 9 | 2.6 | 1.22 |
| 2 | An entry per request | 2.0 | 11 | 2.8 | 1.25 |
| 3 | | 3.0 | 28 | 4.4 | 1.77 |
| 3 | One task per run | 3.0 | 21 | 3.6 | 1.67 |
| 4 | | 4.2 | 58 | 4.7 | 2.29 |

**Shared entries made no measurable difference here,** since a request has 5,000 pairs for 5 ranges. They are meant for many small parts, which was not measured.
Checkpoints explain most of the difference in cores at 3 million. Parallel tasks cut the hottest range's edit phase from 370 to 260 ns per pair, with the generator taking the idle cores.

With 25 million users and the generator on other, overloaded cores, the node reached 4.3 and 4.4 million pairs/s on 5.1 and 5.7 cores, and 3.0 and 3.1 with one task per run. Three other rows
with parallel tasks gave 1.7 to 3.9 million. In them and in the rows with one task, the generator ran out of connections while the node had idle cores. **So 5 million is not shown.**

Three nodes with 12.6 million users took 3.0 cores for 500,000 pairs/s, with 0 wrong answers: 1.1 to 1.2 for applying, 0.4 to 0.5 for the loops, and 0.3 to 0.6 for checkpoints. **The target of 1.5 is missed.**

## What limits it

At 4 million pairs/s the hottest range got 2 million, and was busy for 95% of the time: 33% in the serial phase, 7% sorting, 42% in tasks, and 13% waiting for threads.
The serial phase takes 160 ns per pair on the reference stream and 250 on the analyst's, two fifths of it for names. So one range cannot exceed 3.5 to 5 million pairs/s on any number of cores.

| Threads | Share of the node's CPU at 3 million pairs/s | Largest part |
|---|---|---|
| Apply | 41% | Cache misses in the searches of lists, despite the prefetching |
| JSON parsing | 20% | Jackson's tokenizer; the profile is flat |
| Checkpoints | 19% | Sorting each tag's edits. With a radix sort since, a delta file of 3 million updates takes 0.16 s (0.12 to 0.19) instead of 0.21 (0.16 to 0.23) in `StorageBenchmark` |
| Event loop | 7% | Cutting batches. It is too small to justify moving TLS and the codec to other threads |
| HTTP and TLS | 6% | |
| Log | 4% | `fdatasync` |

## Tests

`ApplyRunTest` compares random cuts into runs and tasks with a model. `UpdateRunTest` covers shared entries with mixed outcomes, and a replica that catches up in long runs.
