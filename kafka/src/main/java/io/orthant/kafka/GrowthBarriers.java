package io.orthant.kafka;

import io.orthant.server.replica.streams.PositionMap;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Orders the records before a topic's growth before those after it. A barrier is a timestamp: a record at or after it waits until the
 * group has applied the earlier records of all partitions. A record waits only for lower timestamps, so consumers with different
 * barriers cannot deadlock. Finding them needs all partitions, so the stored positions record that the group has passed the last one.
 */
final class GrowthBarriers {
    private static final Logger LOGGER = LoggerFactory.getLogger(GrowthBarriers.class);

    /** Each read takes a log entry in every range. */
    private static final long STREAM_CHECK_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final BarrierPlanner planner;
    private final KafkaGroup group;
    private final StreamSender sender;
    private final TopicBinding topics;
    private final Map<TopicPartition, PartitionWriter> writers;

    /** By topic, the highest partition count whose barriers the group is known to have passed. */
    private final Map<String, Integer> passedPartitionCounts = new HashMap<>();

    /** The other topics of which this process has owned a partition. */
    private final Map<String, TopicBarriers> pendingTopics = new HashMap<>();

    /** The barrier that each partition's next record waits for. */
    private final Map<TopicPartition, Long> blockedPartitions = new HashMap<>();

    /** @param writers a live view of the assigned partitions */
    GrowthBarriers(
            BarrierPlanner planner,
            KafkaGroup group,
            StreamSender sender,
            Map<TopicPartition, PartitionWriter> writers) {
        this.planner = planner;
        this.group = group;
        this.sender = sender;
        topics = group.topics;
        this.writers = writers;
    }

    /** Returns whether a record with {@code timestamp} may apply now. If not, {@code partition} is blocked until it may. */
    boolean admitRecord(TopicPartition partition, long timestamp) {
        if (isPassed(partition.topic())) {
            return true;
        }
        NavigableSet<Long> timestamps = getPendingTimestamps(partition.topic());
        if (timestamps == null) {
            return false;
        }
        Long barrierTimestamp = timestamps.floor(timestamp);
        if (barrierTimestamp != null) {
            blockedPartitions.put(partition, barrierTimestamp);
        }
        return barrierTimestamp == null;
    }

    boolean isBlocked(TopicPartition partition) {
        return !isPassed(partition.topic())
                && (getPendingTimestamps(partition.topic()) == null || blockedPartitions.containsKey(partition));
    }

    /** Returns whether a query is in progress whose result may still change a position. */
    boolean hasPendingQuery() {
        return pendingTopics.values().stream().anyMatch(TopicBarriers::hasPendingQuery);
    }

    /** Call this when the position of {@code partition} is set anew. */
    void unblockPartition(TopicPartition partition) {
        blockedPartitions.remove(partition);
    }

    /** Forgets what the group has passed, since a range must replay it. */
    void resetBarriers() {
        passedPartitionCounts.clear();
        pendingTopics.clear();
        blockedPartitions.clear();
    }

    /** Also starts to find the barriers of new and grown topics. */
    void releaseReachedBarriers() {
        writers.forEach((partition, writer) ->
                passedPartitionCounts.merge(partition.topic(), writer.getOrderedPartitionCount(), Math::max));
        pendingTopics
                .values()
                .removeIf(barriers ->
                        isPassed(barriers.topic) || barriers.partitionCount < topics.getPartitionCount(barriers.topic));
        blockedPartitions.keySet().removeIf(partition -> !pendingTopics.containsKey(partition.topic()));
        for (TopicPartition partition : writers.keySet()) {
            if (!isPassed(partition.topic())) {
                pendingTopics.computeIfAbsent(partition.topic(), TopicBarriers::new);
            }
        }
        pendingTopics.values().forEach(TopicBarriers::advance);
        writers.forEach((partition, writer) ->
                writer.setOrderedPartitionCount(passedPartitionCounts.getOrDefault(partition.topic(), 0)));
    }

    private boolean isPassed(String topic) {
        return Math.max(1, passedPartitionCounts.getOrDefault(topic, 0)) >= topics.getPartitionCount(topic);
    }

    /** Returns null until the barriers for the topic's present partition count are known. */
    private @Nullable NavigableSet<Long> getPendingTimestamps(String topic) {
        TopicBarriers barriers = pendingTopics.get(topic);
        return barriers == null || barriers.partitionCount < topics.getPartitionCount(topic)
                ? null
                : barriers.timestamps;
    }

    /** The barriers of one topic at one partition count. */
    private final class TopicBarriers {
        private final String topic;
        private final int partitionCount;
        private final List<TopicPartition> partitions;

        /** Null until the group's positions are known. */
        private @Nullable BackgroundCall<NavigableSet<Long>> planning;

        private @Nullable RetriedCall<Map<String, PositionMap>> streamQuery;
        private boolean hasReadStreams;

