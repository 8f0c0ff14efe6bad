# A cancelled restore ran after its abandonment

**Found by** an independent tester (a model), area `operator`.

**How it showed.** A restore waited in the socket of a paused node. The operator cancelled it, and `restore --abandon` through another node exited with 0.
When the node resumed, it restored the backup, and superseded a later restore. The cluster then served the wrong backup.

**Cause.** An attempt chose its epoch when the node read the request, so a delayed request counted as the newest.
The [fix for the other admin commands](bug-abandoned-admin-command.md) had left restores out.

**Fix.** The highest claimed epoch is the fencing token. The command line fetches it with `prepare`; for other programs the node reads it, and then checks that the connection is open.
A request is refused if a range has a later claim.

That check alone, my first design, leaves a gap: the claim can be delayed after it, and its random increment beats that of the successor in half of the cases.
So an attempt also reads the fences after its claim, and stops if an epoch above its token has closed or opened a range. Every successful request has done one of these.
The controller's tokens would have had the same gap, and a comparison in the ranges would have needed a new replicated command.

**Cost and what remains.** The command line sends two requests, and needs new nodes. A claim that is delayed in that gap can still end a running restore with 409. It changes no data, and the restore must be repeated.

**Test.** `RestoreOrderScenarioTest`. Its `delayedClaimLeavesALaterRestoreRunning` shows the gap, and is expected to fail.
