package io.orthant.kafka;

import io.orthant.kafka.PartitionPosition.ReadSpan;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Checks that the log before a position is still the one that the group has read. It blocks, and any thread may call it. */
final class LogVerifier {
    /** Transaction markers take offsets too, so the last record can lie some offsets before a position. */
    private static final int FINGERPRINT_SEARCH_OFFSET_COUNT = 100;

    private final String groupId;
    private final boolean allowsCompaction;
    private final Admin admin;
    private final FingerprintReader fingerprints;
    private final TimestampSearch search;

    LogVerifier(
            String groupId,
            boolean allowsCompaction,
            Admin admin,
            FingerprintReader fingerprints,
            TimestampSearch search) {
        this.groupId = groupId;
        this.allowsCompaction = allowsCompaction;
        this.admin = admin;
        this.fingerprints = fingerprints;
        this.search = search;
    }

    /** Returns the position of a group that starts at {@code offset}, with what later comparisons need of the present log. */
    PartitionPosition createPosition(TopicPartition partition, long offset, int partitionCount) {
        long searchOffset = Math.max(0, offset - FINGERPRINT_SEARCH_OFFSET_COUNT);
        long startOffset = offset == 0 ? 0 : Math.max(fetchStartOffset(partition), searchOffset);
        RecordFingerprint lastRecord = startOffset < offset && offset <= fetchEndOffset(partition)
                ? fingerprints.readLastFingerprint(partition, startOffset, offset)
                : null;
        ReadSpan span = lastRecord == null
                ? new ReadSpan(searchOffset, ConsumerRecord.NO_TIMESTAMP)
                : new ReadSpan(lastRecord.offset(), lastRecord.timestamp());
        return new PartitionPosition(offset, offset, null, partitionCount, lastRecord, span, 0, null);
    }

    /** The consumer's beginningOffsets would also store its result as the end offset, so that the lag reads 0. */
    long fetchStartOffset(TopicPartition partition) {
        return fetchOffset(partition, OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
    }

    /** Includes the records of open transactions. */
    long fetchEndOffset(TopicPartition partition) {
        return fetchOffset(partition, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    }

    /** Throws if the log lacks the position's last record, or has a record before the position's offset that the group has not read. */
    void requireSameLog(TopicPartition partition, PartitionPosition position) {
        ReadSpan span = position.resolveReadSpan();
        RecordFingerprint expected = position.lastRecord();
        long startOffset = fetchStartOffset(partition);
        long endOffset = fetchEndOffset(partition);
        // A record that retention has deleted cannot be compared.
        if (expected != null && expected.offset() >= startOffset) {
            RecordFingerprint actual = expected.offset() < endOffset
                    ? fingerprints.readLastFingerprint(partition, expected.offset(), expected.offset() + 1)
                    : null;
            if (actual == null && expected.offset() < endOffset && allowsCompaction) {
                requireNoLaterRecord(partition, Math.max(startOffset, span.startOffset()), expected.offset(), span);
            } else if (!expected.equals(actual)) {
                throw createRestoreError("offset " + expected.offset() + " of " + partition
                        + " no longer holds the record that group " + groupId + " has read there");
            }
        }
        if (endOffset < position.offset()) {
            throw createRestoreError(partition + " ends at offset " + endOffset + ", but group " + groupId
                    + " has reached offset " + position.offset() + ", and updates may be missing");
        }
        // The group has passed these offsets as transaction markers, aborted records or compacted ones.
        long gapOffset = Math.max(startOffset, expected == null ? span.startOffset() : expected.offset() + 1);
        if (gapOffset < position.offset()
                && fingerprints.readLastFingerprint(partition, gapOffset, position.offset()) != null) {
            requireNoCommittedRecord(partition, gapOffset, position.offset(), Long.MIN_VALUE);
        }
    }

    /** Compaction has deleted the last record, so only a timestamp above all that the group has read reveals another log. */
    private void requireNoLaterRecord(TopicPartition partition, long startOffset, long endOffset, ReadSpan span) {
        ListOffsetsResultInfo later = search.findFirstRecords(
                        Map.of(partition, startOffset), Map.of(partition, endOffset), span.maxTimestamp() + 1)
                .get(partition);
        if (later != null && Math.max(startOffset, later.offset()) < endOffset) {
            requireNoCommittedRecord(partition, Math.max(startOffset, later.offset()), endOffset, span.maxTimestamp());
        }
    }

    /** Ignores records with a timestamp of at most {@code maxTimestamp}. */
    private void requireNoCommittedRecord(
            TopicPartition partition, long startOffset, long endOffset, long maxTimestamp) {
        // The read would wait for the transaction, and delay those of other partitions.
        if (fetchOffset(partition, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED) < endOffset) {
            throw new TimeoutException("a transaction before offset " + endOffset + " of " + partition + " is open");
        }
        RecordFingerprint unread = fingerprints.readLastFingerprint(
                partition,
                startOffset,
                endOffset,
                IsolationLevel.READ_COMMITTED,
                record -> record.timestamp() > maxTimestamp);
        if (unread != null) {
            throw createRestoreError("offset " + unread.offset() + " of " + partition + " holds a record that was not"
                    + " there when group " + groupId + " passed it");
        }
    }

    private static KafkaException createRestoreError(String evidence) {
        return new KafkaException(
                evidence
                        + ", so Kafka was restored or its log was truncated, or a broker's crash has undone a deletion of records;"
                        + " with orthant ingest seek, move each partition to no later than the first record that was written after that");
    }

    private long fetchOffset(TopicPartition partition, OffsetSpec spec, IsolationLevel isolationLevel) {
        return TopicBinding.awaitResult(
                        () -> admin.listOffsets(Map.of(partition, spec), new ListOffsetsOptions(isolationLevel))
                                .partitionResult(partition),
                        "cannot list the offsets of " + partition)
                .offset();
    }
}
