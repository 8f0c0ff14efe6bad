# A save or drop of release 0.1.0 was applied again after the upgrade

**Found by** an independent tester (a model), area `operator`.

**How it showed.** A producer repeated a drop after the upgrade. It got 200, and the drop removed 100 users that another client had added in between.

**Cause.** A retry is recognized by the commit that the first range records. Release 0.1.0 recorded only the sequence, which today is what an aborted attempt leaves.

**Fix.** The conversion marks each range, and the range's first new write replaces the mark with its clock. A leader refuses to stage an operation whose sequence was recorded before that clock.
The retry gets 409 and changes nothing.

| Rejected | Reason |
|---|---|
| Commits for all converted producers | Doubles a table whose limit the replay must reproduce, and answers 200 to a request that only some ranges have applied |
| The check in the state machine | A replica that another release has converted has no mark, and would diverge |
| The clock of the converted image as the bound | Replicas have different images, and entries of 0.1.0 follow them |

**Cost.** Such a retry fails even if the request was complete, since 0.1.0 did not record that. One metadata key, `conversion/clock`, and no format change.
Data that commit 69a9d54 has converted has no mark; its records expire 25 hours after that upgrade.

**Test.** `ConversionRetryTest`.
