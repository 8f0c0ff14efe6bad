# After a short pause of the node, charts stayed stale for minutes

**Found by** an independent tester (a model), area `console`, in Chromium.

**How it showed.** After a SIGSTOP of 8 s, which is below the request timeout, charts were stale for up to 226 s and the tag list for up to 396 s, often undimmed.

**Cause.** A panel waited 10 or 50 times its last load's duration, and that duration included the pause.

**Fix.** A panel's cost is the shortest of its last three loads, and no delay exceeds 30 s.

**Rejected.** Only the upper bound: one pause would still triple the delay. Ignoring loads above 2 s: the costly breakdowns, for which the delay exists, would get none.

**Costs.** A costly panel reloads twice at the short interval before it backs off, and then every 30 s at the latest.

**Test.** `figures.test.js`: "does not take a pause of the node for the cost of a panel", in simulated time.
