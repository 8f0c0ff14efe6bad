package io.orthant.cli.kafka;

import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders the records before a topic's growth before those after it. Kafka does not record a growth, so each timestamp before which
 * the highest partitions have no record is a barrier: a record at or after it waits until the group has committed the earlier
 * records of all partitions. A record waits only for lower timestamps, so consumers with different barriers cannot deadlock.
 */
final class GrowthBarriers {
    private static final Logger LOGGER = LoggerFactory.getLogger(GrowthBarriers.class);
    private static final long COMMIT_CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Barrier(String topic, long timestamp) {}

    private final Admin admin;
    private final Consumer<?, ?> consumer;
    private final TopicBinding topics;

    /** By topic, the barriers that the group is not known to have reached. */
    private final Map<String, NavigableSet<Long>> pendingTimestamps = new HashMap<>();

    /** The commits that each barrier requires, while a record waits for it. */
    private final Map<Barrier, Map<TopicPartition, Long>> requiredOffsets = new HashMap<>();

    private final Map<TopicPartition, Barrier> blockedPartitions = new HashMap<>();
    private long lastCheckNanos = System.nanoTime();

    GrowthBarriers(Admin admin, Consumer<?, ?> consumer, TopicBinding topics) {
        this.admin = admin;
        this.consumer = consumer;
        this.topics = topics;
    }

    /** Returns whether a record with {@code timestamp} may apply now. If not, {@code partition} is blocked until it may. */
    boolean admitRecord(TopicPartition partition, long timestamp) {
        Long barrierTimestamp = getPendingTimestamps(partition.topic()).floor(timestamp);
        if (barrierTimestamp == null) {
            return true;
        }
        Barrier barrier = new Barrier(partition.topic(), barrierTimestamp);
        if (!requiredOffsets.containsKey(barrier)) {
            Map<TopicPartition, Long> offsets = fetchRequiredOffsets(barrier);
            if (releaseIfCommitted(barrier, offsets)) {
                return true;
            }
            requiredOffsets.put(barrier, offsets);
            LOGGER.info(
                    "Records from {} on wait until the group has reached {}, in case partitions were added then",
                    Instant.ofEpochMilli(barrierTimestamp),
                    offsets);
        }
        blockedPartitions.put(partition, barrier);
        return false;
    }

    boolean isBlocked(TopicPartition partition) {
        return blockedPartitions.containsKey(partition);
    }

    /** Call this when the position of {@code partition} is set anew. */
    void unblockPartition(TopicPartition partition) {
        blockedPartitions.remove(partition);
    }

    void releaseReachedBarriers() {
        if (!requiredOffsets.isEmpty() && System.nanoTime() - lastCheckNanos >= COMMIT_CHECK_PERIOD_NANOS) {
            requiredOffsets.entrySet().removeIf(entry -> releaseIfCommitted(entry.getKey(), entry.getValue()));
            lastCheckNanos = System.nanoTime();
        }
    }

    private boolean releaseIfCommitted(Barrier barrier, Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, OffsetAndMetadata> commits = consumer.committed(offsets.keySet());
        for (Map.Entry<TopicPartition, Long> required : offsets.entrySet()) {
            OffsetAndMetadata commit = commits.get(required.getKey());
            if ((commit == null ? 0 : commit.offset()) < required.getValue()) {
                return false;
            }
        }
        getPendingTimestamps(barrier.topic()).headSet(barrier.timestamp(), true).clear();
        blockedPartitions.values().removeIf(barrier::equals);
        return true;
    }

    private NavigableSet<Long> getPendingTimestamps(String topic) {
        return pendingTimestamps.computeIfAbsent(topic, this::fetchBarrierTimestamps);
    }

    private NavigableSet<Long> fetchBarrierTimestamps(String topic) {
        NavigableSet<Long> timestamps = new TreeSet<>();
        int partitionCount = topics.getPartitionCount(topic);
        if (partitionCount > 1) {
            // An empty partition may have been added before now.
            long minTimestamp = System.currentTimeMillis();
            Map<TopicPartition, ListOffsetsResultInfo> firstRecords = fetchOffsets(topic, OffsetSpec.forTimestamp(0));
            for (int index = partitionCount - 1; index > 0; index--) {
                ListOffsetsResultInfo first = firstRecords.get(new TopicPartition(topic, index));
                if (first != null && first.offset() >= 0) {
                    minTimestamp = Math.min(minTimestamp, first.timestamp());
                }
                timestamps.add(minTimestamp);
            }
        }
        return timestamps;
    }

    private Map<TopicPartition, Long> fetchRequiredOffsets(Barrier barrier) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        // The end offsets are read first, so that they include no record after the barrier that the second call misses.
        fetchOffsets(barrier.topic(), OffsetSpec.latest())
                .forEach((partition, end) -> offsets.put(partition, end.offset()));
        fetchOffsets(barrier.topic(), OffsetSpec.forTimestamp(barrier.timestamp()))
                .forEach((partition, first) -> {
                    if (first.offset() >= 0) {
                        offsets.put(partition, first.offset());
                    }
                });
        return offsets;
    }

    private Map<TopicPartition, ListOffsetsResultInfo> fetchOffsets(String topic, OffsetSpec spec) {
        Map<TopicPartition, OffsetSpec> specs = IntStream.range(0, topics.getPartitionCount(topic))
                .boxed()
                .collect(Collectors.toMap(index -> new TopicPartition(topic, index), _ -> spec));
        return TopicBinding.awaitResult(admin.listOffsets(specs).all(), "cannot list the offsets of topic " + topic);
    }
}
