# With --stop-at-end, all consumers could exit while a partition had no owner

**Found by** an independent tester (a model), area `clients`, from reading the code.

**Cause.** An incremental rebalance first revokes a partition, and assigns it in a second round. A member whose remaining partitions were at their end exited between the rounds,
and so could the others, all with status 0.

**Fix.** A member exits only when the group is stable, every partition has an owner, and the group's view of its own partitions matches its own.

**Cost.** One description of the group before the exit. After a topic has grown, the exit waits until the new partitions are assigned.

**Test.** `KafkaIngestTest.stopAtEndWaitsUntilEveryPartitionHasAnOwner`, with an assignor that withholds a partition in the first round.
