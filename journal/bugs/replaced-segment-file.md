# A start accepted an old segment file under the expected name

Found by an independent tester (a model), area `durability`.

**How it showed.** After 600 of 1,000 users were deleted, the range's file was "repaired" with an older one. The count was 1,000, with no log line.

**Cause.** A file's checksums prove that it is intact, not that it is the file which the image means. The log had the size, but nothing compared it.

**Options.**

| Option | Outcome |
|---|---|
| Compare only the size | Passes the reproduction, but a bitset block has the same size whatever its members are. Kept for logs before version 3 and files of format 1 |
| Add the checksum to `StoredFile` | Changes a record of both the log and the snapshot messages, so it needs a migration and a full stop |
| Put the checksum into the file's name | The name is needed before the content exists, so each checkpoint would pay a rename and a directory fsync |
| A new log record after each image | Chosen. Old logs stay readable, and nothing changes between nodes |

**Fix.** `SegmentChecksums` holds the CRC-32C of each file's trailer, which covers the checksums of all pages. A start compares the size and that value, and treats
a difference as damage. A range's only replica is logged again at each start while it is closed, and keeps the *expected* checksums then. Otherwise a second start would accept the wrong file.
The advice in the log now asks for an exact copy.

**Cost.** The log has version 3, which earlier releases refuse. Each image grows by about 40 bytes per file. The first start after the upgrade can compare only sizes.

**Tests.** `StartAfterDamageTest.onlyReplicaRefusesAnotherIntactFileOfTheSameSizeAtEveryStart` and `replicaWithAnOlderFileUnderTheCurrentNameIsRebuilt`.
