# An unreachable Kafka broker paused the partitions of the others

**Found by** an independent tester (a model), area `client fixes`.

**How it showed.** After a broker stopped answering without closing its connections, no partition applied a record for about 30 s.

**Cause.** The admin client sends a query for metadata to any idle broker, and waits for `request.timeout.ms`. The report named the queries that block the loop at an assignment.
But the pause needs no assignment: every request waits for a description of the topics, which shows that they were not recreated.

**Fix.** Every query of the admin client is a `HedgedQuery`: it is repeated after 0.5 s, and then at doubling intervals, and the first attempt that ends counts. The unreachable broker has a request in flight, so the client chooses another.

**The first fix was incomplete.** Its script and test had only the healthy broker as a bootstrap server. With both, three of four runs still paused, for 32 to 62 s:
the comparison of the log after a disconnect creates a consumer, which asked the unreachable one. That consumer now starts at the partition's leader.

**Rejected.** Moving the queries to another thread frees the loop, but the requests still wait for them. A shorter timeout fails on a slow broker.

**Limits.** If the unreachable broker is the group's coordinator, all partitions wait until Kafka's client has found the next one, since each request needs a commit.
The start of a process, and the reads ahead for barriers or for a search by timestamp, can still wait for an unreachable bootstrap server. Those reads have no timeout, so a leader that has just stopped must not be their only address.

**Cost.** Up to six more attempts of a query that takes a minute.

**Tests.** `KafkaIngestTest.frozenBrokerStopsNoPartitionOfAnother`.
