# `delete-users` erased users whose flag was not set

Found by an independent tester (a model), area `import-fixes`.

`deleted_at=0000-00-00`, `is_deleted=FALSCH`, `deletion_status=rejected`, or a `delete_requested` that was empty in every row, all let the user be erased.

**Cause.** Imports and deletions shared one test, which takes every unknown value for a removal. That is the safe side for an import, which is then refused, and the unsafe side for a deletion.

**Fix.** A deletion needs a value that is known to be set: a true value, a word of removal or approval, or a date from 1971 to 2089. Adding the reported spellings to the
false values would have left the next language open. A file with `WAHR` in every row is now refused too, until its column is removed.

My first version accepted any value with a digit from 1 to 9 unless it had a known default year. A second tester (a model), area `erasure-fixes`, erased users with `99991231`, `01-JAN-70`, `-1` and
`rejected 2026-01-01`. I had written a list of exceptions again. The whole value must now have the form of a date or a Unix time.

**Test.** `ImportReadersTest.refusesUserIdsFromAnAmbiguousTable`.
