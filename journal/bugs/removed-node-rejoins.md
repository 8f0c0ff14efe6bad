# A removed node became a member again

Found by two independent testers (models), areas `review` and `operator`.

## How it showed

Two unreachable nodes were removed after the controller had changed. When they returned they were `up` and received replicas. Stopping them, as the manual says, cost six ranges their majority.

## Cause

The removal stored the node's boot ID, to tell its process from a new node of the same name. A controller that had never heard from the node stored 0.
The old process still reported "joined on an empty disk", which held until its first restart, so it passed for the new node.

## Fix

A process reports that it has joined empty only until a controller has answered it as a member. Two relatives, both from reading, were real too:

- `node resume` deleted the entry that records a removal. It now gets 409.
- A delayed move directive could give a removed node a replica, and repair left it there while it was in sync. A removed node now counts as draining.
  My first test of this passed without the fix, because balancing happened to move the replica away. The test now pins the range.

I did not compare the metadata version of the join with that of the removal: a node that joins through a seed with outdated metadata would stay removed.

A new node of a removed name that restarts before any controller has answered it stays removed, and its log names the remedy.
In two of three runs the original script did not reach the removal: the controller stopped before any node had stored the new member, and `node remove` answered truthfully that it is none.

## Cost

None; no format changed.

## Test

`NodeRemovalTest`, the first three cases.
