# An export plan expired with a drop that preceded it

**Found** while fixing [the erasure of tag names](erasure-misses-the-log.md), which introduced it.

**How it showed.** Parts got 409 after about 13 minutes, although no tag had changed since the plan.

**Cause.** The ranges learn up to a minute late that a drop is complete, so a plan of that minute had a version below the drop. Once the drop's record had expired, a range could not show that it was unrelated.

**Fix.** For a plan of all IDs, each range reports up to which ID it has resolved every operation. The minimum over all ranges is complete by definition.

**Failed attempt.** I first took that ID from the version with the staged copies that a retry reads. A half-switched save then counted as complete, and a part returned the old users with status 200.
`everyReadSeesAHalfSwitchedSaveAsComplete` caught it.

**Cost.** One optional field of a message. A plan with `from_id` or `to_id` has not heard from all ranges, and can still expire early.

**Test.** `TagVersionsInReadsTest.aPlanDoesNotExpireWithAnEarlierDrop`.
