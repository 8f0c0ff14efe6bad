# A replacement at a new address was refused while there was no controller

Found by an independent tester (a model), area `operator`.

**How it showed.** One of two machines, or two of three, were lost. The replacement had the old node ID, an empty disk and a new address. It exited after 15 s at every start, as a duplicate of a node that no longer existed.

**Cause.** A member refused a joiner while its directory listed that node as running elsewhere. Only the controller changes that state, and the controller needed the joiner for its majority.

**Fix.** The member [probes](copied-node.md) the known address, and refuses the joiner only if that node answers there. The stored state no longer matters, so a node that is listed as down but runs is protected too.

**Cost.** A join waits up to 3.5 s for an old address that does not answer. A node that is paused or cut off for that long can be replaced, as it could before once it was listed as down.

**Test.** `NodeIdentityTest.replacementAtANewAddressJoinsWithoutAController`.
