# `delete-users` erased users whose flag was not set

Found by an independent tester (a model), area `import-fixes`.

`deleted_at=0000-00-00`, `is_deleted=FALSCH`, `deletion_status=rejected`, or a `delete_requested` that was empty in every row, all let the user be erased.

**Cause.** Imports and deletions shared one test, which takes every unknown value for a removal. That is the safe side for an import, which is then refused, and the unsafe side for a deletion.

**Fix.** A deletion needs a value that is known to be set: a true value, a word of removal or approval, or a number or date that is not a database's default. Adding the reported spellings to the
false values would have left the next language open. A file with `WAHR` in every row is now refused too, until its column is removed.

**Test.** `ImportReadersTest.refusesUserIdsFromAnAmbiguousTable`.
