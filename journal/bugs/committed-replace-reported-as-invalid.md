# A committed replace got 400 "nothing was imported"

Found by an independent tester (a model), area `core`, who made the deletion of the temporary body file fail with EIO.

## Cause

`Importer.importStream` reports every `IOException` as bad input, also the one of `Upload.close()`, which runs after the commit.
The file of a string bundle had the same path, and a failed deletion of the spool failed a valid import.

A search for other errors after a commit found one. After an accepted loss of data, the commit of a replace can fail with
"took effect in some ranges only", and `Importer.translateError` appended "nothing was imported".

## Fix

`TemporaryFiles.deleteFile` logs the failure, and the `close()` methods throw no `IOException` any more. The error of a commit reaches the client unchanged.
A file that could not be deleted stays until the next start, as before.

## Tests

`ImportAdmissionTest.failedDeletionOfTheBodyFileDoesNotFailAFinishedImport`, and `ImporterTest.errorOfACommitDoesNotSayThatNothingWasImported`.
The second error was found by reading, and was not shown on real processes.
