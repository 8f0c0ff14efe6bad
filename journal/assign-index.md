# The index of an assigned prefix

## Problem

`assign` puts a user into one tag and removes them from all others with a prefix. It should cost at most three adds, whether the prefix has 50 tags or 30,000. Tags are stored by tag, so
finding a user's current one means a probe of each.

## Options

| Option | Verdict |
|---|---|
| Probe every tag of the prefix | 30,000 cache misses for a postal code |
| Store the attribute as a column, and derive the tags | A second kind of tag for counts, files, replaces and exports. Ordinary adds may also give a user two tags of the prefix |
| Store an index in the files | A format, and replicas would have to agree on when it exists |
| **An index in memory that the first `assign` builds** | Derived state, so a replica may drop it at any time. 4 bytes per row, and 8 for each further tag of a row |

The serial phase of a [run](apply-runs.md) turns an assignment into removes and one add. So the edit tasks, the edit stream, checkpoints and staged copies know nothing of assignments.

Single edits update the index. Any other change under the prefix, such as a drop or a replace, discards it, which needs no list of cases. The cost is that the next `assign` reads all of the prefix's tags again,
while the counts on that range wait.

## Cost

`StorageBenchmark --apply`, one thread of a shared machine, 2^21 analyst users, batches of 2,048 random users, median nanoseconds per pair of five rounds:

| Tags under the prefix | `assign` | `add` to the same tags | Ratio | First round, which builds the index and compiles |
|---|---|---|---|---|
| 50 | 893 | 694 | 1.3 | 2,371 |
| 30,000 | 1,585 | 1,139 | 1.4 | 3,415 |

The adds in this table also maintain the index. Against the stream's 583 ns for an add without one, the ratios are 1.5 and 2.7.
The first version of the benchmark left its adds in place, so later assignments removed their users from more and more tags.

## Overlapping the misses

An assignment to one of 50 tags still took up to 3.4 adds, since each waited for its row of the index. A batch now queues 64 assignments and loads their rows together. It flushes the queue before any other
update under an indexed prefix, and before it discards an index. A queue across batches would have to survive the expiry of indexes, and was dropped.

| `benchmarks/values --workloads UPDATES`, in adds; three seeds | 2 tags | 50 | 1,000 | 30,000 |
|---|---|---|---|---|
| Before | 2.3, 2.2, 2.0 | 2.8, 2.8, 2.7 | 2.1, 1.9, 1.9 | 2.1, 2.1, 2.0 |
| After | 2.1, 1.7, 2.7 | 2.0, 2.1, 2.0 | 1.7, 1.6, 1.7 | 1.8, 1.8, 1.7 |

One earlier run of the new code took 3.2 adds for two tags; six others took 1.7 to 2.7.

## The index becomes optional

The index was mandatory, and had no limit but 128 per range. It [ended nodes](bugs/assign-exhausts-memory.md), and a cycle over 130 prefixes rebuilt one for each update. Now an assignment takes one of three ways, which give the same tags:

| Way | When | Cost |
|---|---|---|
| Complete index | The searches of the prefix have cost as much as building it, and all indexes of the node fit a quarter of the budget | As before |
| Partial index, of the users of the batch's next assignments | At least 4 assignments, and 8 tags or an evicted one | One pass over the tags per batch; 16 MiB per running batch |
| Search | Otherwise | One probe or intersection per tag |

The cost of searches is counted in bytes of index that take as long to build, so no estimate of the index is needed: a build stops at the credit, and the next attempt needs four times as much.
Nothing is evicted to make room, except an index that was idle for a minute, so a cycle over too many prefixes has no misses that rebuild.

| Rejected | Why |
|---|---|
| Only searches and the complete index | Without memory for the index, 10,000 single assignments under 30,000 tags are 300 million probes, or as many reads of evicted tags |
| Defer the assignments of a prefix, and subtract them in one pass | Any other update of those users under the prefix ends the deferral, so interleaved adds bring the same cost back. A partial index needs no order |
| An unconditional removal for each tag | 16 bytes of heap per evicted tag and user, and every tag would be dirty |
| A hard limit at each allocation of an index | Queued assignments would lose their index halfway. The limit is checked after each chunk and tile instead |

CPU time per assigned user on a busy machine, 2^21 users, three runs each:

| Tags; users per batch | 0.4.0, ns | With an index, ns | Without memory for one |
|---|---|---|---|
| 50; 4 | 655 to 713 | 657 to 822 | 28 µs for a batch of one user |
| 50; 2,048 | 344 to 376 | 316 to 371 | 3 µs |
| 30,000; 4 | 1,936 to 2,287 | 1,896 to 1,981 | 9 ms for a batch of one user |
| 30,000; 2,048 | 1,017 to 1,557 | 1,339 to 1,369 | 50 µs |

Adds and increments did not differ beyond the noise, which was up to a factor of 1.6 between runs.
