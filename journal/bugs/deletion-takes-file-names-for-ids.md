# `delete-users` took the names of its inputs for user IDs

**Found by:** An independent tester (a model), area `files`.

**Symptom.** With string IDs, `delete-users --suppress --file erasures/*.txt` read only the first file, and `delete-users -` read nothing. Both exited with 0.

**Cause.** `--file` took one path, and any other argument was an ID. Any text is a valid string ID.

**Fix.** `--file` takes several paths and `-`. An ID argument is refused if it is `-`, an existing path, an `s3://` URL or has the extension of an input, unless it follows `--`.
The extension covers a mistyped path, and a pattern that matched nothing. A rule about slashes was dropped, since Base64 IDs have them. `unsuppress-users` shares the code.

**Cost.** `delete-users --file FILE ID` now reads `ID` as a file, and fails. IDs go first, as the manual always showed them.

**Test.** `DeleteUsersArgumentsTest.readsEveryFileOfAPatternAndStandardInput` and `refusesAnIdThatCouldNameAnInput`.
