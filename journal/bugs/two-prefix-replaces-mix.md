# Two replaces of one prefix left a mixture, and both succeeded

**Found by:** It was a known issue of 0.4.0.

**Cause.** Each part was an operation of its own, and kept the input that came last.

**Fix.** The operation ID of a replace's first part is its `replace_id`, which the other parts pass. Under its locks and just before its commit, a part records that ID as the sequence of a producer
for the prefix, and fails if that is stale. So the later replace ends the earlier one, and a success means that no other replace has touched the prefix in between. One request for a whole prefix counts as a first part.

| Other option | Why not |
|---|---|
| A lease that the command renews | A killed command blocks its repetition, and a paused one can still commit a part |
| The command's start time as the order | A machine whose clock is behind would be refused |

The same known issue said that the shrink guard counted the repeated pairs of a tag above 8 MiB twice, since such a tag is read in pieces. `DistinctPairCounter` estimates its users from a sample of their hashes.

**Not fixed.** A prefix and a longer one have different producers.

**Cost.** One more log entry per part and range, and the first part runs alone.

**Test.** `ReplacePrefixTest.laterReplaceEndsARunningOne`, `DistinctPairCounterTest`.
