# A cut-off node failed the admin commands of a new token

**Found by** an independent tester (a model), area `client-fixes2`, after the fix in [cut-off-node-refuses-new-token.md](cut-off-node-refuses-new-token.md).

**How it showed.** With one of three nodes cut off and an admin token from after the cut, 9 of 20 `create_token` calls failed with that node's 503.

**Cause.** Clients repeat a command only if the error proves that nothing was applied. The node gave the outcome `rejected` only at endpoints of the write role.

**Fix.** Admin endpoints give it too. It is true there as well, because the error precedes the handler. It costs nothing.

**Test.** `SecurityTest.restartedNodeKnowsTokensWithoutAnyOtherNode`.
