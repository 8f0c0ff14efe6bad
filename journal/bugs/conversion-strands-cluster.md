# A refused conversion left a cluster between two versions

Found by an independent tester (a model), area `erasure-fixes`.

**How it showed.** Of six nodes of release 0.1.0, the three with an oversized range refused the upgrade, and asked for a split with 0.1.0. The other three held the system range and had already rewritten their logs,
so 0.1.0 exited on them, and no split was possible.

**Cause.** Each node passed the point of no return by itself.

**Fix.** A node converts its segment files, which leaves the old ones valid, and then waits in `ConversionBarrier` before its first log write. It goes on once a majority of every range that it knows has reported the same,
or a node with open replicas answers. So either this version can serve all ranges, or 0.1.0 starts on all nodes. With the tester's script, 0.1.0 now starts on all six and splits the range.

**Rejected.** A separate check command protects only operators who run it. Waiting for all nodes lets one broken machine block the upgrade. A timeout ends exactly the wait that matters, since a node that has refused is silent.

**Cost.** One compatible message, and up to half a second per upgrade. A cluster in which any range lacks a majority does not start until `--accept-data-loss` ends the wait.
A node of 0.1.0 that returns to a cluster of 69a9d54 needs that option or one upgraded peer, as those nodes skip the message.

**Limits.** The ranges come from the node's own replicas and its stored routes, which may lack the moves of the last 5 s before the stop.

**Test.** `ClusterMigrationTest`, on directories that 0.1.0 wrote. `noNodeLeavesTheReleaseWhileARangeLacksAConvertedMajority` failed without the fix.

A majority turned out not to be enough: see upgrade-with-missing-node.md.
