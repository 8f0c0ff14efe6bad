# A drain left two nodes, and every range kept two replicas

**Found by** the simulator: seed 15969 at commit 003cfac3.

## How it showed

The third node of a cluster was cut off before it had received a replica. Its drain succeeded, and the following resume timed out. After all faults, every range still had two voters.

## Cause

The manual says that a drain which would leave fewer than three nodes is refused. The check exempted every node without replicas, also one that the ranges were waiting for.

## Fix

The exemption covers only a node that is dead or draining already, since its drain takes no usable node away.

Letting the simulated operator repeat the resume would also have passed the seed, and would have kept the difference from the manual.

## Cost

A third node that was added by mistake, and never got a replica, can be removed only once it is stopped and counts as dead.

## Test

`DrainScenarioTest.drainThatLeavesTwoNodesIsRefusedForANodeWithoutReplicas`. The seed runs unchanged up to that drain, and passes.
