# Added Kafka partitions reordered a user's records unnoticed

**Found by** a review (a model) of the documented caveats.

**How it showed.** An add waited in partition 0, the topic grew, and the user's removal went to a new partition. The consumer applied them in either order, and exited with 0.

**Cause.** The producer maps keys by the partition count, and nothing compared that count with the one under which the waiting records were written.

**Fix.** The cursor has the partition count. If the topic has more and an earlier partition has records that are not applied, the consumer exits before it sends another
request, until the operator passes `--allow-added-partitions`. A group that notices the growth without lag continues.

**Why the order is not restored.** Kafka keeps no order between partitions, and does not record the offsets at which a topic grew. Keys also move between the old partitions, and each
producer switches when it refreshes its metadata. Timestamps come from the producers' clocks. Checking each key's hash would assume one partitioner, and the clients differ.

**Costs.** A group that was stopped without lag, and starts after the producers have resumed, also needs the option: it looks the same. Another process that owns only new
partitions, or only ones without lag, goes on. Producers that keep writing with the old count after a growth without lag are not detected.

**Test.** `KafkaIngestTest.partitionsThatAreAddedDuringLagStopTheConsumer`.
