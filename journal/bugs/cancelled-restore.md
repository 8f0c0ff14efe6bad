# A cancelled restore ran after its abandonment

**Found by** an independent tester (a model), area `operator`.

**How it showed.** A restore waited in the socket of a paused node. The operator cancelled it, and `restore --abandon` through another node exited with 0.
When the node resumed, it restored the backup, and superseded a later restore. The cluster then served the wrong backup.

**Cause.** An attempt chose its epoch when the node read the request, so a delayed request counted as the newest.
The [fix for the other admin commands](abandoned-admin-command.md) had left restores out.

**Fix.** The highest claimed epoch is the fencing token. The command line fetches it with `prepare`; for other programs the node reads it, and then checks that the connection is open.
A request is refused if a range has a later claim.

That check alone, my first design, leaves a gap: the claim can be delayed after it, and its random increment beats that of the successor in half of the cases.
So an attempt also reads the fences after its claim, and stops if an epoch above its token has closed or opened a range. Every successful request has done one of these.
The controller's tokens would have had the same gap, and a comparison in the ranges would have needed a new replicated command.

**Second fix.** A claim that was delayed in that gap could still end a running restore with 409. An attempt now claims twice, the second time 2^40 higher, and checks its connection in between.
A delayed first claim is below the successor's second. A delayed second claim is too, because the successor has read the first.
Ordering the increments by the wall clock would have taken the bits that keep epochs unique.

**Cost and what remains.** The command line sends two requests, and needs new nodes. Each attempt writes one more entry per range, and a cluster has room for 2^22 attempts instead of 2^23.
Two requests that are both connected and make their first claims at the same moment have no order, and either may get 409. A proxy that hides a cancellation can make a cancelled request one of them.

**Test.** `RestoreOrderScenarioTest`. `delayedClaimLeavesALaterRestoreRunning` and `restoreWhoseCallerDisconnectsDuringItsFirstClaimDoesNotStart` failed without the second fix.
