# A symbolic link into a table loaded its deleted rows

**Found by** a developer (a model), who reread the [check for Iceberg's data directory](iceberg-data-directory.md).

**How it showed.** An import accepted a link to an Iceberg table's `data`, to a file in it, or to a partition of a Delta table.

**Cause.** The check looked for a table's log only above the path as it was spelled.

**Fix.** It also looks above the resolved path. Both are needed, since a table's own `data` may be a link to another disk.

**Cost.** The check runs twice per file.

**Test.** `ImportArrivalTest.symbolicLinkIntoATableIsRefused`.
