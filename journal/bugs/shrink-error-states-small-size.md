# Two responses stated a count below the minimum audience size

An independent tester (a model), area `access`, found it.

**How it showed.** A member of a group with a minimum of 100 replaced a tag of 7 users, and read "would shrink the tag from 7 to 1 members".
A plan of an export from ID 42 to 43 had `"count": 1`, and left no audit event.

**Cause.** `TagReplacement.createShrinkageError` had no `ReadScope`. Plans were not classed as reads of user IDs.

**Fix.** An import carries its caller's `ReadScope`, and the error says "fewer than 100" for either size. Plans are audited like exports.

**Still open.** A plan states the exact count of its interval and of each part. The same role may export those users, and the released clients need these numbers, so they cannot become null.
`GroupsTest.exportPlanOfOneUserStatesNoCount` is expected to fail.

**Cost.** Two audit events per plan, which count against the token's limit of events.

**Tests.** `GroupsTest.refusedReplaceStatesNoSizeBelowTheMinimum` and `auditsExportPlans`.
