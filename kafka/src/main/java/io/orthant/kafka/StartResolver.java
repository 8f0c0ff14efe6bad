package io.orthant.kafka;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.server.replica.streams.OverflowMarker;
import io.orthant.server.replica.streams.PositionMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides where a partition continues: at the lowest offset that a range stores. A range without the stream starts at the origin that
 * the others name. If no range has it, only a new group or one of an earlier release starts without {@code orthant ingest seek}. It
 * blocks while the partition is unavailable, and any thread may call it.
 */
final class StartResolver {
    private static final Logger LOGGER = LoggerFactory.getLogger(StartResolver.class);

    /** Older records were probably applied before, by another group. */
    private static final Duration MAX_FIRST_RECORD_AGE = Duration.ofDays(1);

    private static final long FIRST_EPOCH = 1;

    /**
     * @param positions those of the ranges, once {@code creation} has applied; all have one epoch
     * @param lowest has the highest partition count of all ranges, and their lowest ordered one
     * @param creation the seek for the ranges that lack the stream
     * @param cleanup the deletions of a cursor and of the record of a compaction, which must follow the creation
     * @param overflows those whose report an earlier consumer has not confirmed
     * @param hasFinalCommit whether Kafka's commit states that no later record is applied
     */
    record Start(
            PositionMap positions,
            PartitionPosition lowest,
            PartitionPosition highest,
            List<StreamChange> creation,
            List<StreamChange> cleanup,
            List<OverflowMarker> overflows,
            boolean hasFinalCommit) {}

    private final KafkaIngest.Settings settings;
    private final KafkaGroup group;
    private final GroupMigration migration;
    private final @Nullable String namespace;

    StartResolver(
            KafkaIngest.Settings settings, KafkaGroup group, GroupMigration migration, @Nullable String namespace) {
        this.settings = settings;
        this.group = group;
        this.migration = migration;
        this.namespace = namespace;
    }

    /** @param streams must have been read after {@code commit}, which follows the creation of a stream */
    Start resolveStart(TopicPartition partition, @Nullable OffsetAndMetadata commit, Map<String, PositionMap> streams) {
        List<StreamChange> cleanup = new ArrayList<>(checkEarlierCompaction(partition.topic(), streams));
        String stream = group.getStream(partition);
        String cursorStream = stream + KafkaGroup.PRODUCER_SUFFIX;
        StreamPosition cursor =
                streams.getOrDefault(cursorStream, PositionMap.ABSENT).getPosition(0);
        PositionMap positions = streams.getOrDefault(stream, PositionMap.ABSENT);
        long epoch = Math.max(FIRST_EPOCH, positions.getMaxEpoch());
        requireOneEpoch(partition, positions, epoch);
        if (positions.getMaxEpoch() > 0
                && CommitMetadata.of(filterCommit(partition, commit)).isFromOtherNamespace(namespace)) {
            throw new KafkaException("group " + group.groupId + " was last run or moved in " + partition
                    + " with a token that has other streams, so this token's offset " + positions.getMinOffset()
                    + " may be outdated. With this token, choose the position with "
                    + group.formatSeekCommand(partition)
                    + " and --to-group-offsets or another position; omit --partition to move all");
        }
        List<StreamChange> creation = List.of();
        if (positions.listPositions().contains(StreamPosition.ABSENT)) {
            StreamPosition origin = findOrigin(partition, filterCommit(partition, commit), cursor, positions)
                    .toStreamPosition(epoch);
            creation = List.of(StreamChange.ofSeek(stream, origin));
            positions = positions.combineWith(PositionMap.of(IdInterval.ALL, origin), PositionMap::applySeek);
        }
        List<PartitionPosition> parsed = parsePositions(positions);
        group.verifier.requireSameLog(partition, parsed.getLast());
        if (cursor.epoch() > 0) {
            cleanup.add(StreamChange.ofDelete(cursorStream, cursor.epoch()));
        }
        return new Start(
                positions,
                parsed.getFirst()
                        .withPartitionCounts(
                                getMaxPartitionCount(parsed),
                                parsed.stream()
                                        .mapToInt(PartitionPosition::orderedPartitionCount)
                                        .min()
                                        .orElseThrow()),
                parsed.getLast(),
                creation,
                cleanup,
                OverflowMarker.listMarkers(
                        stream, streams.getOrDefault(OverflowMarker.getMarkerStream(stream), PositionMap.ABSENT)),
                CommitMetadata.of(commit).isFinal());
    }

    /** Returns the deletion of the record that {@code topic} was compacted, if there is one and the options accept the loss. */
    private List<StreamChange> checkEarlierCompaction(String topic, Map<String, PositionMap> streams) {
        String stream = CompactionException.getStream(group.groupId, group.topics.getTopicId(topic));
        PositionMap positions = streams.get(stream);
        if (positions == null) {
            return List.of();
        }
        if (!settings.allowsCompaction()) {
            throw new KafkaException(
                    "topic " + topic + " was compacted while group " + group.groupId + " had not read all of"
                            + " it, so updates may be missing; produce the updates since the group's offsets again or reload their"
                            + " tags, and pass --allow-compaction once");
        }
        return List.of(StreamChange.ofDelete(stream, positions.getMaxEpoch()));
    }

