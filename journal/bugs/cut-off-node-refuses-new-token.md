# A cut-off node failed the calls of a token that was newer than the cut

**Found by** an independent tester (a model), area `clients`, on real processes.

**How it showed.** One of three nodes was cut off from its peers, and then a token was created. Up to 63% of that token's calls failed with `unauthenticated`, and the Kafka consumer exited.

**Cause.** The node answered 401 for any token that its metadata lacked, except right after a start or a pause. Clients take 401 as final.

**Fix.** A node answers 401 only if it knows of the token's revocation, or the controller has answered it within 2.5 s. Otherwise it answers 503, and the clients move on. It serves neither token.
The creation of a token now waits 3 s instead of 1 s for a silent node, so that node's 2.5 s have ended when the token is shown.
The Python client did not take that 503 as proof that nothing was applied, as Java does. It gave up an import, and would have reported a wrong token as an unknown outcome.

**Rejected.** A second attempt after 401 in the clients: a minority can have several nodes, and the console and other HTTP clients would not gain.
The count of unanswered reports as the measure: it is 0 at a start, and stands still during a pause.

**Costs.** Creating a token takes 3 s while a node is down. While the controller is down, a wrong token gets 503 from every node: a query fails after three attempts, but a write only at its timeout.
Above 625 nodes, two report periods replace the 2.5 s, so a node may answer 401 for the first moments of a token.

**Tests.** `SecurityTest.restartedNodeKnowsTokensWithoutAnyOtherNode`, `TokenScenarioTest.cutOffNodeDoesNotCallANewerTokenInvalid` and `test_continues_after_a_node_that_rejects_the_whole_request`.
