# The simulator expected a leader to end a wait that needs the operator

**Found by** the simulator: seed 8590 at commit 04d7b9fd.

## How it showed

n3's disk was rolled back to before a split, and n1 rebooted. The left half waited for `--accept-data-loss`, as documented. The right half had kept its leader, and the check failed with "waits despite its leader".

## Cause

The check was wrong. The right half had the same certain loss beside a rebooted node. A leader can end that wait only once n3 has caught up, and n3 takes no snapshot of a right half while its parent is unsplit.
The check allowed that for a right half without a leader, but not for one with a leader.

## Fix

It allows the wait only while the lost node holds an unsplit parent that itself waits and has no leader. The product is unchanged.

## Test

The seed now takes the operator's step, and loses no write.
