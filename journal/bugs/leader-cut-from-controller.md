# One cut link stopped a range's repair and splits, and all retention drops

Found by an independent tester (a model), area `core2`, on real processes. Commit 69a9d54 shows the retention case too.

**How it showed.** Only the link between a range's leader and the controller was cut. The range took writes, but a split timed out, and a dead follower was not replaced within 240 s.
With that cut at the first range's leader, no retention rule dropped a tag.

**Cause.** Only a leader reports its range, and reports, directives and admin requests took only the direct link. The controller leaves a range without a report alone.
The first range's leader confirms the rules with an admin request before each drop.

**Fix.** After three unanswered reports, a node also sends its reports and admin requests through a peer: a member of the system range, or the one from which it pulls the directory.
The peer forwards them only if the controller answers it, and the controller replies the same way. The node stays `down`, since it cannot share a range with the controller's node.
The controller moves its leaderships to active voters that are in sync, because the only target of a repair may be the controller's node.
That takes a relayed report, so a stopped or isolated controller moves nothing. A node that is down receives no leadership, so none returns.

| Other design | Why not |
|---|---|
| The node gives up its leaderships and stops campaigning | It cannot tell a cut from a controller that has just failed, and a range may have no other candidate. Its admin requests would still fail |
| A relayed report makes the node `up` | Its replicas of the ranges that the controller's node leads would lag for good, where they are now rebuilt |

**Cost.** One new message type, `RelayedMessage`, which the previous release skips, so the node, the peer and the controller must be upgraded. While the controller is down, each report is sent once more.
A cut between a leader and a repair target other than the controller's node still costs a move's timeout, after which [the leadership moves](leader-cut-from-repair-target.md).

**Test.** `ControllerRelayTest`; three of its four cases fail without the relay, and the fourth checks the stopped and the isolated controller.
