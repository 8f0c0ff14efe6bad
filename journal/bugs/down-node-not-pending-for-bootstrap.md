# A node listed as down kept the old bootstrap token unnoticed

Found by an independent tester (a model), area `cluster-fixes2`, on real processes.

**How it showed.** During a replacement of the bootstrap token, a revocation returned no pending node, while a node that was cut off from the controller still accepted the old token.

**Cause.** The list of nodes with another valid token omitted those that are `down`, on the assumption that they are pending anyway. But such a node can confirm the revocation to its peers.

**Fix.** The list covers every member.

**Test.** `BootstrapReplacementScenarioTest.nodeThatIsCutOffFromTheControllerIsPendingToo`, which fails without the fix.
