# `delete-users` erased users whose deletion flag was false

Found by an independent tester (a model), area `imports`, on real processes.

## How it showed

A file `user_id,is_deleted` with `false` in every row erased all its users. With one `true` it was refused.

## Cause

The check asked whether a column marks some rows but not all. A column that marks none passed.

## Fix

A column that is named like a flag must mark every row. In other columns, a value that asks for something else refuses its row: `access` or `keep` anywhere,
`insert` in an `action`, `no` in `deletion_approved`. The longest matching end of a name decides, so `do_not_delete` is no longer read as `delete`.

## Other options and wrong guesses

Demanding a known word for a deletion in every `action` column would refuse `last_action=click`, which is a plain attribute. `unsuppress-users` shares the reader,
and there `is_deleted=false` is what one expects, so it keeps the old rule.

## Cost

A list of users to delete with an empty `deleted_at` column is refused until that column is removed. Other words for "keep" are still not recognized.

## Tests

`ImportReadersTest.refusesUserIdsFromAnAmbiguousTable`, whose new cases failed before the fix, and `deletesAUserWhoseRowDoesNotSayOtherwise`.
