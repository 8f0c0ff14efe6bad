# A token whose creation had a short timeout could get 401

**Found by** a developer (a model), while fixing the [401 of a resumed node](resumed-node-refuses-new-token.md).

**How it showed.** A node was cut off, and a token was created with a timeout of 1 s. That node called the token invalid until 2.5 s after the cut.
On three real nodes with a timeout of 500 ms, each cut-off node but the controller answered 401.

**Cause.** A creation waited 3 s for a silent node, but at most three quarters of its remaining timeout, so that the response still reached the client.

**Fix.** A token is shown only once every node has stored it, or the full 3 s have passed. Otherwise the creation fails with `timeout`.
That would leave the name taken whenever a node is down. So a creation with a timeout below 4 s first sends the unchanged metadata to all nodes, and creates nothing unless all answer.

| Considered, not built | Why not |
|---|---|
| Respond after 3 s whatever the timeout | Every request must end at its timeout, and the clients would have given up |
| No wait for a node that is listed as down | That state lags, so the node may have returned and been cut off again |
| Revoke a token that is not shown | Repeated attempts would push real revocations out of the gossip |
| Put the metadata's version or a time into the token | It changes the format, and a token of another cluster could get 503 without end |

**Costs.** While a node is unreachable, a creation needs a timeout of 4 s; the API's default is 60 s. If a node fails after the first round, or the commit leaves under 3 s, the name is taken,
as after any lost response. The error then says to revoke it.

**Tests.** `TokenScenarioTest.creationWithAShortTimeoutCreatesNothingWhileANodeIsCutOff` and `creationWithAShortTimeoutFailsIfANodeIsCutOffMeanwhile` failed without the fix.
They replace a test that was expected to fail, and that required such a creation to succeed.
