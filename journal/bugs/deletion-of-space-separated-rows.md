# A deletion from a table with single spaces removed nobody

**Found by** an independent tester (a model), area `client fixes`.

**How it showed.** `delete-users --file` read `ann 1799524740` as one ID, printed "Deleted 2 user IDs", and removed nobody.

**Cause.** The [earlier fix](space-separated-table-as-string-ids.md) refused such a list only beside a date, an address, a UUID or a hash, so that a text export of names stayed readable.

**Fix.** `delete-users` and `unsuppress-users` follow the rule of imports: a list without a header is refused if most of its first lines have a space. The header `user_id` states that each line is one ID, and the message names it.

**Cost.** A text export of IDs such as `Ann Lee` needs that header. Under it, IDs with commas or quotes need CSV quoting; the tester's two such lists were refused without it.

**Limit.** As in imports, a space in a minority of the lines belongs to the ID. That is the [documented meaning](../../docs/import-formats.md#string-ids), not a misread: each line of such a list is one ID, with its spaces.
A table whose second column is mostly empty cannot be told from it.

**Tests.** `StringImportTest.refusesATableWithSingleSpacesAndNoHeader` has two more inputs, which failed before. `needsAFormatOnlyForAnImportWhoseIdsMostlyHaveSpaces` now gives its deletion the header.
