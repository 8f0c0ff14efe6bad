package io.orthant.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the timestamps of a topic's {@link GrowthBarriers}. Kafka does not record a growth, but it precedes the first record of the
 * added partitions. So each timestamp before which the highest partitions have no record is a barrier. Before the last of them, only
 * the records themselves show that a key has moved between old partitions. It blocks, and any thread may call it.
 */
final class BarrierPlanner {
    private static final Logger LOGGER = LoggerFactory.getLogger(BarrierPlanner.class);

    private final KafkaGroup group;
    private final UpdateRecords decoder;

    BarrierPlanner(KafkaGroup group, UpdateRecords decoder) {
        this.group = group;
        this.decoder = decoder;
    }

    /** @param positions by partition, the offset before which the group has applied all records */
    NavigableSet<Long> findBarrierTimestamps(String topic, int partitionCount, Map<TopicPartition, Long> positions) {
        NavigableSet<Long> timestamps = new TreeSet<>();
        // An empty partition may have been added before now.
        long minTimestamp = System.currentTimeMillis();
        Map<TopicPartition, ListOffsetsResultInfo> firstRecords =
                group.search.findFirstRecords(Map.of(), fetchEndOffsets(topic, partitionCount), 0);
        for (int index = partitionCount - 1; index > 0; index--) {
            ListOffsetsResultInfo first = firstRecords.get(new TopicPartition(topic, index));
            if (first != null) {
                minTimestamp = Math.min(minTimestamp, first.timestamp());
            }
            timestamps.add(minTimestamp);
        }
        Map<TopicPartition, Long> endOffsets =
                fetchRequiredOffsets(topic, partitionCount, timestamps.last(), positions);
        Map<TopicPartition, Long> startOffsets = new HashMap<>();
        long offsetCount = 0;
        for (Map.Entry<TopicPartition, ListOffsetsResultInfo> first : firstRecords.entrySet()) {
            long startOffset = Math.max(first.getValue().offset(), positions.getOrDefault(first.getKey(), 0L));
            long endOffset = endOffsets.getOrDefault(first.getKey(), 0L);
            if (startOffset < endOffset) {
                startOffsets.put(first.getKey(), startOffset);
                offsetCount += endOffset - startOffset;
            }
        }
        if (startOffsets.size() > 1) {
            LOGGER.info(
                    "Reading {} offsets of topic {} ahead, for keys that changed their partition", offsetCount, topic);
            MovedKeyDetector detector = new MovedKeyDetector(timestamps, decoder, partitionCount);
            group.mergingReader.readWhile(startOffsets, endOffsets, record -> {
                detector.addRecord(record);
                return true;
            });
        }
        return timestamps;
    }

    /**
     * Returns, by partition, the offset that the group must reach before records from {@code timestamp} on apply.
     *
     * @param positions by partition, an offset that the group has reached
     */
    Map<TopicPartition, Long> fetchRequiredOffsets(
            String topic, int partitionCount, long timestamp, Map<TopicPartition, Long> positions) {
        // The end offsets are read first, so that they include no record after the barrier that the search misses.
        Map<TopicPartition, Long> offsets = fetchEndOffsets(topic, partitionCount);
        group.search
                .findFirstRecords(positions, offsets, timestamp)
                .forEach((partition, first) -> offsets.put(partition, first.offset()));
        return offsets;
    }

    private Map<TopicPartition, Long> fetchEndOffsets(String topic, int partitionCount) {
        Map<TopicPartition, OffsetSpec> specs = TopicBinding.listPartitions(topic, partitionCount).stream()
                .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest()));
        Map<TopicPartition, Long> offsets = new HashMap<>();
        TopicBinding.awaitResult(
                        () -> group.admin.listOffsets(specs).all(), "cannot list the offsets of topic " + topic)
                .forEach((partition, end) -> offsets.put(partition, end.offset()));
        return offsets;
    }
}
