Superseded by [kafka-offsets.md](../kafka-offsets.md).

# A Kafka group reports skipped records that it has applied

**Found by** an independent tester (a model), area `last client fixes`. It is open; `KafkaIngestTest.resetToTheOwnCommitIsNotTakenForASkip` is expected to fail.

**How it showed.** A cursor write failed after its request was acknowledged. The group was reset to its own commit, ran, and was reset to 0. It exited with "it has skipped records before offset 100". No data was lost.

**Cause.** `StartResolver.resolveStart` sets `firstOffset` to a reset that only passes the claimed request.

**Why it stays.** The reset erases the commit's metadata, the only record of the acknowledgement. The cursor and the commit are then the same as when an operator skips a request that never applied,
such as one with a record that the token may not write. There the stop is right.

| Rejected without being built | Why |
|---|---|
| Keep `firstOffset` if the reset passes only the claim | After a real skip, the second reset would be ignored, with a warning that the records are applied |
| Repeat the claim after such a reset | It applies records that the operator has skipped, and a refused record could not be skipped at all |
| Ask the ranges for the producer's sequence | It needs a new request to every range of the claim's users, for a stop that loses nothing and names its remedy |
