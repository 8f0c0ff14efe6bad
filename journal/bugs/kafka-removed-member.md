# With `group.protocol=consumer`, a pause ended a consumer behind a barrier

**Found by** an independent tester (a model), area `client-fixes2`. 69a9d54, which has no barriers, rejoined.

**How it showed.** A consumer that was paused beyond its session timeout exited with "The coordinator is not aware of this member".

**Cause.** Behind a barrier, a process reads the commits of the other partitions every 100 ms. The consumer's query carries its member ID under that protocol, and fails once the coordinator has removed the member.

**Fix.** `CommitReader` asks through the admin client, which names no member, also when a partition is loaded. Behind a barrier it runs in the background.
The admin client omits a partition that has an error, which would look like a partition without a commit, so that is refused.

**Rejected.** Catching that error: the loading of a partition needs an answer, and cannot wait for the rejoin inside the rebalance callback.

**Costs.** Each query first looks up the coordinator.

**Test.** `KafkaIngestTest.removedMemberRejoinsWhileItsGroupIsBehindABarrier`.
