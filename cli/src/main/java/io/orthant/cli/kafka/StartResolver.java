package io.orthant.cli.kafka;

import io.orthant.cli.kafka.PartitionCursor.ReadSpan;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides where a partition continues: at the cluster's cursor, unless a commit is ahead of it and is not derived from it, or the records between them cannot be repeated. */
final class StartResolver {
    private static final Logger LOGGER = LoggerFactory.getLogger(StartResolver.class);

    /** Older records were probably applied before, by another group or by a release without cursors. */
    private static final Duration MAX_FIRST_RECORD_AGE = Duration.ofDays(1);

    /** Transaction markers take offsets too, so the last record can lie some offsets before a position. */
    private static final int FINGERPRINT_SEARCH_OFFSET_COUNT = 100;

    /**
     * @param cursor the state to start from, which the cluster may not have stored yet
     * @param requestLastOffsets the bounds of the requests that earlier consumers may have sent
     * @param isSetByOperator whether the group's offset comes from a reset, so that records after the position may be applied already
     * @param committedOffset the group's offset, or 0; records between the cursor and it are acknowledged, and only repeated
     */
    record Start(
            PartitionCursor cursor, List<Long> requestLastOffsets, boolean isSetByOperator, long committedOffset) {}

    private final KafkaIngest.Settings settings;
    private final Admin admin;
    private final ClusterBinding cluster;
    private final TopicBinding topics;
    private final FingerprintReader fingerprints;
    private final LogVerifier verifier;
    private final TimestampSearch search;

    StartResolver(
            KafkaIngest.Settings settings,
            Admin admin,
            ClusterBinding cluster,
            TopicBinding topics,
            FingerprintReader fingerprints,
            LogVerifier verifier,
            TimestampSearch search) {
        this.search = search;
        this.verifier = verifier;
        this.fingerprints = fingerprints;
        this.settings = settings;
        this.admin = admin;
        this.cluster = cluster;
        this.topics = topics;
    }

    /** Throws if this process must not continue from {@code commit}. Queries nothing, and requires that {@code handle} was read after it. */
    void checkCommit(TopicPartition partition, @Nullable OffsetAndMetadata commit, CursorHandle handle) {
        CommitMetadata metadata = CommitMetadata.parseText(commit == null ? "" : commit.metadata());
        if (belongsToTopic(partition, metadata)) {
            cluster.requireSameCluster(metadata.clusterId());
            requireSameProducer(partition, metadata, handle.getTagPrefix());
            handle.requireSequence(metadata.getCursorSequence(settings.groupId(), handle.getTagPrefix()));
            requireNoUncheckedRecovery(partition, metadata, handle);
        }
    }

    /** Only a commit with the cursor's sequence can show that a recovery has lost nothing. */
    private void requireNoUncheckedRecovery(TopicPartition partition, CommitMetadata metadata, CursorHandle handle) {
        PartitionCursor cursor = handle.getCursor();
        boolean hasRecovered = (cursor != null && handle.hasRecoveredSince(cursor.recovery()))
                || (settings.groupId().equals(metadata.groupId()) && handle.hasRecoveredSince(metadata.recovery()));
        if (hasRecovered && metadata.getCursorSequence(settings.groupId(), handle.getTagPrefix()) == 0) {
            throw createRecoveryError(
                    partition, "the group's offset was reset, has expired, or is of another release or tag prefix");
        }
    }

    private KafkaException createRecoveryError(TopicPartition partition, String reason) {
        return new KafkaException("the cluster has started from copied disks or with --accept-data-loss, so it may have"
                + " returned to an older state. Group " + settings.groupId() + " cannot check that in " + partition
                + ", because " + reason + "; use a new --group that starts, in each partition, no later than this"
                + " group's offset at the time of that state");
    }

