# A table with single spaces loaded each line as one ID

**Found by** an independent tester (a model). It was the open rest of [structured text](structured-text-as-string-ids.md).

**How it showed.** `ann 2027-01-09` became one user, with exit status 0. A deletion from such a file removed nobody.

**Cause.** IDs may contain spaces, and only a known column name marked a table. It stayed open because no rule tells `ann 5` from `user 17`.

**Fix.** The ambiguity is reported instead of resolved. A list without a header is refused if most of its first 50 lines have a space between two words.

| Use | Rule |
|---|---|
| An import with the default format | Any such space counts |
| `format=ids` | Never refused for it. The caller has stated that each line is one ID, and text exports load this way |
| `delete-users --file`, `unsuppress-users --file` | Only a line with a date, an email address, a UUID or a hash as one of its words counts |

The commands for users have no format option, and must read a text export of names such as `Ann Lee`. Refusing every space there would break that documented use.

**Limit.** For those commands, `ann 5` stayed one ID until a [later fix](deletion-of-space-separated-rows.md).

**Cost.** A list of IDs that mostly have spaces needs `--format ids` or the header `user_id`. So does, with the header only, the deletion of IDs such as `ann 2027-01-09`.

**Tests.** `StringImportTest.refusesATableWithSingleSpacesAndNoHeader` had demanded the refusal with `format=ids`, which would leave a text export of such IDs unreadable.
It now demands it for the three other uses, and that `format=ids` and the header settle it. `needsAFormatOnlyForAnImportWhoseIdsMostlyHaveSpaces` covers names.
