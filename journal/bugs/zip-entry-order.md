Superseded by [import-order.md](../import-order.md).

# Zip entries with removals loaded in the order of the archive

Found by an independent tester (a model), area `imports`, on real processes.

## How it showed

Nine daily change files gave one user as a directory, and four as the archive of `zip -r`.

## Cause

`zip -r` stores the order of the file system, and the command kept it.

## Fix

Entries are sorted by name, like the files of a directory.

## Cost

An archive whose order was chosen on purpose needs names that sort.

## Tests

`ImportArrivalTest.resultIsThatOfTheRowsInOrder` shuffles the entries. It failed before the fix.
