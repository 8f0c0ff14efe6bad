# A node without its member list reported a revocation as stored everywhere

Found by a random seed of the simulator, in a run that was meant to find a planted bug.

**How it showed.** A node restarted with an unreadable `cluster-directory`. Two seconds later a revocation through it returned no pending node, and a node that was cut off still accepted the token.

**Cause.** The node asks the members that it knows, and their replies name the others. It had learned the system range's route from its own replica, which suffices to reach the controller,
but no member yet. So it asked only itself.

**Fix.** It also asks the members of every route that it knows. A revocation has just passed through the system range, so that route is among them.

**Cost.** None. If none of those nodes answers, the list of pending nodes is not empty, but may lack a member without a known replica.

**Test.** `MetadataExchangeTest.nodeThatHasLostItsMemberListStillNamesAStoppedNode`.
