# A replay across added Kafka partitions restored a deleted user

**Found by** an independent tester (a model), area `client-fixes`.

**How it showed.** A user was added in partition 0, the topic grew without lag, and the user was deleted in partition 1. After a restore, a new group replayed both partitions at once.
The deletion overtook the add, and the exit status was 0.

**Cause.** Only a cursor knew the former partition count, and a new group has none.

**Fix.** The consumer keeps the order instead of detecting the growth. Partitions are added at the end, so a growth from n partitions precedes the first record of all partitions from n on. Each such
timestamp is a barrier: later records wait until the group has committed the earlier ones in every partition. Commits make that hold across processes. If those partitions are empty, the barrier is the present time.

**Rejected.** Refusing a topic in which one partition began later than another: that is true of nearly every topic. Partition counts in backups would not help a new group without a restore.

**What remained.** The barrier is the first record of an added partition, not the growth. A key that moves between two old partitions before it needed
[another fix](kafka-key-moved-between-old-partitions.md).

**Costs.** A process lists offsets in all partitions of a topic before its first record, so all need a leader then. A group that is behind a barrier waits there for its slowest partition and one commit, about 0.5 s.
A topic that never grew has such barriers too, among its first records.

**Tests.** `newGroupKeepsTheOrderAcrossAddedPartitions` in `KafkaIngestTest`.
