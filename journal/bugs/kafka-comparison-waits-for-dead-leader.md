# The Kafka consumer paused for 30 s after a leader's crash

**Found by** an independent tester (a model), area `client fixes`. The [fix for a frozen broker](kafka-frozen-broker.md) caused it.

**How it showed.** Kafka had a new leader, but 1 of 36 consumers applied nothing for 30 s; with short retry pauses, 15 of 18.

**Cause.** The comparison of the log after a disconnect has the partition's leader as its only bootstrap server. That address is up to 500 ms old, so it could name the dead broker. The read held its lock until its timeout.

**Fix.** A read that makes no progress ends with a retriable error once the topic's description names another leader, or none. The next attempt starts at the new leader.

**Rejected.** The other replicas as further bootstrap servers: the client picks one at random, and a frozen one brings back the earlier pause.

**Test.** `FingerprintReaderTest` failed without the fix.

**Cost.** A change of the leader during a read can repeat the comparison after 0.5 s, with a warning.
