# An ID that starts with -V or -h skipped the command

**Found by:** An independent tester (a model), area `clients`.

**Symptom.** `delete-users k3JdQw -Vx9Qa` printed the version, deleted nobody and exited with 0.

**Cause.** The parser read the ID as a cluster of short options, and ignores unmatched text once help is requested.

**Fix.** `-h` or `-V` with a value or with unmatched text is a usage error. Turning clustering off was the first idea, but it breaks
`-oFILE`, and still skips the command for an ID that is exactly `-h`.

**Cost.** `orthant count a -h` exits with 2; `--help` works everywhere.

**Test.** `DeleteUsersArgumentsTest.refusesAnIdThatReadsAsAHelpOption`.
