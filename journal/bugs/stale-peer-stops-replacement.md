# A peer that missed a replacement stopped the replacement

Found by an independent tester (a model), area `cluster-fixes`. The [check for copies](copied-node.md) had introduced it.

**How it showed.** A zone with n5 and n6 was unreachable, and n6 was replaced at a new address. When the zone returned, n5 told the replacement to exit, and the other peers told the old process.
The wrong one exited, or both.

**Cause.** Each peer defended the address that it knew, however stale, and one notice sufficed.

**Fix.** The newest member record decides.

- A notice carries the version of its sender's record. A process ignores it if the cluster has listed its own address with a higher version. The stale peer learns that record with its next report.
- A peer sends no notice to the address that its own record lists. It still drops that process's messages, until a record lists the move or the other process stops.
- A record that a node has issued for itself, for lack of a controller, counts only once a peer has returned it. Otherwise a copy that was cut off for 5 s would ignore every notice.

Leaving the notice to the controller was rejected: a cluster without one would keep both processes.

**The old process can still make the replacement catch up.** The tester's lead was that it tells a stale peer a position ahead of the replacement's, whose replicas then count as lost until they have caught up.
That stays, because it is needed: the old process and that peer may have been a majority of a range for a moment.

**Cost.** One optional field. A notice from the previous release has no version, and always counts.

**Test.** `DuplicateGuardTest`.
