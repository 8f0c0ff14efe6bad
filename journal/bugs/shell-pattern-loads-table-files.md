# A shell pattern bypassed the refusal of Delta and Hudi tables

Found by an independent tester (a model), area `import-fixes`.

`orthant import hudi/*` loaded superseded rows, because the shell omits `.hoodie`, and only the paths of the arguments were checked.

**Fix.** A file is refused if any directory above it has `_delta_log` or `.hoodie`. It costs two lookups per directory level.

**Test.** `ImportArrivalTest.fileOfAHudiTableIsRefused`.
