Superseded by [kafka-offsets.md](../kafka-offsets.md).

# A Kafka group stopped falsely after a crash during the repetition of a request

**Found by** a developer (a model), as a limit of [an earlier fix](kafka-false-stop-behind-commit.md).

**How it showed.** A consumer repeated an acknowledged request and ended before the response. Kafka then deleted those records, or the topic grew, and the next start reported missing updates or lag.

**Cause.** During the repetition the consumer commits the cursor's offset, so that no purge job passes a request that a copy of the disks may lack. That commit forgot the acknowledgement.

**Fix.** The commit's metadata keeps the acknowledged offset, and the next start uses it as it would have used the earlier commit. It counts only for the same group and tag prefix.

**Test.** `KafkaIngestTest.crashDuringTheRepetitionOfAClaimCausesNoStopAfterAGrowthOrADeletion`.

**Cost.** About 20 bytes per commit and partition.
