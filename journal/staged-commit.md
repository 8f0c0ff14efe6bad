# A staged commit for saves, replaces and drops

## The problem

A save, replace or drop was one log entry per range, and nothing ordered the entries of two requests. On a running cluster
with 12 ranges, two saves of one tag, of 1,200 and 3,600 users, both returned 200 and left 2,200 or 2,600 users for good in
1 trial of 10. A save that failed with 503 left half of each audience, which counts then reported with 200.

`StagedCommitScenarioTest` makes this deterministic, with two ranges and audiences of 2 and 6 users. Its first seven cases,
changed only to call the old entry points, all fail on 9f7d320:

| Case | Right | 9f7d320 |
|---|---|---|
| Two saves; two replaces | 2 or 6 | 4; 4 |
| A save beside a drop of its target; of its source | 0 or 6; 6 | 3; 3 |
| A save; a replace; a drop that reaches one range | 2 | 4; 4; 1 |

## Options

Only the last was built. The others fell to counterexamples on paper.

| Option | Verdict |
|---|---|
| The highest operation ID wins in each range | Two saves that read their own target still mix, under equal IDs. A late drop erases acknowledged adds. A failed save stays half applied |
| Record the operation first, and always roll it forward | A replace's input dies with its coordinator. A save would evaluate at an unbounded later time, and its tag is unreadable until then |
| Two-phase commit whose locks block queries and updates | A count would wait for the slowest range, and for a dead coordinator |
| Stage, decide in the first range's log, switch | Chosen. Only other operations on whole tags wait. [Architecture](../docs/architecture.md#a-save-replace-or-drop) has the steps |

## Decisions inside it

- **Locks last until every range has switched.** The first plan compared the sources' versions between ranges before the
  commit. With these locks they are always equal, and a tag has at most one staged copy. The check for unknown tags runs
  under the locks; before them, a drop of the source could slip in and the save would store an empty audience. A replace adds
  known users, so it also conflicts with a save that reads them, such as `NOT a`, but not with `b AND NOT a`.
- **One watermark was a wrong guess.** The plan was to delete the IDs of completed operations and ignore them in comparisons.
  But a query can read one range before an operation and another after its ID is deleted, and sees no difference. Ranges now keep
  `completedId`, which refuses late steps, and `forgottenId`, which tells a query that it cannot compare. Each range deletes
  by itself, beyond 4,096 records, so no broadcast is needed.
- **A replace is ordered at its first entry.** The first version let later members overwrite removals. A review against the
  simulator's model found the flaw: one request that adds x and removes y ends half before and half after the replace, and a user
  who is deleted during the upload comes back. Masks of the users removed since then fix both. The simulator then found, in 5 of 600
  seeds, that a new user who was removed during the replace never became known, as either order requires. So the input's users are
  staged as a set of their own.
- **Two attempts of one save share an operation.** The clients hedge a save after 2 s. If the hedge aborted the first
  attempt, a slow save would start over each time. Two attempts of a replace could mix their inputs, so there the later one wins.
- **The abort of a silent coordinator is conditional.** The first range applies no renewal while it evaluates a long save.
  The abort names the renewal count that its sender saw, so renewals that were queued before it cancel it.
- **A staged copy is an internal tag.** Checkpoints, splits, snapshots and user deletions then cover it. Dropping it would have made a
  compaction due after every save, so a tag that never reached the base file now leaves no tombstone in the delta file.
- **The switch copies the members.** The layered store cannot rename. So a replace still limits one range's share to a twelfth of the heap.

## Cost

An operation now takes four log rounds before its answer instead of one. Three nodes with 12 ranges on one shared machine,
three alternating runs from a cold start; each time is the median of 40 requests on a tag of 3,600 users:

| | Save, ms | Drop, ms | Mixed tags in 30 pairs of concurrent saves |
|---|---|---|---|
| 9f7d320 | 12.32, 9.96, 7.23 | 5.95, 5.9, 4.82 | 0, 20, 10 |
| Staged commit | 25.3, 19.15, 16.36 | 22.67, 19.21, 13.8 | 0, 0, 0 |
