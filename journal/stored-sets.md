[stored-columns.md](stored-columns.md) supersedes the exact counts below, and [change-logs.md](change-logs.md) the log per set.

# Stored sets, and counts that are updated from edits

## Problem

A mean analyst count reads 20 bitsets per tile, most of them for an age band or a window of days. Four of five counts repeat one from a few seconds ago. But every range gets updates all the time,
so a cache that discards results would never hit. [planner.md](planner.md) has the method and the work per count.

Memory allows about 0.1 byte per pair: 77 bitsets of all users, or 230 if each range is read on one of its three replicas. There are about 1,300 different age bands, and as many windows of visits with their thresholds.

## Decisions

| Question | Options | Choice |
|---|---|---|
| A set's identity | The expression would need a rule for each new or dropped tag within a pattern | Its tag IDs. A new tag gives another key, and a dropped one appears in the edits |
| Parts of a window | Prefix unions need disjoint tags, which nothing guarantees. Blocks aligned by position all shift when the oldest day is dropped. Boundaries by hash vary widely in size | Boundaries by the trailing zero bits of a name's last number, split as in a treap. A poor choice costs only reuse |
| Thresholds | One result per threshold is one bitset, but an edit needs a probe of every tag | Exact counts in binary digits. They serve all thresholds, add up from blocks, and an edit is one increment |
| Maintenance | Pushing from the writer costs every update, also for idle sets | The reader pulls. It copies the set if an older pass still holds it, so overlapping passes do not fall back to the tags |
| Admission | Recency would let each new wide union evict an age block | Saved cost per byte, from the sizes of the opened tags. Scores halve by work done, not by a clock, so the simulator stays deterministic |
| A replica that takes over | Sending sets to followers | Nothing. A build costs one scan of its tags, and follows about five uses |
| Memory | The tags' heap would evict tags for sets, and could not move them | A heap of their own, limited to what the tags leave |

Single counts went from 21.8 to 13.9 µs per tile, and windows of visits from 31.4 to 9.9. Three times the memory saves another 14% of the bitsets and 7% of the values, and ten times little more:
what remains are listed tags and windows of rare events, which seldom repeat.

## Updating a count

The earlier version is gone, so the change must come from the current one. A group's earlier count of operands is its current one minus the row's net edits.
Evaluating that needs every tag of the group, so the factors in which a row was not edited go first, through stored sets.

A window that ends today has thousands of edits per range in 6.5 s, more than one per cache line, so probing them costs as much as a scan. But few of them change the window.
A stored set therefore logs its own changes, once a count has asked for that, and a count of that window reads the log instead.

A thousand audiences after 6.5 s of updates, in ranges of 2^21 without the newest users. A scan took 400 to 600 µs.

| Share that is updated without a scan; µs for those | Narrow | Visits | Threshold of visits | Event | Wide | Very wide | All |
|---|---|---|---|---|---|---|---|
| From the edits of tags | 100%; 33 | 37%; 287 | 32%; 215 | 100%; 97 | 100%; 142 | 100%; 554 | 88%; 81 |
| With the logs, in the same run | 100%; 38 | 78%; 128 | 33%; 200 | 100%; 94 | 100%; 159 | 100%; 558 | 92%; 81 |
| With three times the memory, in another | 100%; 29 | 90%; 101 | 67%; 167 | 100%; 59 | 100%; 106 | 100%; 395 | 96%; 62 |

A refusal costs about 50 µs, for reading edits up to the limit. Searching lists is 27% of the profile, and reading edits 7%. Opening a wide factor once for its edited and its other rows gained nothing, and was not kept.

## Tests

`ReuseTest` compares both kinds of reuse with the plain evaluator through random histories. `StoredSetsScenarioTest` does so in the simulator, through a failover, a split and moves.
The simulator's random runs have four small tags per pattern, which are not worth storing.

Fourteen planted bugs each fail `ReuseTest`:

| Class | Bugs |
|---|---|
| `StoredSet` | No copy for readers; no growth by a tile; an older version uses the set; a replace, a drop or a cold edit is ignored; a remove clears without probing; lost edits count as none; a change has the wrong level |
| `StoredSets`, `ChangeLog` | A pattern keeps its old tags; the log accepts an earlier position |
| `ChangeCounter` | Deleted users or a replace are ignored; a repeated tag counts once |

Two survived at first. One eviction only clears the tags' access bits, so no tag was cold; and every earlier count had used the set, so the log always had its position.

## Not tried

- Storing an expensive union at its first use, for the analyst who edits another factor next. By estimate it saves a sixth of a new count, and takes as much memory as all other sets.
- Storing intersections of filters. Two to five filters of six kinds seldom repeat together.