    /** A range from before a seek may lack records that the seek has skipped, or have those that it should repeat. */
    private void requireOneEpoch(TopicPartition partition, PositionMap positions, long epoch) {
        if (positions.listPositions().stream().anyMatch(position -> Math.max(FIRST_EPOCH, position.epoch()) < epoch)) {
            throw new KafkaException("only some ranges have the last seek of group " + group.groupId + " in "
                    + partition + ", because it was interrupted or a range has returned to an earlier state; the lowest"
                    + " offset of a range is " + positions.getMinOffset() + ". Choose the position again with "
                    + group.formatSeekCommand(partition));
        }
    }

    private PartitionPosition findOrigin(
            TopicPartition partition,
            @Nullable OffsetAndMetadata commit,
            StreamPosition cursor,
            PositionMap positions) {
        List<PartitionPosition> present = parsePositions(positions);
        PartitionPosition migrated = migration.finishRequests(
                partition,
                commit,
                cursor,
                present.isEmpty() ? 0 : present.getLast().offset());
        if (migrated != null) {
            return migrated;
        }
        if (!present.isEmpty()) {
            return group.verifier.createPosition(
                    partition, present.getFirst().firstOffset(), getMaxPartitionCount(present));
        }
        if (commit != null) {
            throw new KafkaException("group " + group.groupId + " has the offset " + commit.offset() + " in "
                    + partition
                    + ", but this cluster has no position for it and for the token's tag prefix. So the offset was"
                    + " set by hand or belongs to another cluster, or this one has returned to an earlier state, and may lack"
                    + " earlier records. Choose the position with " + group.formatSeekCommand(partition)
                    + " and --to-earliest, --to-datetime or --to-group-offsets; omit --partition to move all");
        }
        return group.verifier.createPosition(
                partition, findFirstOffset(partition), group.topics.getPartitionCount(partition.topic()));
    }

    /** Returns null for a commit in an earlier topic of the same name. One that was copied from another Kafka cluster stays. */
    private @Nullable OffsetAndMetadata filterCommit(TopicPartition partition, @Nullable OffsetAndMetadata commit) {
        CommitMetadata metadata = CommitMetadata.of(commit);
        if (commit == null
                || !metadata.differsFrom(CommitMetadata.TOPIC_KEY, group.topics.getTopicId(partition.topic()))) {
            return commit;
        }
        return metadata.differsFrom(CommitMetadata.KAFKA_CLUSTER_KEY, group.topics.getKafkaClusterId())
                ? new OffsetAndMetadata(commit.offset())
                : null;
    }

    /** Returns the present positions, by ascending offset. */
    private static List<PartitionPosition> parsePositions(PositionMap positions) {
        return positions.listPositions().stream()
                .filter(position -> position.epoch() > 0)
                .distinct()
                .map(PartitionPosition::of)
                .sorted(Comparator.comparingLong(PartitionPosition::offset))
                .toList();
    }

    private static int getMaxPartitionCount(List<PartitionPosition> positions) {
        return positions.stream()
                .mapToInt(PartitionPosition::partitionCount)
                .max()
                .orElseThrow();
    }

    /** Throws if partitions were added while {@code partition} had records from {@code offset} on. */
    void requireNoLagAtGrowth(TopicPartition partition, long offset, int formerPartitionCount) {
        long endOffset = group.verifier.fetchEndOffset(partition);
        if (endOffset > offset) {
            String problem = "topic " + partition.topic() + " has grown from " + formerPartitionCount + " to "
                    + group.topics.getPartitionCount(partition.topic()) + " partitions, and offsets " + offset + " to "
                    + (endOffset - 1) + " of " + partition + " are not applied. If they were written before the growth,"
                    + " a user's later record in another partition can overtake them";
            if (!settings.allowsAddedPartitions()) {
                throw new KafkaException(
                        problem + "; pass --allow-added-partitions once, and unless the group had no lag"
                                + " at the growth, produce the latest updates of those users again afterwards");
            }
            LOGGER.warn("{}", problem);
        }
    }

    private long findFirstOffset(TopicPartition partition) {
        long offset = group.verifier.fetchStartOffset(partition);
        if (offset > 0 || startsWithOldRecord(partition)) {
            String problem = "group " + group.groupId + " is new in " + partition + ", and "
                    + (offset > 0
                            ? "the records before offset " + offset + " are deleted, so updates may be missing"
                            : "the first record is over a day old, so a replay may restore deleted users");
            if (!settings.allowsExpiredStart()) {
                throw new KafkaException(problem + "; to start there anyway, pass --allow-expired-start once");
            }
            LOGGER.warn("{}", problem);
        }
        return offset;
    }

    /** Requires that the partition starts at offset 0. */
    private boolean startsWithOldRecord(TopicPartition partition) {
        ListOffsetsResultInfo first = group.search
                .findFirstRecords(Map.of(), Map.of(partition, group.verifier.fetchEndOffset(partition)), 0)
                .get(partition);
        return first != null && first.timestamp() < System.currentTimeMillis() - MAX_FIRST_RECORD_AGE.toMillis();
    }
}
