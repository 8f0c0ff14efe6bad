Fixed by the disk IDs of [node-identity.md](../node-identity.md#removal).

# A node with a reused ID is ready before its admission

Found by an independent tester (a model), area `membership fixes`. **Open.**

## How it showed

n4 was removed, and a node with an empty directory took its ID. It was killed as soon as `/readyz` was 200. After its restart it logged that it had been removed, and was not listed. It had no replica, so nothing was lost.

## Cause

`Directory.isSelfListed` accepts the removed node's record. The controller lifts the removal only for a process that reports `hasJoinedEmpty`, and that flag is not stored. The second process therefore looks like the removed node.

## Rejected, on paper

No fix was implemented.

| Option | Why not |
|---|---|
| Withhold readiness while the node is removed | A crash before the admission still leaves it removed. A removed node that restarts would also no longer become ready |
| Store the flag until the admission | It changes what [keeps a removed disk out](removed-disk-takes-reused-id.md): a disk that crashed between its admission and the clearing of the flag could undo its own later removal |

## Test

`ReusedIdAdmissionTest.readyNodeStaysAMemberAfterACrash`, which is expected to fail.
