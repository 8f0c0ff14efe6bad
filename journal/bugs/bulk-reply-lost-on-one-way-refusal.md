# Connections refused in one direction timed out breakdowns

**Found by** an independent tester (a model), area `console-and-read-fixes`.

**How it showed.** With one-way refusals between ten of twelve nodes, most breakdowns through the other two got 504, while counts succeeded.

**Cause.** A child answered probes on its parent's interactive connection, but could not open the bulk connection for its reply. The parent saw a healthy child and retransmitted until the deadline.

**Fix.** `RpcServer` sends a refusal on the interactive lane if the bulk lane rejects a reply. A send that starts a connection attempt is accepted and lost later, so a disconnect also
refuses that node's calls among the last 1,024 bulk replies. The entry node then splits the subtree. Export blocks take the same path.

**Costs.** A full bulk queue now causes a refusal instead of a retransmission. A disconnect sends redundant refusals, which the caller ignores. No message type changed.

**Test.** `RpcClientTest.callIsRefusedIfTheBulkConnectionOfItsReplyCannotBeOpened`.
