# Nodes on copies of a running cluster's disks took it over

Found by an independent tester (a model), area `operator`.

**How it showed.** Copies of three data directories started at other addresses, as for a staging cluster. The originals sent their traffic to the copies, a copy became the controller,
and the originals exited with the advice to erase their disks. In some runs the range had diverged.

**Cause.** Any connection with the cluster ID and a member's node ID moved that member's address. Only the controller looked for duplicates, long after their
Raft messages had been handled, and it never heard from its own copy.

**Wrong guess.** A random incarnation ID on the disk does not help, since the copy has it too. File identity does not tell a copy from a move either, and a block snapshot keeps it.
The only difference is that the original still runs, so the fix asks it.

**Fix.** A *probe* is a connection that ends after the first frames. It names a sender that is no node, so it changes nothing at the other end, and the previous release answers it too.

1. A starting member probes the addresses that its directory has stored for itself, and the one that it advertises, which a cloned machine shares with its original. Until the answers, or for 3 s, it
   sends and accepts nothing else. It exits if another process has its node ID and cluster ID.
2. A peer drops the messages of a node at a new address, and probes the old one. If the node answers there, the peer tells the newcomer to exit. Otherwise it moves the address. This covers a copy whose own
   probe was lost, and the old machine of a replaced node that boots again.
3. The error says to keep both data directories.

**What remains.** If neither the copy nor its peers reach the original for some seconds, that is a move. The copy then recovers like any copied disk, and the original exits when it returns.
Peers cannot tell apart two processes that advertise one address, so only the first check covers those.

**Cost.** A start takes one more connection, or 2 s if the node cannot reach its own advertised address. After a move from a machine that no longer answers, the node and then its peers each wait
2 to 3.5 s. No message or format changes.

**Tests.** `NodeIdentityTest.copyOfARunningNodeExits`, and `NettyTransportTest.secondProcessTakesOverANodeIdOnlyOnceTheFirstHasStopped`. The first version of the fix failed the former: a node that stops right
after its founding had not stored its own address yet. Every save now includes it.
