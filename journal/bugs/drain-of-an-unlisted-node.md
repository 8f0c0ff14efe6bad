# A new controller let the third of three nodes be drained

**Found by** the simulator: seed 297 at commit 8bf8af6d.

## How it showed

n3 joined, and the controller moved from n1 to n2 before n2 had n3's member record. A drain of n3 timed out but took effect, and the following resume was lost. After all faults, the system range still had two voters.

## Cause

A drain accepts a node that is known only by its ID in the metadata's `members`, so that [such a node can be removed](unlisted-node-accepts-revoked-token.md). The check for spare nodes counted only records.
It saw a cluster of two nodes that needs two replicas, and took n3 for unusable, which [the earlier fix](drain-of-a-node-without-replicas.md) exempts. The guess that n3 was not yet seen as up was close: a node that is down was refused already.

## Fix

The node to be drained always counts as a member. Whether it is dead comes from `NodeTracker.getCondition`, as for repairs: a node without a record is down for the controller's first 30 s, and dead afterwards.

Other nodes without a record do not count as spare, since one may never return. Repair has no such mistake: it aims at three voters whatever the number of records.

## Cost

If only two other nodes are usable, a node without a record can be removed only 30 s after a change of controller.

## Test

`UnlistedNodeDrainScenarioTest`. Both refusals failed without the fix. The seed runs unchanged up to that drain, and passes.
