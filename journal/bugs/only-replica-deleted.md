# The restart after damage deleted a range's only replica

Found by an independent tester (a model), area `durability`.

**How it showed.** On a cluster of one node, the scrub reported a damaged file and advised a repair and a restart. After exactly that, the range
was unavailable for good, and its repaired files were gone.

**Cause.** Closing the replica removed it from the set that decides which log files are still needed. Its record was kept in memory, and
logged only with the next log file, up to five minutes later. If its image was the oldest one, the next batch deleted that log file. The start then found
segment files that no image names, and deleted them too.

**Fix.** The image, with its unsaved entries, is appended in the task that closes the replica. So the batch that first stops needing the old file also holds the
new image. Keeping the old file instead would have pinned the log until the restart, with the IDs of deleted users in it.

**The same mistake elsewhere.** Deleting a replica that has peers already logs its tombstone at once. A start also deleted any file whose name begins with
`segment-`, such as the `.bak` copy that an operator makes before a repair. It now touches only names that it could have created.

**Why no test saw it.** The existing test wrote 2,000 more entries after the damage, which always rotated the log first.

**Cost.** One more image in the log at the moment of the damage.

**Tests.** `StartAfterDamageTest.onlyReplicaWithTheOldestImageSurvivesARestartRightAfterItsDamage` and `startKeepsAndIgnoresAnOperatorsCopiesOfFiles`.
