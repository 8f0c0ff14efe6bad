# Counts and exports can fail beside healthy saves (open)

Found by the developers' own tests; see [tag-versions-in-reads.md](tag-versions-in-reads.md).

A count fails with `tag_incomplete` if each of its attempts meets another save of its tag. An export by parts fails if its tag is saved between two parts. Neither gives a wrong answer.

**Cause.** A range keeps no copy of a tag that a save has replaced, so a read can only move on to a newer version.

**Options, neither built.** A read could take the tags' locks after a few attempts. Then a token with the role `count` writes to the log and delays saves, and an export would lock for as long as its client reads.
Keeping replaced copies for a time avoids that, but they must follow later updates and deletions, and need a memory budget.

**Tests,** expected to fail: `TagVersionsInReadsTest.aCountOverASlowLinkSucceedsBesideSaves` and `anExportByPartsOutlastsASave`.
