# Text IDs in Parquet were taken for headers

Found by an independent tester (a model), area `import-fixes`, on real processes. It was a regression of the checks for repeated headers and rows of types.

## How it showed

With string IDs, a Parquet file was refused if an ID was spelled like `userid`, or if the first one was spelled like a column type, such as `long`.
69a9d54 loaded both. The error advised quoting the ID, which Parquet cannot do.

## Cause

The command line sends Parquet as CSV. A node takes a row for data if its ID has quotes that the header lacks, but the conversion quoted every name and no such ID.
The check of the first row ignored quotes altogether.

## Fix

The conversion quotes each text ID that does not start like a number, and leaves the name of the ID column unquoted. Both checks use one rule, `TableLayout.isMarkedAsData`.
Numbers stay unquoted, so that `1.23457E+18` in a text column is still refused as rounded.

## Other options and wrong guesses

- An entirely unquoted header turns on the check for text exports without quoting, which refuses valid values with commas and line ends. That check now accepts a quote around any name.
- Taking an unquoted `userid` below a quoted header for data would have needed no change in the command line. But it loads a user `user_id` when files of R and pandas are concatenated.
- The first fix quoted every ID that is no number. An independent tester (a model), area `client-fixes2`, found that quotes also make a node refuse two backslashes and keep a leading U+FEFF,
  so a deletion missed its user. Such IDs are unquoted again; `readsBackslashesAndAByteOrderMarkOfParquetIdsAsInCsv` shows it.

## Cost

Two more bytes per ID in the request. A command line of 69a9d54 still gets the refusal for these IDs, and so does an ID column whose name contains a separator or a quote.

## Tests

`ImportArrivalTest.readsAParquetIdThatResemblesAHeader` and `readsAFirstParquetIdThatResemblesAType`, which failed before the fix, and `readsParquetRowsThatResembleTheSyntaxOfATextTable`.
