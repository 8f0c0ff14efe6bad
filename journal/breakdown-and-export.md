# Breakdowns, pages and exports

**Problem.** These reads take several requests per range, yet each range must show one version, and no node may hold a
result that grows with the audience, or with tags times ranges.

**Pins.** All of them start with an ordinary round of the read protocol whose evaluators keep the version that they
evaluated. A pin is named by the request's random ID, the interval and the applied index. Content is a function of the
index, so a reader that has lost its node can go on elsewhere if nothing was written meanwhile. How much heap a pin
retains cannot be computed, because versions share their deltas. So pins are soft references with a limit on their
number and an expiry of two minutes without progress, and every user of a pin copes with losing it.

## Breakdown

| Option | Verdict |
|---|---|
| Each range returns its tag counts with its evaluation | 60,000 x 400 values at the coordinator |
| Each node sums its accepted ranges | With two ranges per node that is hardly better |
| Threshold algorithm: local top lists, a bound, then exact counts of the candidates | Three round trips; degenerates to the previous row without `top`, or when counts are flat |
| A reduction tree with a fan-in of 8 | Chosen: the only one with a bound for every input. It also serves tag listings |

Only the last was built. Sums cannot be taken apart again, which is why acceptance comes first. If a node of the tree is
silent for 250 ms, the whole breakdown starts again without it. A node's permit for wide breakdowns covers only its own
ranges, since two trees that each held a permit while waiting for the other's node would deadlock.

### The largest tags

The top 20 of 60,000 tags on `local` took 1.14 s the first time and 0.56 to 0.63 s afterwards (commit 72e5d4c), with 1.8 s of
CPU per node. The guess was that looking up each tag by name dominates. The profile said otherwise:

| Share of the CPU | Work |
|---|---|
| 50% | probing the audience with 1.8 billion array values, and intersecting bitsets |
| 20% | listing names and finding each one's record again |
| 30% | seeking 67 million containers, merging, and the rest |

So walking the files in order could save a fifth, and only not reading most tags can save more.

| Option | Verdict |
|---|---|
| Stored sizes per tag as upper bounds | A format change, and a sum over all tags and ranges before anything is pruned |
| Local top lists, then the threshold algorithm | Each range still counts every tag to find its list |
| Each range omits the tags below 1/(4 top) of its audience; a second pass counts the candidates | Chosen |

A container's length bounds its count, so a range finds most small tags from their directories alone. It reports the largest
bound that it omitted. Their sum is what any total may lack, so a tag is a candidate if it is within that error of the
twentieth total. Both passes read the same pins. If the error reaches the twentieth total, the second pass counts every tag,
and the breakdown costs up to twice as much as without pruning. That takes an audience in which the twentieth tag holds under
1.25% of the users. An audience of a few thousand users per range gains little, since most tags are larger than its threshold.

With pruning it took 0.61, 0.36 and 0.34 s (commit ee3468a) and 0.45, 0.31 and 0.29 s (fd60aef, on another machine).
What is left is mostly the walk over the names and directories.

### A million tags

A quarter of the analyst users in 23 ranges, on three nodes that shared 8 cores of a busy machine, soon after a start. Seconds in three runs, through HTTP unless marked:

| | Before | Tags counted by ID, and each name read once per node |
|---|---|---|
| A listing of 100,000 | 0.93 to 1.10 | 0.68 to 0.79 |
| `orthant tags` | 13.1 to 13.8 | 12.1 to 12.4 |
| The workers' CPU time for all those | 43 | 28 |
| Top 20 of all tags, for a tenth of the users | 1.8 to 2.0 | 1.05 to 1.07 |
| Top 20 of `segment:` by index | 4.1, and two timeouts | 2.4 to 2.5 |

About a third of the workers' time had gone to a key, a string and a copy of every name in every range. The second column also has the vector filter of lists. A listing still reads every member, since tags keep the rows of deleted users. The command waits for 40 pages in turn.

The top 20 of all tags failed for a small audience. A range with fewer than 80 of its users had the threshold 0 and reported every tag, which exceeds the limit of a million. The threshold is now at least 1, and an audience of 1,657 users takes 2.1 s.

The rest needed no work: the console's completion took 0.2 to 0.4 s while the code was cold, a breakdown by age 0.04, an overlap of ten 0.1 to 0.2, and an export of 1.4 million IDs 0.3, or 0.5 in Python and 1.5 with the command.

## Export

Text pins one range at a time and fetches it in blocks of 136 KiB, one block ahead of the encoder. A dense range of 2^20
IDs is one block, so a failover seldom meets a half-sent range; when it does and the version is gone, the stream fails.

The 64-bit Roaring format puts the number of buckets first, and each bucket's cardinalities before its data.

| Option | Verdict |
|---|---|
| Build the bitmap in memory | 50 MB for each of 300 exports |
| Spool the containers to disk | The result piles up on one node, and the first byte waits for the last range |
| Repeat a bucket key, or pad the header | Not valid in the format |
| Pin all ranges, read a summary of 8 bytes per chunk, then the data | Chosen |

It costs three evaluations of the audience (count, summary, data), and a fourth for more than 16,384 chunks, where the
summary is not kept. An export that fits one block, as each part of the official clients does, derives the summary from
that block. The encoder compares each chunk with the summary. So a range that was pinned again at a newer
version is fine if its cardinalities are the same, and otherwise the stream fails; it is never malformed.

## Measured

On the idle `local` profile (32 cores, 2^26 users, 69 ranges), through `curl`, for an audience of 35 million users: the
top 20 of 60,000 tags took 1.18, 0.92 and 0.84 s in three successive requests; the export took 1.12 s as text (311 MB)
and 0.23 s as Roaring. With 2^24 users on three nodes with 512 MiB heaps, 300 concurrent exports, 30 of them stalled,
used at most 265 MB of heap, with no failure and no wrong size; that machine was too busy for latencies to mean anything.
