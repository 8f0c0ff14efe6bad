package io.orthant.kafka;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ClusterResponse;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.Update;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Continues a group of release 0.3.0 or earlier. Those sent each request as a producer, with its last offset as the sequence. Release
 * 0.1.0 kept only Kafka's commit; 0.2.0 added the bounds of the unfinished requests to it; 0.3.0 also stored a cursor in the first
 * range, which claims the request in flight. Repeating those requests gives all ranges the same offset. It blocks, and any thread may
 * call it.
 */
final class GroupMigration {
    private static final String CLUSTER_KEY = "orthant-cluster";
    private static final String TAG_PREFIX_KEY = "tag-prefix";
    private static final String GROUP_KEY = "group";
    private static final long CHECKSUM_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Ranges recognize a duplicate for 30 days; the difference allows for the clocks of two consumers. */
    private static final Duration MAX_CLAIM_AGE = Duration.ofDays(29);

    /** The field of a cursor that a {@link PartitionPosition} lacks. */
    record Cursor(@Nullable Claim claim) {}

    /** @param checksum of the offsets and values of the request's records */
    record Claim(long lastOffset, long checksum, long wallClockMillis) {}

    private final KafkaIngest.Settings settings;
    private final KafkaGroup group;
    private final OrthantClient client;
    private final RecordValidator validator;
    private final String tagPrefix;

    /** @param tagPrefix that of the token, or an empty string */
    GroupMigration(
            KafkaIngest.Settings settings,
            KafkaGroup group,
            OrthantClient client,
            RecordValidator validator,
            String tagPrefix) {
        this.settings = settings;
        this.group = group;
        this.client = client;
        this.validator = validator;
        this.tagPrefix = tagPrefix;
    }

    /**
     * Returns the position after the unfinished requests, or null if there is nothing to migrate.
     *
     * @param maxStoredOffset the highest offset in the partition's stream; one beyond the result shows that the migration has ended before
     */
    @Nullable
    PartitionPosition finishRequests(
            TopicPartition partition,
            @Nullable OffsetAndMetadata commit,
            StreamPosition storedCursor,
            long maxStoredOffset) {
        CommitMetadata metadata = CommitMetadata.of(commit);
        PartitionPosition cursor = storedCursor.epoch() == 0 ? null : PartitionPosition.of(storedCursor);
        long startOffset = cursor == null ? -1 : cursor.offset();
        if (commit != null && metadata.findValue(CLUSTER_KEY) != null) {
            checkCommit(partition, metadata, storedCursor.epoch());
            startOffset = Math.max(startOffset, Math.max(commit.offset(), readNumber(metadata, "acknowledged")));
        }
        if (startOffset < 0) {
            return null;
        }
        Claim claim = cursor == null || cursor.offset() < startOffset
                ? null
                : PartitionPosition.parseJson(storedCursor.metadata(), Cursor.class)
                        .claim();
        NavigableSet<Long> lastOffsets = new TreeSet<>(listRequestLastOffsets(metadata));
        if (claim != null) {
            lastOffsets.add(claim.lastOffset());
        }
        lastOffsets = lastOffsets.tailSet(claim == null ? startOffset : claim.lastOffset(), true);
        long endOffset = lastOffsets.isEmpty() ? startOffset : lastOffsets.last() + 1;
        if (maxStoredOffset > endOffset) {
            return null;
        }
        if (commit != null && metadata.values().isEmpty() && commit.offset() > endOffset) {
            throw createError(partition, "its offset was reset from " + endOffset + " to " + commit.offset());
        }
        // Only a later release commits without that key. A restore forgets the producer, and its request would pass the
        // erasures' fences.
        if (claim != null && !metadata.values().isEmpty() && metadata.findValue(CLUSTER_KEY) == null) {
            throw createError(
                    partition,
                    "the cluster has returned to a state from before the group's migration, at offset " + startOffset);
        }
        if (cursor != null) {
            group.verifier.requireSameLog(partition, cursor);
        }
        long offset = startOffset;
        for (long lastOffset : lastOffsets) {
            List<ConsumerRecord<byte[], byte[]>> records = readRecords(partition, offset, lastOffset + 1);
            if (claim != null && claim.lastOffset() == lastOffset) {
                checkClaim(partition, claim, Objects.requireNonNull(cursor), records);
            }
            sendRequest(partition, records, lastOffset, lastOffset + 1 < endOffset);
            offset = lastOffset + 1;
        }
        if (cursor != null && cursor.offset() == endOffset) {
            return cursor;
        }
        PartitionPosition end = group.verifier.createPosition(partition, endOffset, 0);
        return new PartitionPosition(
                cursor == null ? 0 : cursor.firstOffset(),
                endOffset,
                commit != null && commit.offset() == endOffset
                        ? commit.leaderEpoch().orElse(null)
                        : null,
                cursor == null ? group.topics.getPartitionCount(partition.topic()) : cursor.partitionCount(),
                end.lastRecord(),
                end.readSpan(),
                cursor == null ? 0 : cursor.orderedPartitionCount(),
                null);
    }

