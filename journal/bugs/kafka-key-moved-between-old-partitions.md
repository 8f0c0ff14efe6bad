# A replay reordered a key that a growth had moved between old partitions

**Found by** a developer (a model), as the remainder of [the replay across a growth](kafka-replay-across-growth.md).

**How it showed.** A user was added in partition 0. The topic grew from 2 to 3 partitions, and the user's removal went to partition 1, before partition 2 had a record. A new group applied the removal first.

**Cause.** The only barrier was the first record of the added partition, which can be long after the growth.

**Wrong guess.** That Kafka's lack of a growth time made this unfixable. The time is not needed: the order matters only for a key that appears in two partitions, and the records show that.

**Fix.** Before a process applies a topic, it reads the unapplied records before the last barrier, merged by timestamp. Where a key appears in another partition and no barrier lies in between, it adds one.
A record without a key counts under its user IDs. After 250,000 keys it adds a barrier and forgets them, which bounds the memory.
One barrier serves all keys of one growth. So more moves than partitions prove that the producers keep no order, and the search ends there instead of slowing the topic.

**Rejected.** Applying all partitions in timestamp order: processes would wait for each other's commits at every record. Checking each key's hash assumes one partitioner.

**What no consumer can do.** Order records whose timestamps contradict the order of writing. Two histories with opposite orders then leave identical logs. The rule to stop the producers for a growth prevents it, if their clocks differ by less than that stop.

**Costs.** Each process of a group that is behind the last barrier reads the records up to it once more before it starts, if at least two partitions have any. That is the history before the last growth in a replay,
the lag if the last partition is empty, and otherwise a few records. Each barrier takes about 0.5 s between processes.

**Tests.** `KafkaIngestTest.newGroupKeepsTheOrderOfAKeyThatMovedBetweenOldPartitions` and `MovedKeyDetectorTest`.
