# Switched-off drained nodes stopped a repair

Found by an independent tester (a model), area `operator`.

Of seven nodes, three were drained and switched off, and one died. `node remove` of the dead one timed out, and its ranges stayed on two replicas.

**Cause.** Repair stops while over half of the nodes are silent, since the network is then the likelier fault. A node that was both dead and drained counted as dead.

**Fix.** It counts as draining: its silence is explained, and its replicas are replaced on the operator's word. It costs nothing.

**Test.** `NodeRemovalTest.deadNodeIsRemovedWhileDrainedNodesAreSwitchedOff`.
