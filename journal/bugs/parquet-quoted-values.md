# Parquet values changed their meaning if they needed quotes

**Found by** an independent tester (a model), area `client fixes`, as the rest of [an earlier fix](parquet-ids-taken-for-csv-syntax.md).

**How it showed.** A text ID with a comma was refused if it had two backslashes, and kept a leading U+FEFF that every other ID loses. Tags with a comma and two backslashes were refused too.

**Cause.** The command line sends Parquet as CSV, and chose the meaning of a value by quoting it or not. A comma or a quote leaves no choice. In quotes, a node suspects the escapes of Spark, and keeps U+FEFF.

**Fix.** Neither depends on quotes any more. The command line removes the byte order mark itself, and ends the header with the field `"\=\"`, which states that backslashes are literal.
A field without a letter or digit at the end of a header names no column, so earlier nodes ignore it, and still refuse these values.

**Rejected.** A request parameter: parts and `delete-users --file` would each need their own, and earlier nodes refuse unknown ones. A title line would shift the line numbers of errors.

**Cost.** Six bytes per file. A user whose ID was stored with the mark is now addressed without it.

**Tests.** `CsvBufferTest` sends seeded IDs of CSV syntax through the conversion and the node's reader. `ImportArrivalTest.readsBackslashesAndAByteOrderMarkInParquetValuesThatNeedQuotes`.
