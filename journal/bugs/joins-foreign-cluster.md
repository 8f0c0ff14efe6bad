# A new node joined another cluster than that of its seeds

Found by an independent tester (a model), area `operator`.

**How it showed.** A machine of cluster A was erased without `node remove`, and added to B with its old node ID and address. It joined A, answered A's counts, and sent B's writes there.
In other runs it joined B, but sent its reports to A's node of the same name.

**Cause.** A cluster invites its silent members for ever, so that a node with a new disk needs no seed. An empty node joined whichever cluster answered first. Its transport
also let a node of any cluster change a peer's address until it had a cluster ID itself.

**Fix.** `ClusterChoice` takes the cluster ID from the seeds. Another node's answer counts only if the node has no seeds, or:

| The seeds | The inviting cluster |
|---|---|
| have named a cluster ID | has that ID |
| have answered, and have no cluster | is still being founded, since the founder need not be a seed |
| have named no ID for 3 s | lists every seed as a member that is not removed |

Only a message from the node's own cluster can move an address ([copied-node.md](copied-node.md)).

**Rejected.** "Only a seed's answer counts" breaks `init` on a node that is no seed, and the replacement of a disk while the seeds are down. "The inviter lists one seed"
fails as soon as two machines move from A to B, and one of them is a seed.

**What remains.** An erased member without seeds, or whose seeds are all members of its old cluster and name no other, looks exactly like a replaced disk. It rejoins.

**Cost.** A node with a new disk waits 3 s longer if its seeds are down. It waits for a seed if they are spelled otherwise than those nodes advertise, or if one was removed.

**Tests.** `ClusterChoiceTest`, and `NettyTransportTest.nodeOfAnotherClusterDoesNotMoveAnAddressBeforeTheJoin`.
