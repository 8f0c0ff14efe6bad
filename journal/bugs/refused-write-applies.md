# A save that was reported as invalid applied later

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** With one node paused, `orthant save` exited with 2 for an unknown tag. The tag was then created and a corrected audience saved.
When the node resumed, it ran the refused save over the corrected one.

**Cause.** Both clients ended a call at the first permanent error. That error described the hedge; the first attempt still waited in
the paused node. The same held after an attempt whose connection broke, and for 401, 403 and 413.

**Fix.** After a refusal a write starts no attempt, and waits for the others. A success among them is the result. The refusal is reported
only if every attempt was refused or provably not applied. Otherwise the error is `timeout`, with the outcome `unknown` and the refusal in
its detail. Reporting `unknown` at once would have hidden the real error of every invalid save that is slow enough to be hedged.

`conflict` and `internal` still end the call at once. Neither says that nothing was applied, and after the conflict that follows an
accepted loss of data, a waiting hedge would be answered as a committed duplicate: a false success.

**Cost.** With a hung entry node, an invalid write takes the write timeout to fail.

**Tests.** `CallOutcomeTest.reportsNoRefusalAfterAnAttemptThatMayApply` and `refusedHedgeWaitsForTheFirstAttempt`; the same in `test_outcomes.py`.
