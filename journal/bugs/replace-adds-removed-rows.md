# A replace added the users of its removals

Found by an independent tester (a model), area `imports`, on real processes.

## How it showed

The rows `1,add`, `2,add`, `2,remove`, `3,remove` with `--replace` gave the members 1 and 2, with exit status 0.

## Cause

A batch holds additions and removals. A range stages every ID of a replace's batch as a member, whatever the kind of its update.

## Fix

The importer resolves the removals, so ranges still receive only additions. From its first removal on, a replace is held in the spool to
its end. `RemovalResolver` then reads the batches from the last to the first, and subtracts from each batch what it and the later ones remove.
The check for an empty replace runs again on that result. `TagReplacement` now throws for any update that is no addition.

## Other options and wrong guesses

| Option | Why not |
|---|---|
| Ranges apply removals to the staged copy | The same log entry would mean something else in an old log and on an old replica. A late removal would also undo an update that was acknowledged during the replace, so each tag would need a second mask |
| Refuse every removal in a replace | The same rows would load with one mode and not with the other |
| Resolve forwards | Each batch needs the union of all later removals, which is one set per batch. Backwards it is one set |

## Cost

Such a replace starts to write only after its whole input. It gets 413, and changes nothing, if its removals take over 16 MiB of heap, if it expands
to over 1 GiB, or if its first removal comes after batches have left, which is past 64 MiB. A user whose rows cancel out does not enter `ALL`.

## Tests

`ImportArrivalTest.resultIsThatOfTheRowsInOrder` and `replaceAppliesRemovalsAcrossBatches`. Both failed before the fix.
