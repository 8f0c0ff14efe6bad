# One Kafka partition without a leader stopped all partitions

**Found by** an independent tester (a model), area `last-fixes`. The checks for a restored log and for added partitions had introduced it; 69a9d54 continued.

**How it showed.** With one of two brokers stopped, a starting consumer applied nothing of the other broker's partition, and exited after 60 s with "cannot list the offsets".

**Cause.** Three queries blocked the consumer's only loop: the comparison of each log at a start or rebalance, the same after a disconnect, and the search for barriers, which needs all partitions of the topic.

**Fix.** Each runs as a `BackgroundCall`, which starts only while its partitions have leaders, and is repeated without limit. Only that partition is paused.
Records that arrive after a disconnect are held until the comparison ends. Fetching them again would not end, because a stopped broker causes disconnects all the time.
A cursor records the partition count whose barriers the group has passed, so such a group never searches for them again.

**Rejected.** Short timeouts in the loop: a leader that is listed but unreachable would take one timeout for each of its partitions in every round.
Ignoring the unavailable partition in a barrier: it may hold the earlier record of a moved key.

**Costs.** A group that has not passed the barriers, such as a new one or one at its first start after the upgrade, waits until all partitions of that topic have a leader, and logs that.
A leader that is listed but does not answer delays the start of the other partitions by 10 s.

**Test.** `KafkaIngestTest.partitionWithoutALeaderStopsNoOther`.
