Superseded by [replica-identity.md](../replica-identity.md).

# A node that had lost nothing reported a lost replica, and its range waited for the operator

**Found by** the simulator: seed 18345 at commit 003cfac3, one of about 20,000.

## How it showed

n2 was down during several splits, and n1 lost power while n2 caught up. With all three nodes running again, one range had no leader for good. Its nodes asked for `--accept-data-loss`, although no disk had lost anything.

## Cause

A replica that a snapshot creates counts as certainly lost, unless the node has a proof that it skipped the split. The parent records that proof when a snapshot replaces it.

1. n1 offered n2 a snapshot of the parent, so n2 made a [pre-split replica](missed-split-has-no-log.md) of the right half. Then n1 lost power.
2. The next leader still had the log, so the parent applied the split after all, and recorded no proof. Its right half was dropped, since the pre-split replica had that range ID.
3. A range inside the pre-split replica got its snapshot first, and found no proof. A certain loss beside the rebooted n1 needs the operator.

## Fix

Without a proof or a tombstone, the new replica takes the grade of the pre-split replica that contains it. That one inherited it from the same parent, and receives later evidence of a rollback.
If the operator's step may have cleared that grade, the new replica is unverified, because only the pre-split replica skipped terms.

Recording the proof when the parent applies the split was rejected: each replay would record it again, and a pre-split replica of a later split can outlive the first one.
A first reading of the trace seemed to refute the cause. Its filter had hidden the append with the split.

## Cost

None. No format changes.

## Test

`SplitScenarioTest.rangeInsideAPreSplitReplicaInheritsItsStateLoss`, with and without a reboot. The seed runs unchanged up to that vote, and passes.

`rangeInsideAPreSplitReplicaDoesNotInheritTheOperatorsStep` fails without the rule for the operator's step.
