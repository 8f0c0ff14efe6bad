# A refused split kept its range from repair

**Found by** an independent tester (a model), area `operator`, by reading; confirmed in simulated time.

**How it showed.** While a `split` waited for a leader that refused it, the range's replica on a dead node was not replaced, for up to the command's 10 minutes.

**Cause.** The controller reserves a range with a pending split against all policies, and a leader at a memory limit refuses without telling it.

**Fix.** A range with a dead or draining voter is not reserved. The split is still requested, and waits for a repair that has started.

**Cost and what remains.** A split may wait for that repair. A [later fix](split-limit-not-named.md) names the limit.

**Test.** `PendingSplitTest`.
