# Counts and exports failed beside healthy saves

Found by the developers' own tests; see [tag-versions-in-reads.md](../tag-versions-in-reads.md).

A count failed with `tag_incomplete` if each of its attempts met another save of its tag. An export by parts failed if its tag was saved between two parts. Neither gave a wrong answer.

The count is fixed. The export is still open: its fix was worse than the bug, see [kept-versions-of-plans.md](kept-versions-of-plans.md).

**Cause.** A range kept no copy of a tag that a save had replaced, so a read could only move on to a newer version.

**Fix.** A query asks all nodes to keep versions of its tags after its second failed attempt, or after a slow first one.
Before each switch of those tags, `ReplacedVersions` then forks the range's version with only these tags. The next attempt names the operations that the read has found in any range.
A range that has gone further answers from the fork before its first further switch.

That fork need not follow later updates, which I had assumed. The earlier read took a fresh version of every range, and did not find that switch. So the fork is later in the log
than a version that had every update acknowledged before the query began. The coordinator's comparison of digests is unchanged, so a missing or unsuitable fork causes a retry or an error, never a mixed answer.
A fork is used only by the reads for which it was made, and only if it has resolved every operation that the read names, since a digest lists only the last operation on a tag.

**Rejected.**
- Taking the tags' locks. A token with the role `count` would write to the log and delay saves.
- Keeping the whole version at every switch. Updates copy what a version holds, so each save would double a range's memory.
- Keeping only the replaced tag. It would have to follow updates to stay consistent with the other tags.
- Pinning at the plan. A part may be evaluated by another replica, and most exports meet no save.

**Bounds.** Forks are charged their full size, although they share blocks, up to a sixteenth of the heap's size. They end with their readers, with their replica, or when native memory is exhausted.

**Cost.** Two small messages to every node for each such query. That was not measured on a large cluster.
The wire has two new messages and two optional fields. A node of commit 69a9d54 ignores them, and its ranges behave as before.

**What remains.** The old behavior returns beyond the bounds, for expressions above 8,192 characters or of all tags, on a replica that was created or restarted during the query,
and if operations on two of a read's tags switch in different orders in different ranges.

**Tests.** In `TagVersionsInReadsTest`, `aCountOverASlowLinkSucceedsBesideSaves` failed before the fix, and `anExportByPartsOutlastsASave` is expected to fail. Others there cover freshness, expiry and the bounds.
One existing test expected a count to fail beside saves. It now gets that error from a long expression.
