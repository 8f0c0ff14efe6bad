# A follower that could not reach its leader used no relay

Found by a developer (a model), who asked why the test of the relay budget passed without its fix.

**How it showed.** Three tests in `WriteCoordinatorTest` filled, paused or cut off n3 as "the relay". The relay of that range is n5, so none met its subject. With the link from n5 to the leader cut,
the write took 4.5 s, against a limit of 2 s. A write that entered at such a follower failed with `range_unavailable`, although the range had a leader and a majority.

**Cause.** After 1.2 s without a leader, a node relays a write through a member that still follows one. The search returned the first such member, and the caller discarded it if it was the node itself.
A follower's own answer always arrives first, and names the leader for as long as heartbeats arrive over the other direction.

**Fix.** The search skips the local node. It costs nothing, and the limit of two hops still prevents a loop.

On three real nodes with a proxy that holds back one direction, the first write took 3.5 s before the fix and 1.5 s after it, in one run each. No write failed there.

**Tests.** `writesThroughAFollowerWhenOnlyTheLinkToTheLeaderIsCut`; three of its four cases fail without the fix. `writeToTheTargetRangeUsesTheExpectedRelay` fails if the relay changes again.
`findsALeaderWhoseTermIsBelowOneThatVanishedWithADisk` had relied on this bug, since a relay would hide its failure. It now also requires a later write without a relay, and fails without the reset of the term.
