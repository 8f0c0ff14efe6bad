# A new Kafka group on many partitions exhausted its heap

**Found by** an independent tester (a model), area `last client fixes`.

**How it showed.** With 256 MiB of heap and a backlog on 200 partitions, the consumer exited with status 3. The documented remedy, a lower `max.poll.records`, did not help.

**Cause.** Kafka's client keeps one fetch, by default up to 1 MiB, for each paused partition. The tester inferred that from heap histograms and from a run with smaller fetches, which passed.

**Fix.** The default of `max.partition.fetch.bytes` is an eighth of the heap divided by the partitions at the start, from 64 KiB to 1 MiB. Kafka documents that a broker still
returns a larger batch if it is the first of a response, so no record blocks the consumer.

**Test.** `PartitionFetchBytesTest` checks only the arithmetic. The exit itself was shown by the tester's script on real processes, and has no test in the build.

**Cost.** Smaller fetches with over 32 partitions per 256 MiB of heap, and one batch per response if batches exceed the limit. The effect on throughput was not measured.
Such batches, or thousands of partitions, can still exhaust a small heap; then `-Xmx` must rise.
