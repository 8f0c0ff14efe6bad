# `safe-to-stop` approved a leader whose followers could not reach each other

Found by an independent tester (a model), area `operator`.

With only the link n2-n3 blocked, all nodes were `up`, and n1 was reported as safe to stop through n1. After its stop, no count succeeded.

**Cause.** The check relied on the leader's in-sync list and on who answered the entry node. Neither covers a link between two followers, which carries no Raft message until an election.
For the stop of a follower, the leader's list does cover the links that remain in use.

**Fix.** For each range that the node leads, the other in-sync voters ping each other (`LinkSurveyor`), and one of them must reach a majority.
The request and the reply are optional fields of the survey messages. A node of 69a9d54 therefore answers a ping, and at once reveals that it sends none. One successful ping in either direction counts.

Rejected on paper: a new message type, because an older node's silence would look like a cut link and block the upgrade; and a full survey by each follower, which connects all pairs of a large cluster.

**What remains.** Two followers that both run 69a9d54 count as connected, and an entry node of that release checks no link. The answer holds for the leaders at the time of the check.

**Cost.** Two more round trips, and up to 2.5 s if a link is cut. A ping that takes over 1.5 s in both directions makes the check say `not safe`.

**Test.** `NodeRemovalTest.leaderIsSafeToStopOnlyWhileItsFollowersReachEachOther`, also with one older follower, and `everyNodeIsSafeToStopAmongLegacyNodes`.
