Superseded by [import-order.md](../import-order.md).

# A directory's files loaded in a guessed order

**Found by** an independent tester (a model), area `client fixes`. It is the third bug of this order, after [numbered partitions](numbered-partitions-out-of-order.md) and [UUIDs](uuid-file-names-out-of-order.md).

**How it showed.** Change logs with an `op` column left the wrong users, with exit status 0: `17.5028164` loaded after `17.570878`, ULIDs beside `0000_snapshot` in numeric order, and `10changes` before `2changes`.

**Cause.** One pair of names chose between the text order and the numeric one for all files at that position, and a choice was always made. But `1.10` follows `1.2` as a version and precedes it as a fraction.

**Fix.** An order is taken only if every adjacent pair in it confirms it (`NamePair`). Otherwise the import is refused before anything loads, if one of the files in question may remove users.

| Where the two orders differ for a pair | Result |
|---|---|
| Tokens of one width that are hexadecimal, ULIDs, or at least 20 mixed characters | Text order |
| Consecutive numbers, such as 9 and 10 | Numeric order |
| A number after a decimal point or after the seconds of a time; timestamps of different precision; one number with two paddings; a hexadecimal counter | Refused |
| Tokens with the same letters, or of different widths with only letters after the number | Numeric order |
| Anything else | Refused |

Both orders put `17.5Z` before `17Z`, so that is refused separately. The check of arguments in a shell pattern's order uses the same rules. Metadata and hidden files no longer take part in the sort.

**Rejected.** Refusing whenever the orders differ refuses `day=2` with `day=10`, and any UUIDs. Modification times do not survive a copy. Reading the files to find a conflicting pair costs a second pass and unbounded memory.

**Limits.** Names on which both orders agree are trusted, such as `31-1-2027` after `01-2-2027`.

**Cost.** Some directories that loaded correctly by chance are refused, such as `v1.2` and `v1.10` without the versions in between.

**Tests.** `FileOrderTest.neverSortsWronglyWithoutReportingIt` takes seeded subsets of 26 naming schemes, and `sortsFilesInTheOrderOfTheirCreation` requires that 19 of them are not refused. `SourceListTest.refusesAnAmbiguousOrderOfFilesThatMayRemoveUsers`.
The test that expected the text order for fractions now expects the refusal.
