# Tag versions in reads

## Problem

A save, replace or drop switches one range after another, and a query reads its ranges at different times. The sum could hold half
of each version, with status 200. A query must not consult the first range's log (I7), nor wait for the operation.

## Design

Each evaluation carries an `OperationDigest`: the range's watermark, the IDs of the recent operations on the tags that the job
read, and a bound on the older ones. Digests merge like sums, so delegates need no code for them. If an ID is in only some
ranges, it is committed and therefore staged everywhere. The query repeats with that ID, and the other ranges read their staged copies.

The options below were rejected by reasoning or by the [model](staged-commit-model.md), and not built.

| Option | Why not |
|---|---|
| A hash of the IDs | A mismatch does not say which ID to ask for, so it costs two more rounds instead of one. Ranges with different watermarks hash different sets |
| One ID per tag | A pattern reads thousands of tags. An operation has the same targets in every range, so equal sets of IDs imply equal IDs per tag |
| Ignoring IDs below any range's watermark | A mixed answer when a whole save falls between two ranges of a query |
| Listing only IDs above the range's watermark | Each advance of the watermark would cost a second round. The last four below it are listed too |
| Repeating until all ranges have switched | A dead coordinator would block counts for seconds |

A range without records looks no name up. Otherwise one range per frame does, and the others reuse its digests if they have
resolved the same operations.

## Cases that the digest alone misses

- **Unknown tags.** A count finds a tag missing, a save creates it, and the second round finds it known: the answer would be 0, which is
  neither before nor after. That round now compares its digest with the count's.
- **`ALL` and `NOT`.** A replace adds known users, so such an expression depends on every replace.
- **Pins.** Two attempts can pin the same applied index with and without staged copies, so each has its own pin ID.
- **Text streams** pinned one range at a time, so any save of their tags would have ended them. They now pin all ranges at the start.
- **Parts of a plan.** An outdated `version` gets 409, since a client would repeat a 503 in vain. Clients plan again, five times at most.

## Measurements

Two clients save one tag back to back, alternating two audiences, while it is counted. One run each.

| Cluster | Saves | Counts | Wrong or failed | Repeated rounds |
|---|---|---|---|---|
| Simulated, 13 nodes, 4 ranges | 200 | 2,160 | 0 | 252 |
| The same through delegates | 200 | 2,170 | 0 | 232 |
| 3 processes on 4 cores, 48 ranges, 16 connections, 30 s | 371 | 56,498 | 0 | 9,070 |

On those processes, `orthant export --output` of that tag gave a whole audience in 8 runs of 8 with 0.7 s between saves. With no pause it
failed with `tag_incomplete` in 8 of 8.

Microseconds of CPU per count, on all three processes, for ten tags in 48 nearly empty ranges and 32 connections. Before is e634e00 and
after is 5867089, run alternately on a machine with other load. The first series measured plain tags right after a short
warm-up, so the second warms up longer and interleaves the two kinds.

| Warm-up | Tags | Before | After |
|---|---|---|---|
| 15 s | plain | 680, 558, 590 | 654, 708, 740 |
| 15 s | and a saved one | 552, 516, 556 | 557, 561, 583 |
| 35 s | plain | 496, 538, 511 | 506, 568, 572 |
| 35 s | and a saved one | 548, 518, 526 | 528, 582, 559 |

## Limits

- An export by parts needs a pause between two saves of its tags. A single `/v1/export` stream does not; the clients could fall back to it.
- If a query's frames reach its ranges further apart than a whole save takes, each attempt meets a newer save, and the query fails with
  `tag_incomplete`. A test forces that with a delay of 1 s. Only keeping replaced copies would avoid it.

The second limit was later lifted, and an attempt at the first was undone; see [bugs/reads-fail-beside-saves.md](bugs/reads-fail-beside-saves.md).

## Wrong guess

Two tests expected a save after an export's first part to fail its second. Both clients had prefetched the second part, so the
export was rightly complete. The tests now save between the plan and the parts, or use a stub node.
