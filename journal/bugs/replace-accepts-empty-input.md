# A replace of several files accepted an empty one

Found by an independent tester (a model), area `import-fixes`, in the fixes of imports. Both cases were regressions, and removed users from tags with exit status 0.

| Case | Cause | Fix |
|---|---|---|
| An empty `us_202701091400.csv` was skipped | The pattern for the parts of BigQuery and Hive took any 12 digits, or 6 before an underscore, so also timestamps | A part's counter must start with zeros |
| `a.txt b.txt --tag T --replace` with an empty file or a failed pipe | The arguments became one input, and only their sum had to be nonempty | Each must be nonempty without `--allow-empty` |

A second tester (a model), area `erasure-fixes`, passed the first version with a file of one newline, or a byte order mark; blank input is now refused too.
A file with only a header stays valid among others, since that is how a query without rows is exported.

A BigQuery job with over a million parts now has its empty ones refused instead of skipped.

**Test.** `ImportArrivalTest.emptyFileAmongTheInputsOfAReplaceIsRefused`.
