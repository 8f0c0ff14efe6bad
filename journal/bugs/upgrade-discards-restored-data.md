# The upgrade from 0.3.0 discarded a restored backup

Suspected in a review, and shown by an independent tester (a model), area `operator`.

An empty cluster of 0.3.0 stored a Kafka cursor and was then restored. After the upgrade, 5,001 users were 1 on all nodes, if the restore's entries were still in the log.

**Cause.** The replay turns a cursor into a stream, and since 0.4.0 a stream makes a range non-empty. So the replay refused the step that closes the range, and every load after it.

**Fix.** An entry in the encoding of log format 3 keeps the rule of that release. Ignoring converted cursors in all entries would have changed the replay of a restore that 0.4.0 had refused.
It cannot bring back data that an upgrade to 0.4.0 has already discarded; the backup still has it.

**Test.** `StreamPositionsTest.cursorDoesNotRefuseARestoreInALogOfFormat3`.
