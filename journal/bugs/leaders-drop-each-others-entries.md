# Two leaders dropped each other's large entries for good

Found by an independent tester (a model), area `durability`, on real processes.

## How it showed

With one of three nodes down, each of the others led a range and got one update of 44 MB, on heaps of 256 MiB. Both got 504, as did every
later write, also after a restart.

## Cause

A node's uncommitted entries counted against the budget with which it takes entries as a follower. Only a commit releases them, and each commit needed the other's budget.

## Fix

A follower leaves out the uncommitted entries of ranges that have committed nothing for a second. Everything else that it counts is released by a checkpoint, so every wait ends.

| Other rule | Why not |
|---|---|
| Always take a range's next entry | Hundreds of ranges could each bring a large entry, with no backpressure at all |
| Leave out the node's own proposals | After a lost election or a restart, the same entries belong to a follower |

## The bug behind it

With that fix alone, the reproduction ended nodes with `OutOfMemoryError`: the deadlock had kept them from ever holding both entries. A request could take
a third of the heap, but its node holds it whole, in parts, as an entry, as a decoded command, and once more in a buffer for its rows. The other leader's entry added three copies.
Even two requests of 34 MB failed.

That buffer now starts at 4 MiB at most, parsed string IDs are released before the batch grows, and an update and a JSON body may take an eighth of the heap.
Two simultaneous updates just below that limit then succeeded three times in a row, on heaps of 256 and of 512 MiB.

## Cost

Such a pair of entries waits for a second. Heaps below 512 MiB no longer take the full 64 MiB in one request.

## Tests

`FollowerBudgetTest.twoLeadersCommitEachOthersLargeEntries` and `LargeRequestScenarioTest.refusesAnUpdateAboveAnEighthOfTheHeap`. The simulator has no real heap, so only the runs above show the peak.
