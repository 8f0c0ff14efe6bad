# Ranges without a majority filled their leader's memory budget

Found by an independent tester (a model), area `core2`, on real processes. Commit 69a9d54 has it too.

**How it showed.** A node led 24 ranges that had one follower down and one on a frozen disk, and one healthy range. After 40 s of updates, the healthy range
refused an update of one user with 429, also after the load had ended.

**Cause.** A follower on a stalled disk answers heartbeats, so the quorum counted as live. Each range admitted up to a 64th of the heap, which only a commit releases,
and all of it counted against every proposal of the node.

**Fix.** Once a node's stalled entries exceed a 32nd of its heap, a range admits a write only if it has committed within the last second. An idle range
refuses the write and proposes a clock entry, whose commit admits the coordinator's retry. For small writes, up to an eighth of the heap in stalled entries is not counted,
which covers large entries that were admitted just as the stall began.

| Other rule | Why not |
|---|---|
| Refuse in a range that has stalled for a second | Each idle range still takes its first second of writes, so enough ranges fill the budget |
| Never count stalled entries | Nothing would bound them |

**Cost.** Beside stalled ranges, the first write to an idle range takes one more commit and a retry. Logs and deltas may then reach three eighths of the heap instead of a quarter.
If more than a sixth of the heap is admitted within the first second or two of a stall, the node's bulk writes still wait for its end. Exempting an eighth of the heap for them too would only move that threshold,
and would admit large entries on a fuller heap. `largeEntriesAdmittedAtTheStartOfAStallLeaveMemoryForBulkWrites` showed it, until [a later fix](stalled-entries-block-bulk-writes.md).

**Tests.** `FollowerBudgetTest.rangesThatCannotCommitLeaveMemoryForAHealthyRange` and `largeEntriesAdmittedAtTheStartOfAStallLeaveMemoryForSmallUpdates`.
