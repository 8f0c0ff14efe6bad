# An export from a paused node waited without a message

**Found by** an independent tester (a model), area `console`, in Chromium.

**How it showed.** The dialog said "Starting…" for over 90 s.

**Cause.** Exports have no timeout, because a healthy one may wait long for its first byte ([console-freshness.md](../console-freshness.md)), and nothing else watched the node.

**Fix.** After 2 s without a byte, the dialog says that it is waiting, and requests `/v1/identity`. If the node does not answer that either, the export ends with an error.

**Costs.** One small request per 2 s of silence. A pause above 11 s ends an export that might have resumed.

**Test.** `outcomes.test.js`: "ends an export whose node has stopped answering".
