# The runbook's replay undid the erasures that it had just repeated

Found by an independent tester (a model), area `operator`.

"Restore a lost cluster" repeated the last erasures, and then started the consumers, which added those users again.

**Cause.** The order of the steps. An erasure that never reached the location has no fence.

**Fix.** The erasures now follow the replay and the imports, and clients stay away until then.

**Cost.** None. The tester's script, which reads the order from the runbook, passes; the repository has no test of the text.
