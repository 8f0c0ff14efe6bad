# Repair chose the same unusable node for ever

Found by an independent tester (a model), area `core`.

A dead node's replicas were not rebuilt within 7 minutes, although a healthy node was empty. The controller assigned them to a node with a frozen disk every 3 minutes.

**Cause.** A move that timed out was held against the leader only. The choice of a target is deterministic, and a node that receives nothing stays the least loaded.

**Fix.** The controller counts each target's timed-out moves for 30 minutes, and repair takes a node with the fewest, even before a better zone.
Excluding such a node would be wrong when it is the only spare one and the sender was at fault. Reporting the stall itself would be quicker, but would miss a cut link between sender and target.

**Cost.** None. The first attempt still takes its 3 minutes.

**Test.** `StalledDiskTest.repairGivesUpAStalledTarget`.
