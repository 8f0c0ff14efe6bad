# Removals were loaded as additions

Found by an independent tester (a model), area `imports`, on real processes.

## How it showed

`import changes/*` added the users under `op=remove`, although `import changes` was refused. A row with `__DORIS_DELETE_SIGN__=1` added its user.

## Cause

Only the path below the argument was checked. The classification of a column stopped at its last word, and a `sign` of 1 is an addition.

## Fix

Each file's absolute path is checked, also for `_temporary`. A file with an `op` column is exempt, since it says what to do. The longest matching end of a column's name decides,
and a new kind covers `delete_sign`, `deletion_status` and the like, where only a true value marks a removal. Directories of Delta, Hudi and Iceberg tables are refused, because their files include superseded rows.

## Other options and wrong guesses

Treating every name that contains "deleted" as a flag would refuse counters such as `deleted_posts`.

## Cost

A file anywhere below `status=deleted/` must be moved or piped to be added. The lists of names remain finite, and a pattern that names only the data files of a Delta table is not recognized.

## Tests

`ImportArrivalTest.refusesAFileWhateverPartOfItsPathTheArgumentNames`, and new cases of `ImportReadersTest.namesTheLineAndCauseOfAnError`. They failed before the fix.
