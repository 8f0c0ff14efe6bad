package io.orthant.kafka;

import io.orthant.client.api.StreamChange;
import io.orthant.kafka.StartResolver.Start;
import io.orthant.server.replica.streams.PositionMap;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Takes assigned partitions through three steps: it reads their streams from all ranges, resolves each start against Kafka's log, and
 * creates the streams that ranges lack. The available partitions take the last step together, so that one that must stop the process
 * does so before another sends a record.
 */
final class StreamLoader {
    /** How long resolved partitions wait for one whose leader does not answer. */
    private static final Duration RESOLUTION_TIMEOUT = Duration.ofSeconds(10);

    private record Read(@Nullable OffsetAndMetadata commit, RetriedCall<Map<String, PositionMap>> call) {}

    private record Resolution(BackgroundCall<Start> call, long deadlineNanos) {}

    private record Creation(Start start, RetriedCall<?> call) {}

    private final KafkaGroup group;
    private final StreamSender sender;
    private final StartResolver resolver;
    private final Map<TopicPartition, Read> reads = new HashMap<>();
    private final Map<TopicPartition, Resolution> resolutions = new HashMap<>();
    private final Map<TopicPartition, Creation> creations = new HashMap<>();

    StreamLoader(KafkaGroup group, StreamSender sender, StartResolver resolver) {
        this.group = group;
        this.sender = sender;
        this.resolver = resolver;
    }

    /** Blocks for queries of Kafka. */
    void startLoading(Collection<TopicPartition> partitions) {
        Map<TopicPartition, OffsetAndMetadata> commits = group.fetchCommits(Set.copyOf(partitions));
        group.topics.checkTopics();
        List<String> prefixes = partitions.stream()
                .map(partition -> group.getStreamPrefix(partition.topic()))
                .distinct()
                .toList();
        RetriedCall<Map<String, PositionMap>> call =
                new RetriedCall<>("Reading the offsets of all ranges again", () -> sender.readStreams(prefixes));
        partitions.forEach(partition -> reads.put(partition, new Read(commits.get(partition), call)));
    }

    void forgetPartition(TopicPartition partition) {
        reads.remove(partition);
        resolutions.remove(partition);
        creations.remove(partition);
    }

    boolean isEmpty() {
        return reads.isEmpty() && resolutions.isEmpty() && creations.isEmpty();
    }

    /** Returns whether a result is due soon. */
    boolean isBusy() {
        return !reads.isEmpty()
                || !creations.isEmpty()
                || resolutions.keySet().stream().anyMatch(group.topics::hasLeader);
    }

    /** Returns the partitions that have finished loading since the last call, without blocking. */
    Map<TopicPartition, Start> pollStarts() {
        reads.entrySet().removeIf(entry -> tryStartResolution(entry.getKey(), entry.getValue()));
        startCreations();
        Map<TopicPartition, Start> starts = new HashMap<>();
        creations.forEach((partition, creation) -> {
            if (creation.call().pollResult() != null) {
                starts.put(partition, creation.start());
            }
        });
        creations.keySet().removeAll(starts.keySet());
        return starts;
    }

    private boolean tryStartResolution(TopicPartition partition, Read read) {
        Map<String, PositionMap> streams = read.call().pollResult();
        if (streams != null) {
            BackgroundCall<Start> call = new BackgroundCall<>(
                    partition + ": comparing the log with the stored offsets",
                    () -> group.topics.hasLeader(partition),
                    () -> resolver.resolveStart(partition, read.commit(), streams));
            resolutions.put(partition, new Resolution(call, System.nanoTime() + RESOLUTION_TIMEOUT.toNanos()));
        }
        return streams != null;
    }

    private void startCreations() {
        Map<TopicPartition, Start> starts = new HashMap<>();
        boolean isComplete = true;
        for (Map.Entry<TopicPartition, Resolution> entry : resolutions.entrySet()) {
            Start start = entry.getValue().call().pollResult();
            if (start != null) {
                starts.put(entry.getKey(), start);
            } else if (group.topics.hasLeader(entry.getKey())
                    && System.nanoTime() - entry.getValue().deadlineNanos() < 0) {
                isComplete = false;
            }
        }
        if (!isComplete || starts.isEmpty()) {
            return;
        }
        List<StreamChange> seeks = starts.values().stream()
                .flatMap(start -> start.creation().stream())
                .toList();
        List<StreamChange> deletions = starts.values().stream()
                .flatMap(start -> start.cleanup().stream())
                .distinct()
                .toList();
        RetriedCall<?> call = new RetriedCall<>(
                "Storing the first offsets in all ranges again",
                () -> sender.changeStreams(seeks).thenCompose(_ -> sender.changeStreams(deletions)));
        starts.forEach((partition, start) -> creations.put(partition, new Creation(start, call)));
        resolutions.keySet().removeAll(starts.keySet());
    }
}
