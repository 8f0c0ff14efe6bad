Superseded by the disk IDs of [node-identity.md](../node-identity.md#removal).

# A removed node's disk took its ID back from a new node

Found by an independent tester (a model), area `operator`.

## How it showed

n2 was removed, and a new n2 joined at another address. The old one started while the new one was paused. It was listed as `up` and received replicas, and the new one exited when it resumed. No count was wrong.

## Cause

The new node's join deletes the only record of the removal. The old disk then looked like the same node at another address, which is accepted once nothing answers at the listed one.

Second, the end of the removal revived the member record with the *old* address. The new node's reports conflicted with it until it was marked down, 3 s later.
In that time, a peer that had stored the old address ended the new node as a duplicate, without any pause.

## Fix

Before the controller deletes that record, it writes the new process's boot ID to the metadata key `reused/NODE_ID`. A node that sees this key change to a process that did not run on its disk
writes `duplicate-node` and exits (`RemovedDiskGuard`). It checks at each reply of a controller. An ID that was never reused has no key, so nothing changes for it.

The new disk must survive a crash between its join and storing the key. The stored directory already names the boot ID that saved it, so no file or format is new.

The controller also publishes the new address before it ends the removal. My first version lacked that. It passed the tester's script, but in the control run both processes exited,
which that script did not check.

| Rejected on paper | Why |
|---|---|
| The controller refuses the old address | The new node may have that address, and the old disk may move |
| The controller refuses reports with an old metadata version | The old process pulls newer metadata from any peer |
| A count of removals | A new disk that crashes before storing the count looks like the old one |

## What remains

The check is the old process's own, and in doubt lets it run.

- The controller lists the old address from the first report until it notices the exit, about 3 s later. The new node is accepted again after that. If it resumes between that report and the exit, both may exit.
- It misses an old process that stores a peer's metadata and restarts before any controller has answered it, one whose `cluster-directory` is damaged, and one of 69a9d54. A controller of that release writes no key.
- Deleting `duplicate-node` overrides it, as for any duplicate.

Such a disk is treated as a replaced one.

## Cost

A reused ID joins one report period later, and keeps one metadata entry.

## Test

`RemovedDiskTest`.

Three of its tests are expected to fail: the restart before a controller's reply, the damaged `cluster-directory`, and the exit of the new node.
That exit needs a report of the new node between two of the old one. The simulator runs one process per ID, so the test injects the old reports. The cases of 69a9d54 have no test.
