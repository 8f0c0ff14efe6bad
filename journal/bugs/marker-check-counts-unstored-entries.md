# The simulator expected an update that no remaining disk had

**Found by** the simulator: seed 18186 at commit 003cfac3.

## How it showed

Two nodes lost their disks, and the other two moved to copies of theirs. After `--accept-data-loss`, a range had 17 markers, and "an intact replica had 19".

## Cause

The check was wrong. The two nodes that were about to lose their disks had committed entry 152. The third replica heard of that, and applied the entry while its own fsync was pending. It never acknowledged the entry.
4 ms later the run killed it for the copy. Its log then ended at 151, and the range continued from exactly that log.

The first guess was that the [survey ignores a learner's uncommitted entries](survey-ignores-unapplied-entries.md). This range had no learner.

## Fix

The run loses the disks at the first instant at which the remaining replicas have stored what they have applied. It still expects every marker that one of them has applied. The product is unchanged.

## Test

The seed passes, but the wait shifts it, so the evidence is its trace: the last vote request of the third replica names index 151.
