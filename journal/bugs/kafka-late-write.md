Superseded by [kafka-offsets.md](../kafka-offsets.md).

# A late write of a Kafka consumer restored a deleted user

**Found by** an independent tester (a model), area `clients`.

**How it showed.** A consumer was paused during a request for 20,000 records. Its successor applied them, and the API then deleted one user and added another.
When the first consumer resumed, both API writes were undone.

**Cause.** A replay never crossed an inherited bound, but could end before it, after whatever one poll had returned. A range that only the first piece touched
kept that piece's lower sequence, so the late request was new there.

**Fix.** A consumer reads through an inherited bound before it sends anything, even above its backlog limit, and so repeats the same request
([kafka-cursor.md](../kafka-cursor.md), which has the costs). Retries are now driven by the poll loop, so they end with the assignment. Ending them would not
have sufficed alone, since a request can be delayed outside the process.

**Test.** `KafkaIngestTest.replayInSmallerPollsRepeatsTheSameRequest`.
