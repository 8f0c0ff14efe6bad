# A repeated increment applied twice, or not at all

**Found by:** An independent tester (a model), area `files`. The reuse of an ID for another input was a known issue.

| Symptom, with exit status 0 | Cause | Fix |
|---|---|---|
| The same rows in another order doubled 57% of the values | Batches were cut before the final summing | They are a function of the sums |
| A second measure or another input with the same ID was skipped | Nothing bound an ID to its sums | The ranges [record a digest](../increment-records.md), per prefix of the template |
| After `orthant recover`, `--increment` started over | The name of its file held the cluster's ID | The file holds for any cluster. It stays after a success in another cluster than the first, since that may be a second cluster instead of the recovered one |
| After a further file had arrived, it started over | The name held the content, so any change looked like a new import | An input that shares a location or the content of a file with an unfinished import of that template is refused |

Refusing every other input of the template was simpler, but would have broken parallel commands for different files. A command that has certainly applied nothing deletes its file, so an invalid row can be corrected.

The retry of a sum without a mode was refused by its own rows, with the advice to pass `--increment`. It now exits with 1, and advises `--replace`. Repeating it with the same sequence would succeed,
but the client recognizes a repetition only by its first 64 KiB, and would then skip a different import.

**Wrong turn.** The records were first hidden in `StreamTable.readPage`, which images use too. `IncrementRecordsTest` showed that they were then lost.

**Test.** `IncrementRecordsTest`, `PendingIncrementTest`, `PairSummerTest.canonicalBatchesDoNotDependOnHowTheInputRepeatsItsPairs`, `RowImportTest.incrementIdRefusesOtherSumsAndAppliesReorderedRowsOnce`.
A backup of three ranges with 205,970 of 1.5 million increments was also restored into one node, and the repetition left each value exact.
