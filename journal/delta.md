# The delta

## Problem

A range takes 100 small batches per second on the node's event loop, and publishes an immutable version after each. Counts
must see these updates without slowing down much, and checkpoints must not rewrite 100 MB every few seconds.
The method of the measurements is in storage-format.md.

## Containers or edits

Copy-on-write containers are the special case of a limit of zero edits per chunk. After only 250,000 updates, in a JVM that was
still compiling:

| Form | Apply, per pair | Checkpoint bytes per pair | Zipf count, ms |
|---|---|---|---|
| A new container per update | 44 µs | 8,793 | 10.8 |
| Edits | 5.1 µs | 0 (none was due) | 9.7 |

Containers did not even read faster: a heap bitset is copied out of cold pages as a single stream. So updates are edits, and
become a container only above a limit. After 11 million updates:

| Limit on the heap / in a file | Zipf, ms | Heap | Checkpoint bytes per pair |
|---|---|---|---|
| 128 / 256 | 11.2 | 132 MB | 63 |
| **512 / 256** | 11.2 | 89 MB | 59 |
| 2,000 / 256 | 11.4 | 91 MB | 59 |
| 512 / 64 | 10.9 | 89 MB | 91 |
| 512 / 256, checkpoints at 2 MB of heap instead of 8 | 9.6 | 27 MB | 165 |
| no delta at all | 5.7 | | |

I expected the limits to matter, since the densest tags get both the most updates and the most reads. They hardly do: the cost
is per tag, chunk and layer, not per edit. The limits were the properties `tune.heap` and `tune.file` until eeb505e.

## First design: a persistent trie (41eaa74, removed in a39d3fc)

Each batch copied the path to each changed tag, and the tag's sorted add and remove lists. Versions were trivially immutable, and
one thread reading them was fine. On a cluster it failed:

- Young collections took 80 to 200 ms and 30% of the CPU. The objects lived for seconds, just long enough to be copied.
- Applying took about 1.4 µs per pair on the event loop: a cache miss per trie level, and a lookup in the files for each newly
  touched tag, to learn whether it existed.

I had estimated the allocation rate and found it acceptable. The cost is in the survivors.

## Second design: append-only arrays

Everything lives in pages of `int`s: a hash table of tags, a radix tree of chunks per tag, and a log of edits per chunk that grows
by doubling. Each edit has its batch number, and a reader drops the newer ones from the end. The collector sees about eight
objects per MB.

- Updates are blind. A remove from an unknown tag is stored in a state that does not make the tag exist.
- Names are sorted only when a prefix query or a checkpoint asks, and then incrementally.
- The lookups of 16 updates are prefetched together.

| | Trie | Arrays |
|---|---|---|
| Apply, per pair (separate runs) | 1.0 to 1.6 µs | 0.4 to 1.0 µs |
| Heap after 11 million updates | 92 MB | 89 MB |
| Zipf count, same evaluator | 10.0 ms | 12.5 ms |

Counts got slower, because an edit took 8 bytes instead of 2 and its log was elsewhere in the page. Prefetching 16 chunks at once
brought them to 11.3 ms. Storing the batch numbers apart from the edits gained nothing measurable (12.6 to 12.5 ms in another run).

The writer's prefetching first ended at the root of each tag's tree. Continuing to the log lowered applying from 864 to 724 ns per pair,
alternating in one JVM with 16 ranges on a busy host.

## Checkpoints

There is one cumulative delta file, so a count reads at most two files. The reference stream costs 55 to 60 checkpoint bytes per
pair and replica at 8 MB of heap per range, and 165 at 2 MB. A second delta file would write less but add a layer to every count;
it was not built.

## What is left

A pending delta doubles the time of a count. In a profile a third of the time is the heap layer: applying edits 10%, prefetching
logs 10%, finding logs 7%, copying heap bitsets 4%, finding tags 3%. Keeping merged copies of frequently read tags in native memory
removed most of that (tag-cache.md).