    /**
     * Requires {@link #checkCommit}. It blocks while {@code partition} is unavailable, and any thread may call it.
     *
     * @param hasRecovered whether the cluster's recovery epoch has changed since {@code cursor} was written
     */
    Start resolveStart(
            TopicPartition partition,
            @Nullable OffsetAndMetadata commit,
            @Nullable PartitionCursor cursor,
            String tagPrefix,
            boolean hasRecovered) {
        CommitMetadata metadata = CommitMetadata.parseText(commit == null ? "" : commit.metadata());
        if (commit == null || !belongsToTopic(partition, metadata)) {
            long offset = findStartOffset(partition, cursor);
            if (cursor != null && offset == cursor.offset()) {
                verifier.requireSameLog(partition, cursor);
                return startAtCursor(cursor, List.of(), false, 0);
            }
            return startAhead(partition, new OffsetAndMetadata(offset), offset, List.of(), cursor, false);
        }
        boolean isSetByOperator = metadata.clusterId() == null;
        // A commit does not confirm the cursor: a consumer that ran during a restore has committed its old position.
        if (cursor != null && !(isSetByOperator && commit.offset() > cursor.offset())) {
            verifier.requireSameLog(partition, cursor);
        }
        // Such a commit can be ahead by the claimed request, which a copy of the cluster's disks may lack.
        boolean isDerivedFromCursor = metadata.getCursorSequence(settings.groupId(), tagPrefix) > 0;
        if (isDerivedFromCursor && metadata.acknowledgedOffset() > commit.offset()) {
            // The previous consumer ended while it repeated an acknowledged request.
            commit = new OffsetAndMetadata(metadata.acknowledgedOffset(), commit.metadata());
        }
        if (cursor == null
                || (commit.offset() > cursor.offset()
                        && !(isDerivedFromCursor
                                && canRepeatRecords(partition, cursor, commit.offset(), hasRecovered)))) {
            long firstOffset = isSetByOperator ? commit.offset() : cursor == null ? 0 : cursor.firstOffset();
            return startAhead(partition, commit, firstOffset, metadata.requestLastOffsets(), cursor, isSetByOperator);
        }
        if (isSetByOperator && commit.offset() < cursor.firstOffset()) {
            throw new KafkaException("group " + settings.groupId() + " was moved back to offset " + commit.offset()
                    + " in " + partition + ", but it has skipped records before offset " + cursor.firstOffset()
                    + ", which cannot apply in order now; to replay from offset " + commit.offset()
                    + " use a new --group, or to continue reset the offset to " + cursor.offset());
        }
        if (isSetByOperator && commit.offset() < cursor.offset()) {
            LOGGER.warn(
                    "{}: continuing at offset {} instead of {}, because this group has applied the records between them;"
                            + " to apply them again, use a new --group",
                    partition,
                    cursor.offset(),
                    commit.offset());
        }
        return startAtCursor(cursor, metadata.requestLastOffsets(), isSetByOperator, commit.offset());
    }

    /** Returns whether the acknowledged records from {@code cursor} to {@code committedOffset} exist, and would count as duplicates. */
    private boolean canRepeatRecords(
            TopicPartition partition, PartitionCursor cursor, long committedOffset, boolean hasRecovered) {
        PartitionCursor.Claim claim = cursor.claim();
        boolean canRepeat = (claim == null || !PartitionWriter.isClaimExpired(claim))
                && fetchOffsetInfo(partition, OffsetSpec.earliest()).offset() <= cursor.offset();
        if (!canRepeat && claim != null) {
            if (hasRecovered) {
                throw createRecoveryError(
                        partition,
                        "the acknowledged request from offset " + cursor.offset() + " to " + claim.lastOffset()
                                + " is deleted or too old to repeat, so its updates may be missing");
            }
            LOGGER.warn(
                    "{}: continuing at the group's offset {}, because the acknowledged request from offset {} is deleted or"
                            + " too old to repeat",
                    partition,
                    committedOffset,
                    cursor.offset());
        }
        return canRepeat;
    }

