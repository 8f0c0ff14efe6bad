package io.orthant.kafka;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.orthant.client.api.Json;
import io.orthant.client.api.StreamPosition;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * An offset of a partition, and what the group knew of the log there. The ranges store it as JSON in the metadata of a stream, so
 * later releases must read these field names. The cursors of release 0.3.0 have them too.
 *
 * @param firstOffset the origin: the group started or was moved here, and has skipped earlier records
 * @param leaderEpoch that of the record before {@code offset}, by which Kafka detects a truncated log
 * @param partitionCount that of the topic when these records were read
 * @param lastRecord the last one before {@code offset}, if known; a restored Kafka reuses leader epochs, but not this
 * @param readSpan what else is known of the records before {@code offset}
 * @param orderedPartitionCount the partition count whose {@link GrowthBarriers} the group has passed, or 0
 * @param repeatedEndOffset if not null, a seek has moved the group back, and the records below this offset may be applied already
 */
record PartitionPosition(
        long firstOffset,
        long offset,
        @Nullable Integer leaderEpoch,
        int partitionCount,
        @Nullable RecordFingerprint lastRecord,
        @Nullable ReadSpan readSpan,
        int orderedPartitionCount,
        @Nullable Long repeatedEndOffset) {
    /**
     * @param startOffset the group has read every committed record from here to the position's offset
     * @param maxTimestamp at least the timestamp of each of them
     */
    record ReadSpan(long startOffset, long maxTimestamp) {}

    static PartitionPosition of(StreamPosition position) {
        return parseJson(position.metadata(), PartitionPosition.class);
    }

    static <T> T parseJson(String text, Class<T> type) {
        try {
            return Json.MAPPER.readValue(text, type);
        } catch (JsonProcessingException e) {
            throw new KafkaException("the cluster stores a malformed position for this --group: " + text, e);
        }
    }

    ReadSpan resolveReadSpan() {
        return readSpan == null ? new ReadSpan(offset, ConsumerRecord.NO_TIMESTAMP) : readSpan;
    }

    /** @param record the one before {@code nextOffset}, or null if only markers and aborted records are passed */
    PartitionPosition advanceTo(
            long nextOffset, @Nullable Integer nextLeaderEpoch, @Nullable RecordFingerprint record) {
        ReadSpan span = resolveReadSpan();
        return new PartitionPosition(
                firstOffset,
                nextOffset,
                nextLeaderEpoch,
                partitionCount,
                record == null ? lastRecord : record,
                record == null || record.timestamp() <= span.maxTimestamp()
                        ? span
                        : new ReadSpan(span.startOffset(), record.timestamp()),
                orderedPartitionCount,
                resolveRepeatedEndOffset() > nextOffset ? repeatedEndOffset : null);
    }

    PartitionPosition withPartitionCounts(int newPartitionCount, int newOrderedPartitionCount) {
        return new PartitionPosition(
                firstOffset,
                offset,
                leaderEpoch,
                newPartitionCount,
                lastRecord,
                readSpan,
                newOrderedPartitionCount,
                repeatedEndOffset);
    }

    long resolveRepeatedEndOffset() {
        return repeatedEndOffset == null ? 0 : repeatedEndOffset;
    }

    PartitionPosition withRepeatedEndOffset(long endOffset) {
        return new PartitionPosition(
                firstOffset,
                offset,
                leaderEpoch,
                partitionCount,
                lastRecord,
                readSpan,
                orderedPartitionCount,
                endOffset > offset ? endOffset : null);
    }

    StreamPosition toStreamPosition(long epoch) {
        return new StreamPosition(epoch, offset, Json.MAPPER.valueToTree(this).toString());
    }

    OffsetAndMetadata toKafkaOffset(String metadata) {
        return new OffsetAndMetadata(offset, Optional.ofNullable(leaderEpoch), metadata);
    }
}
