# Saves made the updates of other writers time out

**Found by** an independent tester (a model), area `access`.

## How it showed

A group with the share 1 sent one save at a time, each of about 7 s. The admin's single updates waited for each, and 3 or 4 in 45 s got 504.

## Cause

The range evaluated the save while it applied the `Stage` entry, and applies one entry at a time.

## Fix, failed attempt and cost

See [deferred-saves.md](../deferred-saves.md). In the same run, all 210 updates now succeeded, each within 0.1 s.

## Tests

`DeferredSaveTest`, which fails if no save is deferred, and `BudgetIndependenceTest`, which mixes deferred saves with updates, checkpoints and switches.
`BoundedEntryTest` bounds the memory and the allocation of every kind of entry.