    /** Throws if partitions were added while {@code partition} had records from {@code offset} on. It blocks, and any thread may call it. */
    void requireNoLagAtGrowth(TopicPartition partition, long offset, int formerPartitionCount) {
        long endOffset = fetchOffsetInfo(partition, OffsetSpec.latest()).offset();
        if (endOffset > offset) {
            String problem = "topic " + partition.topic() + " has grown from " + formerPartitionCount + " to "
                    + topics.getPartitionCount(partition.topic()) + " partitions, and offsets " + offset + " to "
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

    private @Nullable RecordFingerprint findLastRecord(TopicPartition partition, long startOffset, long endOffset) {
        return startOffset < endOffset
                        && endOffset
                                <= fetchOffsetInfo(partition, OffsetSpec.latest())
                                        .offset()
                ? fingerprints.readLastFingerprint(partition, startOffset, endOffset)
                : null;
    }

    private static Start startAtCursor(
            PartitionCursor cursor, List<Long> committedLastOffsets, boolean isSetByOperator, long committedOffset) {
        NavigableSet<Long> lastOffsets = new TreeSet<>(committedLastOffsets);
        PartitionCursor.Claim claim = cursor.claim();
        if (claim != null) {
            lastOffsets.add(claim.lastOffset());
        }
        return new Start(
                cursor,
                List.copyOf(lastOffsets.tailSet(claim == null ? cursor.offset() : claim.lastOffset())),
                isSetByOperator,
                committedOffset);
    }

    private Start startAhead(
            TopicPartition partition,
            OffsetAndMetadata position,
            long firstOffset,
            List<Long> committedLastOffsets,
            @Nullable PartitionCursor cursor,
            boolean isSetByOperator) {
        NavigableSet<Long> lastOffsets = new TreeSet<>(committedLastOffsets);
        if (cursor != null && cursor.claim() != null) {
            lastOffsets.add(cursor.claim().lastOffset());
        }
        int partitionCount = cursor == null ? topics.getPartitionCount(partition.topic()) : cursor.partitionCount();
        long searchOffset = Math.max(0, position.offset() - FINGERPRINT_SEARCH_OFFSET_COUNT);
        long startOffset = position.offset() <= 0
                ? 0
                : Math.clamp(
                        fetchOffsetInfo(partition, OffsetSpec.earliest()).offset(), searchOffset, position.offset());
        RecordFingerprint lastRecord = findLastRecord(partition, startOffset, position.offset());
        ReadSpan span = lastRecord == null
                ? new ReadSpan(searchOffset, ConsumerRecord.NO_TIMESTAMP)
                : new ReadSpan(lastRecord.offset(), lastRecord.timestamp());
        return new Start(
                new PartitionCursor(
                        firstOffset,
                        position.offset(),
                        position.leaderEpoch().orElse(null),
                        partitionCount,
                        null,
                        lastRecord,
                        span,
                        cursor == null ? 0 : cursor.orderedPartitionCount(),
                        null),
                List.copyOf(lastOffsets.tailSet(position.offset())),
                isSetByOperator,
                position.offset());
    }

    /** Returns false for an offset in an earlier topic of the same name. */
    private boolean belongsToTopic(TopicPartition partition, CommitMetadata metadata) {
        if (topics.isOfPresentTopic(partition.topic(), metadata)) {
            return true;
        }
        if (metadata.kafkaClusterId() != null && !metadata.kafkaClusterId().equals(topics.getKafkaClusterId())) {
            throw new KafkaException("the offset of group " + settings.groupId() + " in " + partition
                    + " was copied from Kafka cluster " + metadata.kafkaClusterId() + ", so the records after it may be"
                    + " applied already; reset the group's offsets to the first records that are not");
        }
        return false;
    }

    /** Each tag prefix has its own producers, so the ranges would not recognize a request of another prefix as a duplicate. */
    private void requireSameProducer(TopicPartition partition, CommitMetadata metadata, String tagPrefix) {
        if (metadata.tagPrefix() != null
                && !metadata.tagPrefix().equals(tagPrefix)
                && !metadata.requestLastOffsets().isEmpty()) {
            throw new KafkaException("group " + settings.groupId() + " has an unfinished request in " + partition
                    + " that a token with the tag prefix \"" + metadata.tagPrefix() + "\" sent, and this token has \""
                    + tagPrefix + "\"; run once with a token of the former prefix, and stop that process with SIGTERM");
        }
    }

    private long findStartOffset(TopicPartition partition, @Nullable PartitionCursor cursor) {
        long offset = fetchOffsetInfo(partition, OffsetSpec.earliest()).offset();
        if (cursor != null && offset <= cursor.offset()) {
            return cursor.offset();
        }
        if (offset > 0 || startsWithOldRecord(partition)) {
            String problem = "group " + settings.groupId() + " has no offset in " + partition
                    + ", because it is new or its offsets have expired, and "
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
        long endOffset = fetchOffsetInfo(partition, OffsetSpec.latest()).offset();
        ListOffsetsResultInfo first = search.findFirstRecords(Map.of(), Map.of(partition, endOffset), 0)
                .get(partition);
        return first != null && first.timestamp() < System.currentTimeMillis() - MAX_FIRST_RECORD_AGE.toMillis();
    }

    /** The consumer's beginningOffsets would also store its result as the end offset, so that the lag reads 0. */
    private ListOffsetsResultInfo fetchOffsetInfo(TopicPartition partition, OffsetSpec spec) {
        return TopicBinding.awaitResult(
                () -> admin.listOffsets(Map.of(partition, spec)).partitionResult(partition),
                "cannot list the offsets of " + partition);
    }
}
