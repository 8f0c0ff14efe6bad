# A node that has just joined is missing from a revocation's pending nodes

The simulator found it. It is fixed, unless the controller fails at the same moment.

**Cause.** Any member answers a join with the metadata, but a node becomes a member only with its first report to the controller. If it is cut off in between, a revocation neither reaches it nor lists it.

It holds no replica, so each read or write through it needs another node, and the first message from one that knows of the revocation ends the token there.

**Fix.** A node is not ready, and answers requests with tokens with 503, until it holds a record of itself that a controller has published. That record is stored, so a restart needs no controller.
A member of the system range needs none, since revocations wait for those anyway, and the founder must be ready when `init` returns.

Members could instead list the joiners that they have answered, but one that never returns could not be removed, and they forget it at a restart.

**Cost.** A node with a new ID becomes ready one report later, and not while it cannot reach the controller. That holds without authentication too.

**What remains.** The controller publishes a member from its memory. If it fails before any other node has that record, its successor does not know the node. Closing that gap needs the members in the system range's log.
By reading, a removed ID that rejoins is also not pending until the controller has admitted it again.

**Tests.** `TokenScenarioTest.nodeThatIsCutOffRightAfterItsJoinIsPendingOrRefusesTheToken`. `nodeThatOnlyAFailedControllerHasListedIsPendingOrRefusesTheToken` is expected to fail.
