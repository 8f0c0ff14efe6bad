# Operations on many tags

## Problem

A save, replace or drop cost something for each tag in each range, whether or not the range had it.

| Cost | How it showed |
|---|---|
| `Stage` of a prefix replace made an empty copy of every tag | Those names [were not charged](bugs/staged-copies-not-charged.md), and the step [took seconds](bugs/retried-count-awaits-apply-backlog.md) |
| A prefix could only be replaced whole | A second copy of a fifth of all pairs, and no progress that survives a crash |
| A count that met a half-switched operation switched *all* its tags on a fork, in every range that lagged | Read in the code |
| Each switch that had input replaced the known users | Read in the code. It invalidates every stored result that follows their edits |
| Each switch copied, hashed and sorted up to 4,096 records, and a lookup tried every prefix of the name | [Slow saves](bugs/shared-records-slow-saves.md) |
| A save or drop made its entry node contact a replica of every range | 681 peers among 1,000 nodes |

## Options

The [design](sparse-storage-format.md#staged-operations) had layers, redo lists, covering scopes and a selection of names per range. The options below were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| A layer of pages for the copies | It would save a second name per tag in flight, 72 bytes plus its length. With parts of 2,000 tags that is about 1.5 MB. But files, snapshots, splits, eviction and renumbering would each need a second directory, and old copies a migration |
| A redo list in place of masks | Masks express increments and assignments by now, and old log entries would need them anyway |
| A scope that *covers* a long list with 64 intervals | Locks and records then cover tags that the operation does not change. A daily drop of 401 event tags would wait for unrelated replaces, and fail exports of the days between them |
| A record of the common prefix, with exact locks | Wrong. Operations 5 and 6 replace different intervals. One range has switched both, another only 6, and both report 6 for a tag of operation 5 |
| Each range logs only the names that it has | It needs covering records, a read of all ranges and one more step. The tags that retention drops are in most ranges |
| **Exact intervals as a third kind of target** | Bounded in size for any number of tags, with no false conflict, and the steps stay as they are |

Since the steps, the locks and the read rule are unchanged, so is `StagedCommitModel`. The simulator draws a name, a prefix or an interval for each replace, beside concurrent puts, increments and assignments.

## Staging without empty copies

A drop already treated a missing copy as "no members". A replace now does the same, but keeps the tag if the range owns it. So `Stage` takes constant time.

- The earlier `Stage` listed the tags that the replica *had*. Replicas may differ in empty tags that their range does not own, and the copies would have made that difference permanent.
- The switch now depends on ownership, which no file stores. A renumbering repeats switches on a store that it has loaded, so it must set the range's birth time before each one.
- A prefix renews the add time of the tags that it empties, as before. An interval does not, so tags that have left the nightly input can expire.
- Old `Stage` entries apply in the new way. Replicas that stopped on different sides of one differ in empty copies and in the set of the input's users, so the digest omits both. They reach the same
  content at the switch. That first failed if a split came between the upgrade and the switch: an empty copy made the right half own its tag. Now ownership applies to copies too, so an
  inherited one without members counts as absent.

`TagSet` is part of log entries, which do not name their format. So `ApplyWrite` got a new type index, and the old ones are decoded with `TagFormat3`.

## Records

Names, prefixes and intervals are now one list of disjoint intervals, in a persistent treap. A lookup is one descent, and a switch copies one path.
Priorities are hashes of the names, so ranges that switch the same operations in different orders get equal trees, and a table of roots finds them. 64 ranges that each
differ in one of 3,000 records hold 3,064 records; before, each had its own map. A range that lags until no other holds its state builds its own records, until it has caught up.

A persistent map of a library would share nodes only with its ancestors, and finding an equal one would take linear time.

## Peers

The steps went through relays already. The trial of a save ran in a round of its own, and a drop counted its tags with a breakdown. Now the trial goes through the cells like an export plan, and the check like a count.
In `FanOutTrafficTest`, with 60 simulated nodes, the entry node of a save and a drop sends to 17 nodes instead of 42. A long expression, a long list, and the pages of a prefix drop or a retention scan still have rounds of their own.

## Measurements

Three nodes with 1 GiB heaps on a busy machine, five replaces of one column with 60,000 tags in 32 ranges; each tag has members in four of them. One run of each build, which also differ in the storage format:

| | Seconds, replaces 3 to 5 | CPU seconds per node | Slowest count, with one node paused for 150 ms of every 1.15 s |
|---|---|---|---|
| 0.3.0 | 1.14, 1.12, 1.22 | 3.9, 4.1, 4.4 | 0.12 s |
| Now | 0.66, 0.68, 0.65 | 3.0, 2.7, 2.8 | 0.04 s |

Before any of this, `benchmarks/idle-ranges` took 1.52, 0.82 and 0.63 s for a save in 2,000 ranges, on the same busy machine. A step had stopped reserving half of the delta budget with the [apply runs](apply-runs.md).

## Known issues

| Issue | State |
|---|---|
| Copies are not charged | Fixed. An update of a target still creates its copy without a charge, since updates of existing tags must not be refused |
| Ranges that differ share no records | Fixed |
| Polls beyond the queue's capacity compare all waiters | Fixed: such a poll yields only to the 8 oldest waiters with precedence. Its test had come to fail for another reason, the write budget of its one node |
| Every range logs every name of a drop | Retention now sends 16 or more adjacent idle tags as one interval. Lists of clients, and idle tags between active ones, are as before |
| A retried count awaits the apply backlog | [Fixed](bugs/retried-count-awaits-apply-backlog.md) in the read protocol |
| A dropped name outlives the hour beside an open replace | Open. Records expire in the order of their operations. The parts of `--replace-prefix` are open for seconds, so it does not cause this |

## Empty slots

The design had a staged operation that collects empty slots. It was not built, since they are bounded. A range keeps an empty slot only for a tag that exists and that it owns, at 16 bytes, and a drop removes it everywhere.
The limit for names bounds the existing tags, so a million tags cost a range at most 16 MB. That needs each of them to have been added there and emptied again, or saved.
