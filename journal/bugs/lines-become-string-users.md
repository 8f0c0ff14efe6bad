# With string IDs, headers became users and rounded IDs merged

Found by an independent tester (a model), area `imports`, on real processes.

## How it showed

A second header after `cat`, a row of types, the header `customerId` and the second line of a header each became a user. Two rounded negative numbers became one. A directory
ignored `--format ids`, so `"ann"` loaded as `ann`.

## Cause

Any text is a valid string ID, so only explicit checks refuse a line. Those knew single spellings. The header was parsed line by line, and a zip stream of parts carried no format.

## Fix

- `RepeatedHeaderCheck` refuses a row that consists of the header's names, in any order, or whose ID is `user_id`.
- A first row of types or dashes, and the footer `(2 rows)`, are refused. More names count as a possible header, also in camel case and between `|`.
- The header is parsed as a CSV record. A name that encloses both a line break and a separator is refused, since it may hide rows.
- Scientific notation is refused with either sign, and so is `17.0`. Parquet refuses fractions, infinity, and half-precision IDs from 2,048.
- A part says in a zip extra field that it is a list of IDs.
- U+FFFE at the start of an ID and U+FEFF at its end survive an export and import.

## Other options and wrong guesses

Skipping a repeated header would hide that the next file has its columns in another order. Refusing any ID that equals a column's name would refuse the user `user` in the column `user`.
Reading `17.0` as `17` would contradict the comparison of IDs byte for byte. A suffix `id` in lower case proves nothing: `astrid`, `david`.

## Cost

A list whose first ID is a word such as `member` needs a header. A header that is no known name, and a row of totals, still cannot be told from a user. A node of the last release ignores the extra field.

## Tests

`StringImportTest.refusesALineThatMayBeNoUser` and `readsEveryIdOfATextExport`; `ImportArrivalTest.directoryKeepsTheFormatOfIdLists` and `refusesAFloatingPointIdThatMayBeRounded`.
They failed before the fix. `readsIdsThatResembleOtherLines` guards the IDs that must keep loading.
