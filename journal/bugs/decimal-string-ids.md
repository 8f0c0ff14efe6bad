# A DECIMAL column gave string IDs such as 17.000

**Found by** an independent tester (a model), area `clients`, with DuckDB's `NUMERIC`.

**How it showed.** With string IDs, `delete-users --file` reported two deleted IDs, and the users `17` and `-42` remained.

**Cause.** Parquet's decimals lost their zeros only at scale 1, and the check for mangled IDs knew only `.0`.

**Fix.** A whole decimal in Parquet's ID column is read as an integer, at any scale. In CSV, an unquoted string ID that ends in a fraction of zeros is refused: `17.000` may also be 17,000.
Parquet's text IDs of that form are now quoted on their way to the node, or the wider check would have refused them.

**Cost.** IDs that really are `1.00` need quotes in CSV, and a text column in Parquet.

**Test.** `ImportArrivalTest.readsAWholeDecimalIdAsAnInteger`.
