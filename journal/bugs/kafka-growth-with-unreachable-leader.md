# A growth of a Kafka topic with an unreachable leader froze the consumer

**Found by** an independent tester (a model), area `client-fixes2`, as a lead.

**How it showed.** A partition was added while the listed leader of another did not answer. The process applied nothing and logged nothing for 80 s.

**Cause.** The check for lag at a growth asked that leader for its end offset in the consumer's only loop. That stopped all topics and the commits for 60 s, and then ended the process.

**Fix.** The check is a `BackgroundCall`, so it is repeated without limit and other topics continue. The search for barriers starts only after the topic's checks,
so lag still stops the process before a later record is admitted. A background query that takes over 10 s is logged, once a minute.

**Rejected.** Letting the healthy partitions of the grown topic continue: the unreachable one may hold the earlier record of a key that has moved.

**Costs.** The grown topic waits until all of its leaders answer. Records that are written before a partition's check ends count as lag, and need `--allow-added-partitions`.

**Test.** `KafkaIngestTest.growthWithAnUnreachableLeaderStopsNoOtherTopic`.
