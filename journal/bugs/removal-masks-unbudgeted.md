# Removals beside an open replace created tag names outside the budget

Found by an independent tester (a model), area `core`, on real processes.

## How it showed

During a replace of a column, updates removed a user from about 1.1 million tags of that column that did not exist. All nodes of 256 MiB ended with
`OutOfMemoryError`, and again at each start.

## Cause

A replace must not undo a removal that follows its `Stage`, so each range records it in a mask, an internal tag with a name of its own. `TagBudget` measured
those names, but admitted every removal, on the assumption that a removal creates nothing.

## Fix

The leader charges the masks that a write needs:

- That of a tag that does not exist counts as a new tag, with its reference.
- That of an existing tag only has to fit into the half of the heap that a restore may fill. Otherwise a cluster at its limit would refuse ordinary removals during any replace.

Omitting the mask of an absent tag would be wrong, since the rest of the input may create the tag.

## Cost and what remains

At those limits, a removal from a target of an open replace gets 413 until the replace ends. Masks that fill the limit also make the replace's own new tags fail.
The masks of existing tags are not reserved between the proposal and the next tick, and a leader sees a replace only once it has applied its `Stage`.
The staged copies of a prefix's existing tags are not charged either; they at most double the names and references of that prefix.

## Tests

`TagLimitTest.chargesRemovalsFromAbsentTargetsOfAnOpenReplace` and `chargesRemovalsFromExistingTargetsOfAnOpenReplaceAgainstTheRecoveryLimit`; both fail without the fix.
