# Rows above the header were dropped

Found by an independent tester (a model), area `imports`, on real processes.

## How it showed

After `sort` had moved the header of `tag,user_id` down, the rows above it were skipped as titles, also by `delete-users`.

## Cause

With integer IDs, a line counted as a row only if it started with plain digits. With string IDs, only the first tag column was looked at.

## Fix

Once the header is known, `TitleCheck` reads each earlier line with its columns, both as CSV and split at each separator, since a title's quotes need not be
balanced. A number in the ID column is a row. With string IDs, any ID with a tag is one.

## Cost

A title with a bare number in the ID column, such as a year, is refused.

## Tests

New cases of `ImportReadersTest.namesTheLineAndCauseOfAnError`, and `StringImportTest.refusesARowAboveTheHeaderWhoseFirstAttributeIsMissing`. They failed before the fix.
