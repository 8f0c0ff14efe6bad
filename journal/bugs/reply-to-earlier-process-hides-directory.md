# A reply to a node's earlier process keeps it from getting ready

The simulator found it, in 1 of 20,000 seeds (6023 at commit 9e718323): "node n2 is not ready". The first guess, a regression of the changes to recovery, was wrong.

**Cause.** The controller sends a node only the directory's changes after the node's cursor. n2 restarted with an unreadable `cluster-directory`, and then received a reply to its earlier process.
It took that reply's cursor, so it never asked for the entries before it, among them its own member record. No data was lost, and no answer was wrong.

**Fix.** A process takes no cursor from a controller before it has sent a report. Its first report thus asks for the whole directory. The cursor of a peer had such a condition already.

**What remains.** From reading: the reply to that first report could be lost while an earlier process's reply arrives after it. The [request's cursor in the reply](late-reply-after-a-lost-one.md) has closed that.

**Test.** `DelayedReportReplyTest`, which failed before the fix. Its first version only delayed a reply and waited for readiness, and passed without the fix. It now injects the reply, and checks the first report's cursor.
The bug was not reproduced on real processes.
