# An older change file won an upsert

**Found by:** An independent tester (a model), area `files`.

**Symptom.** After `import --upsert` of a zip archive of daily files, or of a directory with `day=9` and `day=10`, users kept the rows of an older day.

**Cause.** An archive was read in its stored order, and a directory in the order of text.

**Fix.** Both use `SourceList.NAME_ORDER`, which compares digits as numbers. An archive with two entries of one name is refused, since `ZipFile` opens entries by name.

That order misread hexadecimal counters and UUIDs, which 0.4.0 had in order, as a tester of the fix saw. So names of one length sort as text (`SourceListTest.ordersNamesOfOneLengthAsText`), and so do the digits after the eighth, for dates with and without a time (`InputFilesTest.upsertOfFilesWithDatesOfTwoLengthsKeepsNoOlderRow`).

A shell pattern has the same fault, and the command cannot tell it from typed arguments. Sorting the arguments would override an order that the user meant, and refusing each list such as
`part-10 part-2` would refuse ordinary exports. So `ArgumentOrderCheck` refuses only if a longer number precedes a shorter one *and* a user has rows in two files that are out of order.
It does not test for the order of text, since that depends on the shell's locale.

**Cost.** Such a list of arguments is read once more, or several times if its users exceed a quarter of the command's heap at 72 bytes each.

**Test.** `SourceListTest.ordersDirectoriesAndArchivesByTheNumbersInTheirNames`, `ArgumentOrderCheckTest`.
