# One user's profile loaded all evicted tags with values

**Found by** two independent testers (models), areas `stress` and `storage`.

## How it showed

One request of 8 KB put 100 values of one user. Nodes with a budget of 256 MiB and 2 GiB of memory ended with `aligned_alloc failed`, and again at each start. Single increments of 60 tags left a node at 15 times its budget.

## Cause

Any edit of an evicted tag with values loaded it. A tag with unsaved values could not be evicted, and did not count as a reason for a checkpoint.
The same mistake: an update of over 8,192 users loaded any evicted tag, a switch loaded all evicted staged copies, and a first value expanded a resident tag whatever the budget.

## Fix

The cold log [holds all of these edits](../cold-edits.md), and a tag with unsaved values can be evicted. The first case now peaks at an RSS of 572 MiB.

## Wrong guess

The comparison with 0.4.0 first differed after a renumbering, on both releases. The test had switched to staged members that were not known users, which the server never does.

## Cost

Far above the budget, each write with an increment of an evicted tag reads that tag's file. A put on an evicted tag takes 24 bytes of heap until the next checkpoint.

## Tests

`BoundedApplyTest`, all of whose cases failed before, and `BudgetIndependenceTest`.
