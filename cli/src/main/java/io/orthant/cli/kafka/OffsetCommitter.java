package io.orthant.cli.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the acknowledged positions together with the bounds of the prepared requests, and lets those requests go once the
 * commit has succeeded and their topics have proved unchanged.
 */
final class OffsetCommitter {
    private static final Logger LOGGER = LoggerFactory.getLogger(OffsetCommitter.class);

    /** Limits the load on the group's coordinator while requests wait. */
    private static final long BUSY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long IDLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private record Commit(
            Map<PartitionWriter, List<Long>> requestLastOffsets,
            CompletableFuture<Boolean> success,
            CompletableFuture<Map<String, TopicDescription>> descriptions) {}

    private final Consumer<?, ?> consumer;
    private final String groupId;
    private final ClusterBinding cluster;
    private final TopicBinding topics;
    private final Map<TopicPartition, PartitionWriter> writers;
    private @Nullable Commit pendingCommit;
    private long lastStartNanos = System.nanoTime();
    private boolean hasFailed;

    /** @param writers a live view of the assigned partitions */
    OffsetCommitter(
            Consumer<?, ?> consumer,
            String groupId,
            ClusterBinding cluster,
            TopicBinding topics,
            Map<TopicPartition, PartitionWriter> writers) {
        this.consumer = consumer;
        this.groupId = groupId;
        this.cluster = cluster;
        this.topics = topics;
        this.writers = writers;
    }

    /** Handles a finished commit and starts the next, without blocking. */
    void advanceCommits() {
        if (pendingCommit != null) {
            if (!pendingCommit.success().isDone()
                    || !pendingCommit.descriptions().isDone()) {
                return;
            }
            finishCommit(pendingCommit);
            pendingCommit = null;
        }
        boolean isBusy = !hasFailed && writers.values().stream().anyMatch(PartitionWriter::hasUncommittedRequest);
        long periodNanos = isBusy ? BUSY_PERIOD_NANOS : IDLE_PERIOD_NANOS;
        if (System.nanoTime() - lastStartNanos >= periodNanos) {
            lastStartNanos = System.nanoTime();
            CompletableFuture<Boolean> success = new CompletableFuture<>();
            Map<PartitionWriter, List<Long>> requestLastOffsets = new HashMap<>();
            writers.values().forEach(writer -> requestLastOffsets.put(writer, writer.listRequestLastOffsets()));
            pendingCommit = new Commit(requestLastOffsets, success, topics.describeTopics());
            consumer.commitAsync(collectOffsets(writers.keySet()), (_, failure) -> {
                if (failure != null) {
                    logFailure(failure);
                }
                success.complete(failure == null);
            });
        }
    }

    void commitSync(Collection<TopicPartition> partitions, Duration timeout) {
        consumer.commitSync(collectOffsets(partitions), timeout);
    }

    static void logFailure(Throwable failure) {
        LOGGER.warn("An offset commit failed, which only delays records: {}", failure.getMessage());
    }

    private void finishCommit(Commit commit) {
        boolean hasDescriptions = !commit.descriptions().isCompletedExceptionally();
        if (hasDescriptions) {
            topics.requireSameTopics(commit.descriptions());
        } else {
            LOGGER.warn(
                    "Cannot describe the topics: {}",
                    commit.descriptions().exceptionNow().getMessage());
        }
        hasFailed = !hasDescriptions || !commit.success().join();
        if (!hasFailed) {
            commit.requestLastOffsets().forEach(PartitionWriter::setCommittedLastOffsets);
        }
    }

    private Map<TopicPartition, OffsetAndMetadata> collectOffsets(Collection<TopicPartition> partitions) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        for (TopicPartition partition : partitions) {
            PartitionWriter writer = writers.get(partition);
            if (writer != null) {
                OffsetAndMetadata position = writer.getAcknowledgedPosition();
                CommitMetadata metadata = new CommitMetadata(
                        cluster.getClusterId(),
                        topics.getTopicId(partition.topic()),
                        topics.getKafkaClusterId(),
                        writer.getTagPrefix(),
                        writer.listRequestLastOffsets(),
                        groupId,
                        writer.getCursorSequence(),
                        writer.getFirstUnappliedOffset(),
                        writer.getRecoveryState());
                offsets.put(
                        partition,
                        new OffsetAndMetadata(position.offset(), position.leaderEpoch(), metadata.formatText()));
            }
        }
        return offsets;
    }
}
