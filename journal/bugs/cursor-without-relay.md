Superseded by [kafka-offsets.md](../kafka-offsets.md).

# One cut link stopped the cursors of a node

**Found by** an independent tester (a model), area `core2`, by reading; confirmed in simulated time.

**How it showed.** With only the link between a node and the first range's leader cut, each cursor request through that node failed with `range_unavailable`. The Kafka consumer needs one before each write.

**Cause.** Retries went to every voter in turn, but a follower only named the leader.

**Fix.** A retry names its origin, and a follower forwards it to the leader and returns the reply. Only a request that comes straight from its origin is forwarded, so none loops.
The follower keeps no state. A forwarded request is one more repetition, which the comparison of sequences already tolerates.

**Cost.** One optional field in each of the two messages. Across the cut, each request first waits for up to three attempts of 100 ms. A retry can cost the leader one more entry.

**Test.** `CursorRelayScenarioTest`, through a follower and through a node without a replica.
