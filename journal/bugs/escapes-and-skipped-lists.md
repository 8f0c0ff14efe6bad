# An escaped quote became another tag, and an empty list was skipped

Found by an independent tester (a model), area `imports`, on real processes.

## How it showed

ClickHouse's `men\'s` loaded with its backslash. An empty `part-time.txt` left its tag's old members in a replace. A Parquet float of 20,000,000 gave the tag `v:2.0E+7`.

## Cause

Only a doubled backslash was refused, and only in tags. Any empty `part-*` counted as an empty partition. The notation that makes a node refuse a rounded ID was used for tag values too.

## Fix

A backslash before a quote is refused in tab-separated files, and string IDs get the same checks as tags. An empty part is skipped only if its name is not its tag. Floating-point values below 2^63 are written in plain digits, and intervals in ISO 8601.

## Other options and wrong guesses

Unescaping would be a guess, since spreadsheets write a backslash as it is. Refusing `\t` and `\n` too would refuse `CORP\tom`, and they stand for characters that no tag can hold.

## Cost

Tags from large floating-point values have new names.

## Tests

A case of `ImportReadersTest.namesTheLineAndCauseOfAnError`; `ImportArrivalTest.emptyListWithTheNameOfAPartEmptiesItsTag` and `writesALargeFloatingPointValueInPlainDigits`. They failed before the fix. Intervals have no test.
