# A sum read one file twice

**Found by:** An independent tester (a model), area `files`.

**Symptom.** `--sum` doubled the rows of a directory with a link `latest`, and those of the arguments `orders orders/late`.

**Cause.** `SourceList` never compared its sources, which was harmless while every import was idempotent.

**Fix.** A sum reads each real path, and each entry of an archive, once. Other imports still read a file under each name, since a name may give a tag.

Real paths were not enough: `zip -r` and uploads to S3 turn a link into a copy, and `gzip -k` leaves two files. Equal content has two readings, so `SourceCopies` refuses it. Files without rows
are exempt, and so are differently named parts of a job. Files that only share some of their rows are not detected, since equal rows are ordinary events.

**Cost.** A sum over several files reads the first 16 KiB of each once more, and all of those that agree there.

**Test.** `SourceListTest.aSumReadsAFileOnceWhateverLeadsToIt`, `aSumRefusesACopy` and `aSumAcceptsEqualPartsOfAJobAndEqualFilesWithoutRows`.