    private void checkCommit(TopicPartition partition, CommitMetadata metadata, long cursorSequence) {
        if (metadata.differsFrom(
                CLUSTER_KEY, client.get("/v1/cluster", ClusterResponse.class).clusterId())) {
            throw createError(partition, "its offset belongs to another Orthant cluster");
        }
        // Each tag prefix has its own producers and cursors.
        if (metadata.differsFrom(TAG_PREFIX_KEY, tagPrefix)) {
            throw createError(
                    partition,
                    "it has used a token with the tag prefix \"" + metadata.findValue(TAG_PREFIX_KEY)
                            + "\", and must run once with such a token");
        }
        if (!metadata.differsFrom(GROUP_KEY, group.groupId) && readNumber(metadata, "cursor") > cursorSequence) {
            throw createError(partition, "the cluster has returned to an earlier state, and may lack its records");
        }
    }

    private void checkClaim(
            TopicPartition partition,
            Claim claim,
            PartitionPosition cursor,
            List<ConsumerRecord<byte[], byte[]>> records) {
        long checksum = 0;
        boolean hasLaterRecord = false;
        for (ConsumerRecord<byte[], byte[]> record : records) {
            long recordChecksum = (record.offset() + 1) << Integer.SIZE
                    | RecordFingerprint.of(record).valueChecksum();
            checksum = (checksum + recordChecksum) * CHECKSUM_MULTIPLIER;
            hasLaterRecord |= record.timestamp() > cursor.resolveReadSpan().maxTimestamp();
        }
        // Compaction changes the checksum, but adds no record.
        if (settings.allowsCompaction() ? hasLaterRecord : checksum != claim.checksum()) {
            throw createError(
                    partition,
                    "Kafka's log was truncated: offsets " + cursor.offset() + " to " + claim.lastOffset()
                            + " no longer hold the records of its unfinished request");
        }
        if (System.currentTimeMillis() - claim.wallClockMillis() > MAX_CLAIM_AGE.toMillis()
                && !settings.allowsExpiredStart()) {
            throw new KafkaException(
                    "group " + group.groupId + " was interrupted at offsets " + cursor.offset()
                            + " to " + claim.lastOffset() + " of " + partition + " over " + MAX_CLAIM_AGE.toDays()
                            + " days ago, and the cluster may have forgotten which of them it applied; pass --allow-expired-start"
                            + " once to apply them all, and then repeat the deletions and other writes of their users since then");
        }
    }

    private List<ConsumerRecord<byte[], byte[]>> readRecords(
            TopicPartition partition, long startOffset, long endOffset) {
        if (group.verifier.fetchStartOffset(partition) > startOffset
                || group.verifier.fetchEndOffset(partition) < endOffset) {
            throw createError(
                    partition,
                    "Kafka no longer has offsets " + startOffset + " to " + (endOffset - 1)
                            + " of its unfinished request, so updates may be missing");
        }
        boolean readsCommitted = IsolationLevel.READ_COMMITTED
                .toString()
                .equals(group.properties.get(ConsumerConfig.ISOLATION_LEVEL_CONFIG));
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        group.fingerprints.readLastFingerprint(
                partition,
                startOffset,
                endOffset,
                readsCommitted ? IsolationLevel.READ_COMMITTED : IsolationLevel.READ_UNCOMMITTED,
                records::add);
        return records;
    }

    private void sendRequest(
            TopicPartition partition,
            List<ConsumerRecord<byte[], byte[]>> records,
            long lastOffset,
            boolean hasSuccessor) {
        List<Update> updates = records.stream()
                .flatMap(record -> validator.decodeUpdates(record).stream())
                .toList();
        validator.syncDeadLetters();
        try {
            client.updateAsync(updates, group.getStream(partition) + KafkaGroup.PRODUCER_SUFFIX, lastOffset)
                    .join();
        } catch (CompletionException e) {
            OrthantException failure = OrthantException.from(e);
            if (failure.getCode() != ErrorCode.CONFLICT) {
                throw failure;
            }
            // A later request was sent only after this one's acknowledgement.
            if (!hasSuccessor) {
                throw createError(partition, "the cluster has applied offsets beyond " + lastOffset);
            }
        }
    }

    private static List<Long> listRequestLastOffsets(CommitMetadata metadata) {
        return Arrays.stream(Objects.requireNonNullElse(metadata.findValue("requests"), "")
                        .split(",", -1))
                .filter(offset -> !offset.isEmpty())
                .map(Long::valueOf)
                .toList();
    }

    private static long readNumber(CommitMetadata metadata, String key) {
        return Long.parseLong(Objects.requireNonNullElse(metadata.findValue(key), "0"));
    }

    private KafkaException createError(TopicPartition partition, String cause) {
        return new KafkaException("group " + group.groupId + " of an earlier release cannot continue in " + partition
                + ", because " + cause + "; to choose another position, use " + group.formatSeekCommand(partition));
    }
}
