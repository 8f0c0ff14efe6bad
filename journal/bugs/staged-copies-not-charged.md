# The staged copies of a prefix replace are not charged

Fixed by [intervals of tags](../tag-intervals.md): a copy now appears with its first member, whose batch is charged.

**Found by** the developer (a model) of [the budget for removal masks](removal-masks-unbudgeted.md).

**How it shows.** A replace of a prefix with 24,000 names of 250 bytes takes a follower above its limit of 16 MiB. `TagLimitTest.prefixReplaceKeepsAFollowerWithinItsLimit` is expected to fail.

**Cause.** `TagStager.stageEmptyTags` creates a staged copy of each existing tag of the prefix. `TagBudget.countNewBytes` counts only the names that the operation lists.

**A failed attempt.** Each range's leader charged, at `Stage`, the staged names that its own node did not store yet. It ran on 3 nodes with 256 MiB and 32 ranges:

| Tags of the prefix | Names and copies, as a share of the limit | 280c2405 | The attempt |
|---|---|---|---|
| 100,000 | 80% | 200 in 11 s | 200 in 17 s |
| 116,000 | 93% | 200, twice | 413, twice |
| 160,000, in 8 ranges | 128% | 413 | 413 |

It refused a replace that fits, which is worse than the bug. The likely cause, by reading: all ranges need the same names, so a leader that has yet to store them charges them against the free space of a node that already has.
The check also scans the prefix on the event loop, per range and retry.

At 280c2405, counts of another tag took up to 5 s during the replaces in 32 ranges, and some got 504 with 116,000 tags. The three nodes shared four cores of a busy machine. [The cause](retried-count-awaits-apply-backlog.md) is another bug.

**What a fix needs.** One reservation per operation and node before any range stages, in which a name counts once. That is a new step of the staged commit.
