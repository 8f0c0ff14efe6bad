# A node that has just joined is missing from a revocation's pending nodes

The simulator found it. It is open.

**Cause.** Any member answers a join with the metadata, but a node becomes a member only with its first report to the controller. If it is cut off in between, a revocation neither reaches it nor lists it.

It holds no replica, so each read or write through it needs another node, and the first message from one that knows of the revocation ends the token there.

**Options, none built.** Members could list the joiners that they have answered, but one that never returns could not be removed, and they forget it at a restart. A node could refuse tokens until the controller
has listed it. That is sound, but `/readyz` must then wait for the same, or clients get 503 from a ready node.

**Test.** `TokenScenarioTest.nodeThatIsCutOffRightAfterItsJoinIsPendingOrRefusesTheToken` is expected to fail.
