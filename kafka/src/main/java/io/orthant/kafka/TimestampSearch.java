package io.orthant.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds records by timestamp. A broker searches only the first segment whose highest timestamp is large enough, and reports no record
 * if compaction or a deletion has removed that segment's matches. So only a read proves that there is none. It blocks, and any thread
 * may call it.
 */
final class TimestampSearch {
    private final Admin admin;
    private final MergingReader reader;

    TimestampSearch(Admin admin, MergingReader reader) {
        this.admin = admin;
        this.reader = reader;
    }

    /**
     * Returns, by partition of {@code endOffsets}, the first record at or after {@code timestamp}. A partition is absent only if it
     * has none from its start offset to before its end offset; a result may lie outside these offsets.
     *
     * @param startOffsets 0 for an absent partition
     */
    Map<TopicPartition, ListOffsetsResultInfo> findFirstRecords(
            Map<TopicPartition, Long> startOffsets, Map<TopicPartition, Long> endOffsets, long timestamp) {
        Map<TopicPartition, OffsetSpec> specs = endOffsets.keySet().stream()
                .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.forTimestamp(timestamp)));
        Map<TopicPartition, ListOffsetsResultInfo> firstRecords = new HashMap<>();
        Map<TopicPartition, Long> scanOffsets = new HashMap<>();
        TopicBinding.awaitResult(() -> admin.listOffsets(specs).all(), "cannot list the offsets of " + specs.keySet())
                .forEach((partition, first) -> {
                    long startOffset = startOffsets.getOrDefault(partition, 0L);
                    if (first.offset() >= 0) {
                        firstRecords.put(partition, first);
                    } else if (startOffset < Objects.requireNonNull(endOffsets.get(partition))) {
                        scanOffsets.put(partition, startOffset);
                    }
                });
        if (!scanOffsets.isEmpty()) {
            reader.readWhile(scanOffsets, endOffsets, record -> {
                if (record.timestamp() < timestamp) {
                    return true;
                }
                firstRecords.put(
                        new TopicPartition(record.topic(), record.partition()),
                        new ListOffsetsResultInfo(record.offset(), record.timestamp(), record.leaderEpoch()));
                return false;
            });
        }
        return firstRecords;
    }
}
