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
summary is not kept. The encoder compares each chunk with the summary. So a range that was pinned again at a newer
version is fine if its cardinalities are the same, and otherwise the stream fails; it is never malformed.

## Measured

On the idle `local` profile (32 cores, 2^26 users, 69 ranges), through `curl`, for an audience of 35 million users: the
top 20 of 60,000 tags took 1.18, 0.92 and 0.84 s in three successive requests; the export took 1.12 s as text (311 MB)
and 0.23 s as Roaring. With 2^24 users on three nodes with 512 MiB heaps, 300 concurrent exports, 30 of them stalled,
used at most 265 MB of heap, with no failure and no wrong size; that machine was too busy for latencies to mean anything.
