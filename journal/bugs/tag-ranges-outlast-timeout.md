# Tag ranges ran long after their timeout

Found by an independent tester (a model), area `limits`.

Counts of 10,000 `TO` ranges kept 2 to 4 cores busy for over 30 s after their 504, and the breakdowns of other clients timed out.

**Cause.** A tag range scans the names of the whole node, and skips those that its own range lacks. Skipping had no cost, so it never ended a slice. The check for unknown tags scanned for all operands in one slice.

**Fix.** `MatchScan` charges skipped names and yields after 256. The evaluation and the check both use it, and the check is now a sliced step.

**Cost.** One more step per range for a query with a pattern or a tag range.

**Test.** `TagRangeSlicingTest`.
