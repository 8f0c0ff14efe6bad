Superseded by [kafka-offsets.md](../kafka-offsets.md).

# A reset Kafka group skipped records after its cluster's rollback

**Found by** a developer (a model), while fixing the [start from copied disks](kafka-cluster-copy.md).

**How it showed.** A request that was in flight reaches the cluster after its rollback. The operator resets the old group, against the error's advice. The replay ends at the same offset as that request,
so it has the same sequence, and the ranges that have the request ignore the whole replay.

**Cause.** After a reset, the first eight records go alone, so that a range with a later sequence answers with a conflict. A reset to or before the cursor did not send these probes.

**Fix.** Every reset sends them. `KafkaIngestTest.resetAfterARollbackStopsAtARequestThatWasInFlight` failed without it. It costs eight small requests after a reset.

**Left open then.** A late request in a range that no probe reaches, a last commit that is a reset or of 69a9d54 or another tag prefix, and a loss that spares the first range.
See [the recovery epoch](kafka-unchecked-recovery.md).
