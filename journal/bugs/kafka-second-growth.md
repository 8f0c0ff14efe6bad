# A second growth of a topic restored a deleted user

**Found by** an independent tester (a model), area `clients`, with a real broker.

**How it showed.** A topic grew from 1 to 2 partitions and then to 3, before Kafka had assigned partition 1. The running group applied a user's deletion in partition 2 before the earlier add in partition 1.

**Cause.** Partition 1 had no cursor, so its lag stopped nothing, and the process had cached the topic's barriers when it had one partition.

**Fix.** The change for [keys that move between old partitions](kafka-key-moved-between-old-partitions.md) ties the barriers to a partition count, and finds them again when it rises.
It landed while the tester worked on an earlier commit. The tester's case holds with it, so only a test was added.

**Cost.** None.

**Test.** `KafkaIngestTest.runningGroupKeepsTheOrderAcrossTwoGrowthsBeforeOneAssignment`. An assignor withholds partition 1, so the test does not depend on the time of a metadata refresh.
