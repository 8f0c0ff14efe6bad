package io.orthant.kafka;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.kafka.ReplayCheck.Span;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.replica.streams.OverflowMarker;
import io.orthant.server.replica.streams.PositionMap;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** {@code orthant ingest seek}: sets or deletes the positions of a stopped group in all ranges. */
public final class GroupSeeker {
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupSeeker.class);

    /** What follows the group in the name of a stream or a cursor. It excludes other groups whose names continue with a slash. */
    private static final Pattern PARTITION_NAME = Pattern.compile("([^/]+/(?:[0-9]+|" + CompactionException.STREAM_NAME
            + "))(" + KafkaGroup.PRODUCER_SUFFIX + "|" + OverflowMarker.STREAM_SUFFIX + ")?");

    /** Where a partition continues. */
    public sealed interface Target {
        record Earliest() implements Target {}

        /** The first record with at least this timestamp, or else the end if that time has passed. */
        record Time(Instant instant) implements Target {}

        record Offset(long offset) implements Target {}

        /** The group's commit in Kafka. */
        record GroupOffset() implements Target {}
    }

    private final GroupSettings settings;
    private final IdScheme idScheme;
    private final @Nullable String namespace;
    private final StreamSender sender;

    /** {@code sender} writes to the cluster of {@code client}. */
    public GroupSeeker(GroupSettings settings, OrthantClient client, StreamSender sender) {
        idScheme = IdScheme.of(client.getIdType());
        namespace = client.getIdentity().namespace();
        this.settings = settings;
        this.sender = sender;
    }

    /**
     * Returns the new offset of each partition.
     *
     * @param partitionIndexes empty for all partitions of the topics
     * @param repeatsIncrements whether increments apply again; otherwise those that the group has passed are invalid records
     * @throws IllegalArgumentException if an increment would be lost or apply twice
     */
    public Map<TopicPartition, Long> seekGroup(List<Integer> partitionIndexes, Target target, boolean repeatsIncrements)
            throws IOException {
        return runOnStoppedGroup(group -> {
            Map<TopicPartition, Long> offsets = new LinkedHashMap<>();
            for (TopicPartition partition : listPartitions(group, partitionIndexes)) {
                offsets.put(partition, findOffset(group, partition, target));
            }
            Map<String, PositionMap> streams = readStreams(group);
            Map<TopicPartition, OffsetAndMetadata> commits = group.fetchCommits(offsets.keySet());
            if (!repeatsIncrements) {
                requireExactReplay(group, offsets, streams, commits);
            }
            List<StreamChange> seeks = new ArrayList<>();
            offsets.forEach((partition, offset) -> {
                String stream = group.getStream(partition);
                PositionMap positions = streams.getOrDefault(stream, PositionMap.ABSENT);
                long repeatedEndOffset = repeatsIncrements ? 0 : findAppliedEndOffset(positions);
                seeks.add(StreamChange.ofSeek(
                        stream,
                        createPosition(group, partition, offset, repeatedEndOffset)
                                .toStreamPosition(positions.getMaxEpoch() + 1)));
            });
            awaitResult(sender.changeStreams(seeks));
            claimCommits(group, offsets, commits);
            return offsets;
        });
    }

    private void requireExactReplay(
            KafkaGroup group,
            Map<TopicPartition, Long> offsets,
            Map<String, PositionMap> streams,
            Map<TopicPartition, OffsetAndMetadata> commits) {
        Map<TopicPartition, Span> foreignSpans = new HashMap<>();
        Map<TopicPartition, Span> partialSpans = new HashMap<>();
        Map<TopicPartition, Span> appliedSpans = new HashMap<>();
        offsets.forEach((partition, offset) -> {
            PositionMap positions = streams.get(group.getStream(partition));
            long logEndOffset = group.verifier.fetchEndOffset(partition);
            OffsetAndMetadata commit = commits.get(partition);
            CommitMetadata metadata = CommitMetadata.of(commit);
            if (positions != null) {
                appliedSpans.put(partition, new Span(offset, Math.min(logEndOffset, findAppliedEndOffset(positions))));
                // With several epochs no consumer can run, and the seek is the remedy.
                if (positions.listPositions().stream()
                        .allMatch(position -> position.epoch() == positions.getMaxEpoch())) {
                    partialSpans.put(
                            partition,
                            new Span(
                                    Math.max(offset, positions.getMinOffset()),
                                    Math.min(logEndOffset, positions.getMaxOffset())));
                }
            }
            if (commit != null
                    && (positions == null || metadata.isFromOtherNamespace(namespace))
                    && group.topics
                            .getTopicId(partition.topic())
                            .equals(metadata.findValue(CommitMetadata.TOPIC_KEY))) {
                foreignSpans.put(
                        partition,
                        new Span(offset, metadata.isFinal() ? Math.min(logEndOffset, commit.offset()) : logEndOffset));
            }
        });
        ReplayCheck check = new ReplayCheck(group.mergingReader, idScheme);
        check.requireNoIncrement(
                foreignSpans,
                "group " + group.groupId
                        + " may have applied it, but this cluster has no position for it and for the token."
                        + " If the token has changed, run the group with the earlier one and --stop-at-end, and then seek with"
                        + " --to-group-offsets. If the cluster lacks the records from the new position on, or they are no events,"
                        + " add --repeat-increments");
        check.requireNoIncrement(
                partialSpans,
                "only some ranges have passed it, since group " + group.groupId
                        + " was killed or a range has returned to an"
                        + " earlier state. Run the group with --stop-at-end first, or drop the tags that it increments and"
                        + " add --repeat-increments");
        check.requireNoOverwrittenIncrement(appliedSpans);
    }

    /** Makes a consumer whose token has other streams exit, instead of ignoring the seek. */
    private void claimCommits(
            KafkaGroup group, Map<TopicPartition, Long> offsets, Map<TopicPartition, OffsetAndMetadata> commits) {
        Map<TopicPartition, OffsetAndMetadata> claims = new HashMap<>();
        offsets.forEach((partition, offset) -> {
            OffsetAndMetadata commit = commits.get(partition);
            if (commit == null || CommitMetadata.of(commit).isFromOtherNamespace(namespace)) {
                claims.put(
                        partition,
                        new OffsetAndMetadata(
                                offset, CommitMetadata.formatText(group.topics, partition.topic(), namespace)));
            }
        });
        if (!claims.isEmpty()) {
            TopicBinding.awaitResult(
                    () -> group.admin
                            .alterConsumerGroupOffsets(group.groupId, claims)
                            .all(),
                    "cannot commit the new offsets of group " + group.groupId);
        }
    }

    private static long findAppliedEndOffset(PositionMap positions) {
        return Math.max(positions.getMaxOffset(), findRepeatedEndOffset(positions));
    }

    /**
     * Raises the offsets that lie before the first record that Kafka still has, and returns the start of each such partition. The other
     * ranges keep their offsets, so no record applies again.
     */
    public Map<TopicPartition, Long> skipDeletedRecords(List<Integer> partitionIndexes) throws IOException {
        return runOnStoppedGroup(group -> {
            Map<String, PositionMap> streams = readStreams(group);
            Map<TopicPartition, Long> offsets = new LinkedHashMap<>();
            List<StreamChange> advances = new ArrayList<>();
            for (TopicPartition partition : listPartitions(group, partitionIndexes)) {
                String stream = group.getStream(partition);
                PositionMap positions = streams.get(stream);
                long startOffset = group.verifier.fetchStartOffset(partition);
                if (positions != null && positions.getMinOffset() < startOffset) {
                    StreamPosition start = createPosition(
                                    group, partition, startOffset, findRepeatedEndOffset(positions))
                            .toStreamPosition(positions.getMaxEpoch());
                    advances.add(positions.createAdvance(stream, IdInterval.ALL, start));
                    offsets.put(partition, startOffset);
                }
            }
            awaitResult(sender.changeStreams(advances));
            return offsets;
        });
    }

    private static long findRepeatedEndOffset(PositionMap positions) {
        return positions.listPositions().stream()
                .filter(position -> !position.metadata().isEmpty())
                .mapToLong(position -> PartitionPosition.of(position).resolveRepeatedEndOffset())
                .max()
                .orElse(0);
    }

    private static PartitionPosition createPosition(
            KafkaGroup group, TopicPartition partition, long offset, long repeatedEndOffset) {
        return group.verifier
                .createPosition(partition, offset, group.topics.getPartitionCount(partition.topic()))
                .withRepeatedEndOffset(repeatedEndOffset);
    }

    /** Deletes the positions in the topics, or without a topic all of the group. Returns the number of partitions. */
    public long deleteGroup() throws IOException {
        return runOnStoppedGroup(group -> {
            List<StreamChange> seeks = new ArrayList<>();
            List<StreamChange> deletions = new ArrayList<>();
            readStreams(group).forEach((stream, positions) -> {
                // After an interrupted deletion in the first epoch, a consumer would replay into the ranges without the
                // stream.
                StreamPosition last = positions.listPositions().stream()
                        .filter(position -> position.epoch() == positions.getMaxEpoch())
                        .findFirst()
                        .orElseThrow();
                seeks.add(StreamChange.ofSeek(
                        stream, new StreamPosition(last.epoch() + 1, last.offset(), last.metadata())));
                deletions.add(StreamChange.ofDelete(stream, last.epoch() + 1));
            });
            awaitResult(sender.changeStreams(seeks));
            awaitResult(sender.changeStreams(deletions));
            return deletions.stream()
                    .map(deletion -> PARTITION_NAME
                            .matcher(deletion.stream()
                                    .substring(group.getStreamPrefix().length()))
                            .replaceFirst("$1"))
                    .filter(name -> !name.endsWith(CompactionException.STREAM_NAME))
                    .distinct()
                    .count();
        });
    }

    private <T> T runOnStoppedGroup(Function<KafkaGroup, T> action) throws IOException {
        try (KafkaGroup group = new KafkaGroup(settings, true)) {
            if (group.hasMembers()) {
                throw new IllegalArgumentException("group " + group.groupId + " has running consumers; stop them"
                        + " first. A killed one stays a member for its session.timeout.ms, 45 s by default");
            }
            return action.apply(group);
        } catch (KafkaException e) {
            throw KafkaGroup.translateFailure(e);
        }
    }

    private Map<String, PositionMap> readStreams(KafkaGroup group) {
        Map<String, PositionMap> streams = awaitResult(sender.readStreams(
                settings.topics().isEmpty()
                        ? List.of(group.getStreamPrefix())
                        : settings.topics().stream().map(group::getStreamPrefix).toList()));
        streams.keySet()
                .removeIf(stream -> !PARTITION_NAME
                        .matcher(stream.substring(group.getStreamPrefix().length()))
                        .matches());
        return streams;
    }

    private List<TopicPartition> listPartitions(KafkaGroup group, List<Integer> partitionIndexes) {
        List<TopicPartition> partitions = new ArrayList<>();
        for (String topic : settings.topics()) {
            int partitionCount = group.topics.getPartitionCount(topic);
            for (int index : partitionIndexes) {
                if (index < 0 || index >= partitionCount) {
                    throw new IllegalArgumentException("--partition is " + index + ", but topic " + topic
                            + " has the partitions 0 to " + (partitionCount - 1));
                }
            }
            TopicBinding.listPartitions(topic, partitionCount).stream()
                    .filter(partition -> partitionIndexes.isEmpty() || partitionIndexes.contains(partition.partition()))
                    .forEach(partitions::add);
        }
        return partitions;
    }

    private static long findOffset(KafkaGroup group, TopicPartition partition, Target target) {
        long startOffset = group.verifier.fetchStartOffset(partition);
        long endOffset = group.verifier.fetchEndOffset(partition);
        long offset = switch (target) {
            case Target.Earliest() -> startOffset;
            case Target.Offset(long requested) -> requested;
            case Target.Time(Instant instant) -> {
                ListOffsetsResultInfo first = group.search
                        .findFirstRecords(
                                Map.of(partition, startOffset),
                                Map.of(partition, endOffset),
                                Math.max(0, instant.toEpochMilli()))
                        .get(partition);
                if (first == null && instant.isAfter(Instant.now())) {
                    throw new IllegalArgumentException(
                            instant + " is in the future, so " + partition + " may still get earlier"
                                    + " records, which would apply; seek once that time has passed, or with --to-offset");
                }
                if (first == null) {
                    LOGGER.warn(
                            "{} has no record from {} on, so all that it gets from now on apply; if its producers lag, seek again once they have passed that time",
                            partition,
                            instant);
                }
                long firstOffset = first == null ? endOffset : Math.min(first.offset(), endOffset);
                if (firstOffset <= startOffset && startOffset > 0) {
                    throw new IllegalArgumentException("Kafka has deleted the records of " + partition
                            + " before offset " + startOffset + ", which may include some after " + instant
                            + "; to start there anyway, use --to-earliest for this --partition");
                }
                yield firstOffset;
            }
            case Target.GroupOffset() -> {
                OffsetAndMetadata commit =
                        group.fetchCommits(List.of(partition)).get(partition);
                if (commit == null) {
                    throw new IllegalArgumentException("group " + group.groupId + " has no offset in " + partition
                            + "; name the partitions that have one with --partition");
                }
                yield commit.offset();
            }
        };
        if (offset < startOffset || offset > endOffset) {
            throw new IllegalArgumentException("offset " + offset + " is outside " + partition
                    + ", which starts at offset " + startOffset + " and ends at " + endOffset);
        }
        return offset;
    }

    private static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw OrthantException.from(e);
        }
    }
}
