# A count over a tag range stopped its node after a large drop

**Found by** two independent testers (models), areas `evaluation` and `review`.

## How it showed

About a second after a drop of 1,024 or more tags, a node that counted windows over those names exited with `tag ID 2024 has no name`.

## Cause

A selection includes the names of dropped tags. `TagBlocks.ofSelection` sorted it by the names in the dictionary's current table, under a pin. A pin protects only the IDs that it has looked up, so
the next epoch could remove a name during the sort. The simulator has one thread, and could not run this race.

## Fix

`TagDictionary.findSelectedNames` returns the names from the table that made the selection. A table only grows, so no pin is needed. The other callers of `getName` ask only for tags of a retained version.

## Cost

None: the path lost a lock.

## Test

`NameRemovalRaceTest` counts windows while another thread starts 300 epochs. Before the fix it failed within 0.3 s.
