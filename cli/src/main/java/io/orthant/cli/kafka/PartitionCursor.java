package io.orthant.cli.kafka;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.orthant.client.api.Json;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's own record of how far a group has applied a partition. Unlike a commit, no reset, expiry or truncation in Kafka
 * changes it. It is stored as JSON, so later releases must read these field names.
 *
 * @param firstOffset the records from here to {@code offset} are applied; an operator has skipped the one before
 * @param leaderEpoch that of the record before {@code offset}, by which Kafka detects a truncated log
 * @param partitionCount that of the topic when these records were read
 * @param claim the request that starts at {@code offset}, if one may have been sent
 * @param lastRecord the last one before {@code offset}, if known; a restored Kafka reuses leader epochs, but not this
 * @param readSpan what else is known of the records before {@code offset}
 * @param orderedPartitionCount the partition count whose {@link GrowthBarriers} the group has passed, or 0
 * @param recovery null in a cursor that is not stored
 */
record PartitionCursor(
        long firstOffset,
        long offset,
        @Nullable Integer leaderEpoch,
        int partitionCount,
        @Nullable Claim claim,
        @Nullable RecordFingerprint lastRecord,
        @Nullable ReadSpan readSpan,
        int orderedPartitionCount,
        @Nullable RecoveryState recovery) {
    /** @param checksum of the offsets and values of the request's records */
    record Claim(long lastOffset, long checksum, long wallClockMillis) {}

    /**
     * @param startOffset the group has read every committed record from here to the cursor's offset
     * @param maxTimestamp at least the timestamp of each of them, and of each record of the claim
     */
    record ReadSpan(long startOffset, long maxTimestamp) {}

    ReadSpan resolveReadSpan() {
        return readSpan == null ? new ReadSpan(offset, ConsumerRecord.NO_TIMESTAMP) : readSpan;
    }

    static @Nullable PartitionCursor parseText(String text) {
        try {
            return text.isEmpty() ? null : Json.MAPPER.readValue(text, PartitionCursor.class);
        } catch (JsonProcessingException e) {
            throw new KafkaException("the cluster stores a malformed cursor for this --group: " + text, e);
        }
    }

    String formatText() {
        return Json.MAPPER.valueToTree(this).toString();
    }

    OffsetAndMetadata toPosition() {
        return new OffsetAndMetadata(offset, Optional.ofNullable(leaderEpoch), "");
    }
}
