# The data directory of an Iceberg table loaded its deleted rows

**Found by** an independent tester (a model), area `clients`, with PyIceberg.

**How it showed.** `orthant import TABLE/data --replace` loaded a user whom the table had deleted. The table's root was refused.

**Cause.** The check of a file's ancestors knew only the logs of Delta and Hudi.

**Fix.** A file below a directory named `data` is refused if the sibling `metadata` holds a `*.metadata.json`, gzipped or not. The name `metadata` alone is too common to refuse.
Data files that were copied away, or written to another `write.data.path`, cannot be told from a plain export.

**Cost.** One listing of `metadata` per file, where both directories exist.

**Test.** `ImportArrivalTest.dataDirectoryOfAnIcebergTableIsRefused`.
