Superseded by [import-order.md](../import-order.md).

# Numbered partitions loaded as 1, 10, 2

**Found by** an independent tester (a model), area `clients`, with the output of DuckDB's `PARTITION_BY`.

**How it showed.** A change log added a user in `day=2` and removed it in `day=10`. After the import, with exit status 0, the user had the tag.

**Cause.** The files of a directory or archive were sorted as text. A shell pattern sorts them alike.

**Fix.** `FileOrder` compares runs of digits as numbers, as tag ranges do ([but not in UUIDs](uuid-file-names-out-of-order.md)). Arguments keep their order, since a user may have chosen it. If a file may remove users and an argument's number has more digits
than that of the next, as `day=10` before `day=2`, the command refuses them. Comparing whole lists with their text order would miss the shells whose locale ignores punctuation.

**Cost.** Names that mix widths on purpose, such as `2027010812` before `20270109`, change their order. Arguments such as `month=12 month=1` with an `op` column need one command each.

**Tests.** `ImportArrivalTest.numberedPartitionsLoadInNumericOrder` and `argumentsInTextOrderAreRefusedIfTheyMayRemoveUsers`.
