# A power loss during the founding left a cluster that no `init` could finish

The simulator found it, with seed 8562 at commit 003cfac3.

**How it showed.** No node became ready, and each `init` timed out with "3 of 3 nodes have joined".

**Cause.** The founder published the routes of its two ranges before their replicas were durable, and other nodes joined with them. After the power loss it had the cluster ID but no replica.
It learned the routes back from its peers, and `init` takes a known system route as proof that the ranges exist.

**Fix.** The founder publishes no route, and so admits no node, until the replicas are durable. A repeated `init` on it then creates them again.

**Rejected.** Creating the ranges again whenever their route names only this node: a founder that lost its disk later, beside peers with old routes, looks the same.

**Cost.** The first joins wait for one fsync. As before, the repetition must go to the founder, since other nodes take its cluster ID for an existing cluster.

**Test.** `MembershipTest.initCanBeRepeatedAfterTheFounderLosesPowerBeforeItsRangesAreDurable` failed without the fix.
