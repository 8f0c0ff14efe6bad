# After a restore, the unfinished Kafka request of 0.3.0 passed the fences

Found by an independent tester (a model), area `operator`.

A backup followed the upgrade, before the new consumer's first run. After its restore the consumer migrated the group again, and sent the old request, with users who had been erased since.

**Cause.** That request uses a producer, which a backup forgets, and not a stream, so no fence sees it.

**Fix.** A claim beside a commit of a later release shows that the cluster has gone back, so the consumer stops and asks for a seek, as it does for a commit of another cluster. Replaying from the cursor by itself
was rejected: nothing says which ranges had applied the request, and users who were erased before the migration have no fence.

**Cost.** One seek after such a restore.

**Test.** The case `migrated` of `KafkaMigrationTest.groupThatCannotContinueStopsUntilASeek`.
