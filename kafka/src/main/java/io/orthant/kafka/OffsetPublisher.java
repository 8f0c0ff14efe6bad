package io.orthant.kafka;

import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamSegment;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives all ranges the acknowledged positions, in one log entry per range for all streams of the process. It commits to Kafka only
 * what all ranges store, so that no start needs a record before the commit. No request with records waits for either.
 */
final class OffsetPublisher {
    private static final Logger LOGGER = LoggerFactory.getLogger(OffsetPublisher.class);

    /** Bounds the replay after a crash, and the delay of the commits. */
    private static final long MIN_ADVANCE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Every range logs about 400 bytes per stream, so a process with many streams advances less often. */
    private static final long ADVANCE_PERIOD_NANOS_PER_STREAM = TimeUnit.MILLISECONDS.toNanos(50);

    /** Unchanged streams advance too, which shows a rollback to an idle consumer. */
    private static final long CHECK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long COMMIT_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long STORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final Duration FINAL_COMMIT_TIMEOUT = Duration.ofSeconds(60);

    private record Advance(Map<PartitionWriter, StreamChange> changes, RetriedCall<List<StreamSegment>> call) {}

    private final Consumer<?, ?> consumer;
    private final TopicBinding topics;
    private final StreamSender sender;
    private final @Nullable String namespace;
    private final String mappingHash;
    private final Map<TopicPartition, PartitionWriter> writers;
    private @Nullable Advance advance;
    private long checkNanos = System.nanoTime();
    private long commitNanos = checkNanos;
    private long nextAdvanceNanos = checkNanos;
    private boolean isCommitting;
    private boolean hasFailedCommit;

    /** @param writers a live view of the assigned partitions */
    OffsetPublisher(
            Consumer<?, ?> consumer,
            TopicBinding topics,
            StreamSender sender,
            @Nullable String namespace,
            String mappingHash,
            Map<TopicPartition, PartitionWriter> writers) {
        this.consumer = consumer;
        this.topics = topics;
        this.sender = sender;
        this.namespace = namespace;
        this.mappingHash = mappingHash;
        this.writers = writers;
    }

    /** Handles finished requests and starts those that are due, without blocking. */
    void publishOffsets() {
        long nowNanos = System.nanoTime();
        if (pollAdvance()) {
            if (nowNanos - checkNanos >= CHECK_PERIOD_NANOS) {
                checkNanos = nowNanos;
                startAdvance(_ -> true);
            } else if (nowNanos - nextAdvanceNanos >= 0) {
                startAdvance(PartitionWriter::hasUnstoredPosition);
            }
        }
        boolean isUrgent = !hasFailedCommit && writers.values().stream().anyMatch(PartitionWriter::awaitsCommit);
        if (!isCommitting && (isUrgent || nowNanos - commitNanos >= COMMIT_PERIOD_NANOS)) {
            commitNanos = nowNanos;
            isCommitting = true;
            List<PartitionWriter> committedWriters = List.copyOf(writers.values());
            consumer.commitAsync(collectOffsets(false), (_, failure) -> {
                isCommitting = false;
                hasFailedCommit = failure != null;
                if (failure == null) {
                    committedWriters.forEach(PartitionWriter::recordCommit);
                } else {
                    LOGGER.warn("An offset commit failed, and is repeated: {}", failure.getMessage());
                }
            });
        }
    }

    /** Returns whether all ranges have confirmed the acknowledged positions during this call, which blocks for a few seconds at most. */
    boolean storePositions() {
        long deadlineNanos = System.nanoTime() + STORE_TIMEOUT_NANOS;
        if (!awaitAdvance(deadlineNanos)) {
            return false;
        }
        startAdvance(_ -> true);
        return awaitAdvance(deadlineNanos)
                && writers.values().stream().noneMatch(writer -> writer.isStale() || writer.hasUnstoredPosition());
    }

    /** No writer may send a request afterwards. */
    void commitSync() {
        consumer.commitSync(collectOffsets(true), FINAL_COMMIT_TIMEOUT);
    }

    private void startAdvance(Predicate<PartitionWriter> filter) {
        Map<PartitionWriter, StreamChange> changes = writers.values().stream()
                .filter(filter)
                .collect(Collectors.toMap(writer -> writer, PartitionWriter::createAdvance));
        if (!changes.isEmpty()) {
            nextAdvanceNanos = System.nanoTime()
                    + Math.max(MIN_ADVANCE_PERIOD_NANOS, changes.size() * ADVANCE_PERIOD_NANOS_PER_STREAM);
            advance = new Advance(
                    changes,
                    new RetriedCall<>(
                            "Storing the offsets in all ranges again",
                            () -> sender.changeStreams(List.copyOf(changes.values()))));
        }
    }

    /** Returns whether no advance is in flight. */
    private boolean pollAdvance() {
        Advance sent = advance;
        List<StreamSegment> segments = sent == null ? null : sent.call().pollResult();
        if (sent != null && segments != null) {
            advance = null;
            Map<String, List<StreamSegment>> segmentsByStream =
                    segments.stream().collect(Collectors.groupingBy(StreamSegment::stream));
            sent.changes()
                    .forEach((writer, change) ->
                            writer.recordResponse(change, segmentsByStream.getOrDefault(change.stream(), List.of())));
        }
        return advance == null;
    }

    private boolean awaitAdvance(long deadlineNanos) {
        while (!pollAdvance()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            LockSupport.parkNanos(POLL_PERIOD_NANOS);
        }
        return true;
    }

    private Map<TopicPartition, OffsetAndMetadata> collectOffsets(boolean isExiting) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        writers.forEach((partition, writer) -> offsets.put(
                partition,
                writer.getStoredPosition()
                        .toKafkaOffset(CommitMetadata.formatText(topics, partition.topic(), namespace)
                                + CommitMetadata.formatState(isExiting && writer.hasFinalOffset(), mappingHash))));
        return offsets;
    }
}
