# Dead letters went to a deleted file

**Found by** an independent tester (a model), area `test-clients`.

**How it showed.** After an operator had deleted the file, a running consumer set a record aside that no file held.

**Cause.** The file was opened once.

**Fix.** Each entry compares the file key of the path with that of the open file, and opens the path again if they differ.

**Costs.** One `stat` per dead letter.

**Tests.** `DeadLetterFileTest`.
