# `deploy/cluster start` founded a second cluster, or reported a foreign one

Suspected from reading by one independent tester (a model), and shown by another, both area `operator`.

| Case | Cause | Fix |
|---|---|---|
| The first three of seven hosts lost their disks during a full stop. They became a cluster of their own, which counted 0 | They were the only seeds, and every start sent them `init` | The script asks each host whether its data directory belongs to a cluster. Such hosts are the seeds, and receive the `init` |
| Another cluster held the port. The script exited with 0 and listed that cluster | `deploy/node` took any listener for its own, and any `conflict` of `init` counted as success | The ports must be free. A conflict is accepted only if a host had data |

`init` is still sent to an existing member, since only it finishes an interrupted founding. Seeds from different zones would have made the first case rarer, but not impossible.

**Cost.** One more ssh command per host.

**Test.** `DeployScriptsTest`, with substitutes for ssh and the program. Both original scripts ran on real nodes; the second had to skip reading a log that the refused node no longer creates.