        /** Those that the group is not known to have reached; null until {@link #planning} has ended. */
        private @Nullable NavigableSet<Long> timestamps;

        /** For the last barrier, and each at which a record waits. */
        private final NavigableMap<Long, BackgroundCall<Map<TopicPartition, Long>>> requiredOffsets = new TreeMap<>();

        private final Set<Long> loggedTimestamps = new HashSet<>();
        private final Map<TopicPartition, Long> positions = new HashMap<>();
        private long lastCheckNanos;

        TopicBarriers(String topic) {
            this.topic = topic;
            partitionCount = topics.getPartitionCount(topic);
            partitions = TopicBinding.listPartitions(topic, partitionCount);
            lastCheckNanos = System.nanoTime() - STREAM_CHECK_PERIOD_NANOS;
        }

        boolean hasPendingQuery() {
            return timestamps == null || requiredOffsets.values().stream().anyMatch(call -> call.pollResult() == null);
        }

        void advance() {
            updatePositions();
            if (planning == null) {
                if (!canStartPlanning()) {
                    return;
                }
                Map<TopicPartition, Long> startPositions = Map.copyOf(positions);
                planning = createCall(() -> planner.findBarrierTimestamps(topic, partitionCount, startPositions));
            }
            timestamps = planning.pollResult();
            if (timestamps == null) {
                return;
            }
            requestOffsets(timestamps.last());
            blockedPartitions.forEach((partition, timestamp) -> {
                if (partition.topic().equals(topic)) {
                    requestOffsets(timestamp);
                }
            });
            for (long timestamp : List.copyOf(requiredOffsets.descendingKeySet())) {
                if (isReached(timestamp)) {
                    timestamps.headSet(timestamp, true).clear();
                    requiredOffsets.headMap(timestamp, true).clear();
                    blockedPartitions
                            .entrySet()
                            .removeIf(entry -> entry.getKey().topic().equals(topic) && entry.getValue() <= timestamp);
                    break;
                }
            }
            if (timestamps.isEmpty()) {
                passedPartitionCounts.put(topic, partitionCount);
            }
        }

        /** A partition that had lag at the growth stops the process before another may continue. */
        private boolean canStartPlanning() {
            return (hasReadStreams || writers.keySet().containsAll(partitions))
                    && partitions.stream()
                            .map(writers::get)
                            .allMatch(writer -> writer == null || writer.getPartitionCount() >= partitionCount);
        }

        private void requestOffsets(long timestamp) {
            requiredOffsets.computeIfAbsent(timestamp, _ -> {
                Map<TopicPartition, Long> startPositions = Map.copyOf(positions);
                return createCall(() -> planner.fetchRequiredOffsets(topic, partitionCount, timestamp, startPositions));
            });
        }

        private boolean isReached(long timestamp) {
            Map<TopicPartition, Long> offsets =
                    Objects.requireNonNull(requiredOffsets.get(timestamp)).pollResult();
            if (offsets == null) {
                return false;
            }
            boolean isReached = offsets.entrySet().stream()
                    .allMatch(required -> positions.getOrDefault(required.getKey(), 0L) >= required.getValue());
            if (!isReached && blockedPartitions.containsValue(timestamp) && loggedTimestamps.add(timestamp)) {
                LOGGER.info(
                        "Records from {} on wait until the group has reached {}, in case partitions were added then",
                        Instant.ofEpochMilli(timestamp),
                        offsets);
            }
            return isReached;
        }

        /** The ranges' offsets show the progress of other processes. */
        private void updatePositions() {
            Map<String, PositionMap> streams = streamQuery == null ? null : streamQuery.pollResult();
            if (streams != null) {
                streamQuery = null;
                hasReadStreams = true;
            }
            for (TopicPartition partition : partitions) {
                PartitionWriter writer = writers.get(partition);
                if (writer != null) {
                    positions.put(partition, writer.getAcknowledgedOffset());
                } else if (streams != null) {
                    positions.put(
                            partition,
                            streams.getOrDefault(group.getStream(partition), PositionMap.ABSENT)
                                    .getMinOffset());
                }
            }
            if (streamQuery == null
                    && !writers.keySet().containsAll(partitions)
                    && System.nanoTime() - lastCheckNanos >= STREAM_CHECK_PERIOD_NANOS) {
                lastCheckNanos = System.nanoTime();
                streamQuery = new RetriedCall<>(
                        "Reading the offsets in topic " + topic + " again",
                        () -> sender.readStreams(List.of(group.getStreamPrefix(topic))));
            }
        }

        private <T> BackgroundCall<T> createCall(Supplier<T> query) {
            return new BackgroundCall<>(
                    "topic " + topic + ": ordering records across added partitions",
                    () -> partitions.stream().allMatch(topics::hasLeader),
                    query);
        }
    }
}
