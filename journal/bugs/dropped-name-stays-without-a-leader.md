# The name of a dropped tag stayed while its range had no leader

Left open by the developer (a model) of [the expiry of tag records](erasure-misses-the-log.md).

**How it showed.** Two of three nodes were killed 75 s after a drop. The third kept the name in its log for as long as they were down, also across restarts.

**Cause.** Records expire by the range's clock, which only a leader advances.

**Fix.** `LeaderlessRecordExpiry` checks once a minute. If a replica's clock has not moved, the replica removes the names up to its last completed drop, and writes a checkpoint.

The earlier entry rejected this because replicas would differ, and a replay would bring the name back. But the digest already omits completed records, for rolling upgrades, and a checkpoint at the applied index leaves nothing to replay.

**A flaw in the first version.** It deleted the records. Their IDs are evidence for `OperationEvidence`, and a range without a leader is just the one that a recovery will ask. A replace can end after a later drop, so a rolled-back disk
could have the drop, lack the replace, and go undetected. I found that by reading. The IDs now stay, under keys that are no tag names, until the next operation completes.

**Cost.** A part of an export whose plan precedes any drop gets 409 from a replica that has had no leader for a minute, even within the 12 minutes. One checkpoint per replica and outage, if it has such records. No format changes.

**Tests.** `ErasureTest.nameOfADroppedTagLeavesTheLogOfARangeWithoutALeader`, `replicaThatExpiredARecordWithoutALeaderRejoinsWithTheSameDigest` and `expiryWithoutALeaderKeepsTheEvidenceOfEarlierOperations` failed without the fix.
On real nodes, a restart 140 s into the outage copied the name to the new log file before the fix, and not after it.

## What remains

A name stays while its range does not know that the drop is complete: while an earlier replace is open, or if the leader was lost before the next operation, which follows within a minute.
Until then another range may still have the tag, and the record is what keeps a query from mixing the two. I worked through these fixes, and built none:

| Fix | Why not |
|---|---|
| Delete the record after a time | Time does not prove that every range has switched. A query would count the tag in some ranges only |
| Turn it into a record of the empty prefix | A tag has the highest ID of its records, so this would hide the switch of the earlier replace: a wrong answer |
| Tell the ranges of each finished operation, out of order | Sound, but needs a new field in a replicated command, in the ranges' images, in the digest of reads and in a plan's `version`. Commit 69a9d54 would not apply it, so it also needs a gate for rolling upgrades |
| Abort a replace after half an hour | Large imports could never finish |

The third is the one to build, in a release that changes the read protocol. `nameOfADroppedTagLeavesTheLogWhileAnEarlierReplaceIsOpen` is still expected to fail.
