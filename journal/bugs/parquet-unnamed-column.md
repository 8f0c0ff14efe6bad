# A Parquet file with an unnamed column was refused as damaged

**Found by** a tester (a model), with a file of pandas.

**How it showed.** `the Parquet file is damaged or unsupported: Column name must not be empty`.

**Cause.** Ignored scalar columns are read, because their values can mark removals, and the library's projection takes no empty name.

**Fix.** Such a file is read without a projection. Leaving the column out would have been shorter, but would have added the users of rows that say `remove` in it.
The first version still failed if that column came last, because a CSV header ends at its last name with a letter or digit. Such a column is now called `column N`.

**Tests.** `importsParquetWithAnUnnamedColumn` and the case `unnamed-removal.parquet` in `TableImportTest`.

**Cost.** The lists, maps and structs of such a file are decoded although they are ignored.
