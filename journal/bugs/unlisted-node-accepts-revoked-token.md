# A node that has just joined is missing from a revocation's pending nodes

The simulator found it.

**Cause.** Any member answers a join with the metadata, but a node becomes a member only with its first report to the controller. If it is cut off in between, a revocation neither reaches it nor lists it.

It holds no replica, so each read or write through it needs another node, and the first message from one that knows of the revocation ends the token there.

**Fix.** A node is not ready, and answers requests with tokens with 503, until it holds a record of itself that a controller has published. That record is stored, so a restart needs no controller.
A member of the system range needs none, since revocations wait for those anyway, and the founder must be ready when `init` returns.

Members could instead list the joiners that they have answered, but one that never returns could not be removed, and they forget it at a restart.

**Cost.** A node with a new ID becomes ready one report later, and not while it cannot reach the controller. That holds without authentication too.

**Second fix.** The controller published a member from its memory. If it failed before any other node had that record, its successor did not know the node.
It now first commits the ID to the metadata's `members`, and a revocation waits for every ID there. One write covers all waiting joiners.

An entry per node would take 1,000 writes to found 1,000 nodes, each of which sends the metadata to all. Whole records would make it about 80 KB instead of 5 KB.
Letting the joiner wait for its ID instead would keep it unready under a controller of the previous release.

It costs a joiner one more report, and the metadata one ID per node that ever joined.

**What remains.** A node that fails between that write and the spread of its record is pending and can be removed, but `nodes` does not list it.
By reading, a removed ID that rejoins is also not pending until the controller has admitted it again.

**Tests.** `TokenScenarioTest.nodeThatIsCutOffRightAfterItsJoinIsPendingOrRefusesTheToken`. `nodeThatOnlyAFailedControllerHasListedIsPendingOrRefusesTheToken` failed without the second fix.
