# A recovery brought erased users back

Found by an independent tester (a model), area `operator`.

`orthant recover` continued from a stale replica. Users whose erasures were in the backup location returned, and stayed in every later backup.

**Cause.** The recovery never read the location.

**Fix.** The entry that marks a lossy recovery puts the range into a state in which it refuses updates and backups. Its leader reads the previous cluster's erasures above the range's sequence, applies them with their
replay fences as a restore would, and ends that state (`LostErasures`). They are not recorded again, which would erase a returned user from a backup that holds the new data.

Ordinary deletions after the recovery would have needed no state. But a Kafka consumer replays at once, so they would race with the records that add a user again, and could delete those.

**Cost.** Updates of such a range wait for the read, which gives up with a warning after a minute. Reads do not wait, and see the users until then. It needs feature version 2 from before the replica fell behind, and
does not cover a range that starts empty.

**Test.** `RecoveredErasuresTest.recoveryFromAStaleReplicaRepeatsTheErasuresOfTheLocation`.
