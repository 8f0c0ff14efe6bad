# New Kafka records were skipped after Kafka was restored from a disk copy

**Found by** an independent tester (a model), area `client-fixes`. The cursors had introduced it; 69a9d54 applied every record.

**How it showed.** A group applied 10 records before a copy of the broker's disk and 10 after it. The copy was put back and got 30 new records. The consumer applied 20 and exited with 0.
With one more restart of the broker it did stop, but its remedy ended in "except for {}".

**Cause.** A commit behind the cursor was always taken for a lost commit, and only the leader epoch tied the cursor to a log. A restored controller issues the same epochs again.
The `{}` was Kafka's map of divergent offsets, which is empty for an epoch that the broker does not know.

**Fix.** The cursor keeps the offset, timestamp and checksum of the last record before it. That record is read again when a partition starts, and after any connection to Kafka has closed. A different or missing one stops
the process. A start at a commit reads the record before it, so that a cursor has one before its first request. The remedy for an unknown epoch no longer prints the map.

**Failed attempt.** The first version compared only at a start whose commit differed from the cursor. A consumer that ran during the restore kept its membership, skipped a record and went on.
Such a consumer also commits its old position, so a commit confirms nothing. The client reports a disconnect only through its `connection-close-total` metric.

**Rejected.** Continuing at the commit would bring back the replays of `kafka-rewind.md`. Moving the group's own consumer one record back would replace the epoch that Kafka validates.

**Costs.** A short-lived second Kafka consumer and two offset queries and one fetch for each partition, in series, at its start and after a disconnect, and about 80 bytes in each cursor. Nothing is compared if retention or compaction has deleted the record.

**Tests.** `recordsThatReplacedAppliedOnesStopTheConsumer` and `consumerThatRunsDuringARestoreOfKafkaStops` in `KafkaIngestTest`.
The second needs the check after a disconnect only if the consumer does not rejoin its group first, which depends on timing: the first version skipped a record in one of two runs.
