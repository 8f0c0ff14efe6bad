Superseded by [kafka-offsets.md](../kafka-offsets.md).

# After a switch to a restored cluster, the advised reset skipped records

**Found by** an independent tester (a model), area `clients`.

**How it showed.** A running consumer's load balancer moved to a restored cluster. The consumer exited and advised a reset of the offsets. After it, 1,000 records
were discarded as duplicates, with exit status 0.

**Cause.** The cluster ID was only polled, so the pending request reached the new cluster first, and its ranges stored that high sequence.

**Fix.** Every request names its cluster ([request-reaches-another-cluster.md](request-reaches-another-cluster.md)), so nothing is stored, and the reset works.
A second route to the same loss was a reset forward and then back. The cursor records where the group last skipped, and a reset to before that is refused.

**Tests.** `ClusterPinTest`; `consumerStopsBeforeItWritesToAnotherCluster` and `resetToSkippedRecordsIsRefused` in `KafkaIngestTest`.
