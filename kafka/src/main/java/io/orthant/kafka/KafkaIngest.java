package io.orthant.kafka;

import io.orthant.client.OrthantClient;
import io.orthant.client.api.Identity;
import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.batch.IdScheme;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Consumes topics into a cluster. One thread polls Kafka, and moves each assigned partition from the {@link StreamLoader} to its {@link PartitionWriter}. */
public final class KafkaIngest {
    private static final Logger LOGGER = LoggerFactory.getLogger(KafkaIngest.class);

    /** Acknowledgements are noticed between polls, so this bounds the gap between two requests of a partition. */
    private static final Duration BUSY_POLL_TIMEOUT = Duration.ofMillis(2);

    private static final Duration IDLE_POLL_TIMEOUT = Duration.ofMillis(100);

    /** The pairs that wait in all partitions together, at about 150 bytes each; more lengthens collections. */
    private static final int MAX_BACKLOG_PAIRS = 160_000;

    /**
     * A poll can exceed {@link #MAX_BACKLOG_PAIRS}. Beyond this many pairs, an eighth of the heap, its remaining records are fetched
     * again later instead of being decoded.
     */
    private static final long MAX_DECODED_PAIRS = Runtime.getRuntime().maxMemory() / 8 / 150;

    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);

    /**
     * @param deadLetterFile null stops at the first invalid record
     * @param ignoredFields fields of a record that never make it invalid
     * @param columns if they name tags, each record is a row of a profile table or an event
     * @param allowsExpiredStart whether a new group may start after offset 0, or at an old record
     * @param allowsCompaction whether topics may be compacted
     * @param allowsAddedPartitions whether to continue if a topic has grown and a partition has lag
     */
    public record Settings(
            GroupSettings group,
            @Nullable Path deadLetterFile,
            Set<String> ignoredFields,
            TableColumns columns,
            boolean stopsAtEnd,
            boolean allowsExpiredStart,
            boolean allowsCompaction,
            boolean allowsAddedPartitions) {}

    /** Fetched records that wait for the comparison of the log before them. */
    private record UnverifiedBatch(
            List<ConsumerRecord<byte[], byte[]>> records,
            @Nullable OffsetAndMetadata nextPosition,
            BackgroundCall<Boolean> verification) {}

    private final Settings settings;
    private final KafkaGroup group;
    private final TopicBinding topics;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final PollLimit pollLimit = new PollLimit();
    private final @Nullable DeadLetterFile deadLetters;
    private final RecordValidator validator;
    private final PartitionWriter.Services writerServices;
    private final StartResolver resolver;
    private final StreamLoader loader;
    private final String mappingHash;
    private final OffsetPublisher publisher;
    private final GrowthBarriers barriers;
    private final Metric closedConnectionCount;
    private final Map<TopicPartition, PartitionWriter> writers = new HashMap<>();
    private final Map<TopicPartition, UnverifiedBatch> unverifiedBatches = new HashMap<>();

    /** Each checks a partition for lag at a growth, and returns the partition count that it has covered. */
    private final Map<TopicPartition, BackgroundCall<Integer>> growthChecks = new HashMap<>();

    /** The value of {@link #closedConnectionCount} before each partition's log was last compared. */
    private final Map<TopicPartition, Object> verifiedConnectionCounts = new HashMap<>();

    /** With open transactions, the end of each log when the consumer first had no lag. */
    private final Map<TopicPartition, Long> stopOffsets = new HashMap<>();

    private final CountDownLatch finished = new CountDownLatch(1);
    private volatile boolean isStopRequested;
    private boolean hasAssignment;
    private @Nullable RuntimeException recordError;

    /** @param sender writes to the cluster of {@code client} */
    public KafkaIngest(Settings settings, OrthantClient client, StreamSender sender) throws IOException {
        this.settings = settings;
        IdScheme idScheme =
                IdScheme.of(RetriedCall.awaitQuery("Reading the cluster's ID type again", client::getIdType));
        Identity identity = RetriedCall.awaitQuery("Reading the token's rights again", client::getIdentity);
        RowRules rules = settings.columns().rules();
        TableColumns columns = settings.columns()
                .withRules(
                        rules.needsTimeZone()
                                ? rules.withTimeZone(
                                        RetriedCall.awaitQuery("Reading the time zone again", client::getTimeZone)
                                                .timeZone())
                                : rules);
        deadLetters = settings.deadLetterFile() == null ? null : new DeadLetterFile(settings.deadLetterFile());
        try {
            group = new KafkaGroup(settings.group(), settings.allowsCompaction());
            consumer = createConsumer(group, settings.group().topics(), pollLimit);
        } catch (KafkaException e) {
            throw handleFailure(e, settings.group().groupId(), sender);
        }
        topics = group.topics;
        closedConnectionCount = consumer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("connection-close-total"))
                .findAny()
                .orElseThrow();
        UpdateRecords decoder = new UpdateRecords(idScheme, settings.ignoredFields(), columns);
        validator = new RecordValidator(decoder, deadLetters);
        writerServices = new PartitionWriter.Services(
                sender, topics, validator, idScheme, new UnknownUsers(client, identity.allowNewUsers()));
        resolver = new StartResolver(
                settings,
                group,
                new GroupMigration(
                        settings, group, client, validator, Objects.requireNonNullElse(identity.tagPrefix(), "")),
                identity.namespace());
        loader = new StreamLoader(group, sender, resolver);
        mappingHash = MappingCheck.computeHash(columns);
        publisher = new OffsetPublisher(consumer, topics, sender, identity.namespace(), mappingHash, writers);
        barriers = new GrowthBarriers(new BarrierPlanner(group, decoder), group, sender, writers);
    }

    private static KafkaConsumer<byte[], byte[]> createConsumer(
            KafkaGroup group, List<String> topicNames, PollLimit pollLimit) {
        int partitionCount =
                topicNames.stream().mapToInt(group.topics::getPartitionCount).sum();
        group.properties.putIfAbsent(
                ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG,
                String.valueOf(computePartitionFetchBytes(Runtime.getRuntime().maxMemory(), partitionCount)));
        try {
            return new KafkaConsumer<>(group.properties, new ByteArrayDeserializer(), pollLimit);
        } catch (KafkaException e) {
            group.close();
            throw e;
        }
    }

    /**
     * Kafka's client keeps one fetch for each paused partition, so all partitions share an eighth of {@code heapBytes}. A broker
     * still returns a larger batch, but only one per response.
     */
    static int computePartitionFetchBytes(long heapBytes, int partitionCount) {
        return Math.clamp(
                heapBytes / 8 / Math.max(1, partitionCount),
                64 << 10,
                ConsumerConfig.DEFAULT_MAX_PARTITION_FETCH_BYTES);
    }

    /**
     * Runs until it is stopped, and returns the number of acknowledged pairs. Call it once.
     *
     * @throws IllegalArgumentException at an invalid record, after all records before it are applied
     */
    public long ingestRecords() throws IOException {
        try (deadLetters;
                group;
                consumer) {
            MappingCheck.requireSameMapping(group, settings.group().topics(), mappingHash);
            consumer.subscribe(settings.group().topics(), new RebalanceListener());
            long pairCount = runLoop();
            publisher.commitSync();
            if (!isStopRequested) {
                topics.checkTopics();
            }
            if (recordError != null) {
                throw recordError;
            }
            return pairCount;
        } catch (KafkaException e) {
            throw handleFailure(e, group.groupId, writerServices.sender());
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } finally {
            finished.countDown();
        }
    }

    private static IOException handleFailure(KafkaException failure, String groupId, StreamSender sender) {
        // Kafka's client wraps the exceptions of the rebalance listener.
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof CompactionException compaction) {
                compaction.recordTopics(groupId, sender);
            }
        }
        return KafkaGroup.translateFailure(failure);
    }

    /** Lets {@link #ingestRecords} apply and commit what it has read, and waits a while for that. Any thread may call it. */
    public void stopAndAwait() {
        isStopRequested = true;
        try {
            finished.await(SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private long runLoop() throws IOException {
        long pairCount = 0;
        boolean isIdle = true;
        while (true) {
            boolean isDraining = isStopRequested || recordError != null;
            if (isIdle
                    && (isDraining || (settings.stopsAtEnd() && hasReachedEnd()))
                    && (publisher.storePositions() || isDraining)) {
                return pairCount;
            }
            // Paused partitions deliver nothing, while polling keeps this consumer in its group during an outage.
            long backlogLimit = isDraining ? 0 : getPartitionBacklogLimit();
            writers.forEach((partition, writer) -> {
                if (writer.getBacklogWeight() >= backlogLimit
                        || barriers.isBlocked(partition)
                        || unverifiedBatches.containsKey(partition)
                        || hasUncheckedGrowth(partition, writer)) {
                    consumer.pause(List.of(partition));
                } else {
                    consumer.resume(List.of(partition));
                }
            });
            ConsumerRecords<byte[], byte[]> records = pollRecords(isIdle ? IDLE_POLL_TIMEOUT : BUSY_POLL_TIMEOUT);
            if (!isDraining) {
                addRecords(records);
            }
            loader.pollStarts().forEach(this::createWriter);
            group.fingerprints.closeIdleConsumers();
            topics.pollChecks();
            writers.forEach(this::checkGrowth);
            barriers.releaseReachedBarriers();
            isIdle = isDraining || !isQuerying();
            for (PartitionWriter writer : writers.values()) {
                pairCount += writer.sendRecords();
                isIdle &= writer.isIdle();
                recordError = recordError == null ? writer.getRefusal() : recordError;
            }
            publisher.publishOffsets();
            if (!isDraining && writers.values().stream().anyMatch(PartitionWriter::isStale)) {
                if (writers.values().stream().anyMatch(PartitionWriter::hasRolledBack)) {
                    LOGGER.warn(
                            "A range has returned to earlier offsets of group {}, so its records are replayed",
                            group.groupId);
                }
                // The range lacks records of the other partitions too, and the barriers between them hold again.
                barriers.resetBarriers();
                startLoading(consumer.assignment());
            }
        }
    }

    private long getPartitionBacklogLimit() {
        return Math.max(1, MAX_BACKLOG_PAIRS / Math.max(1, writers.size()));
    }

    /** Returns whether a result is due soon that lets a partition continue. */
    private boolean isQuerying() {
        return loader.isBusy() || unverifiedBatches.keySet().stream().anyMatch(topics::hasLeader);
    }

    private ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout) throws IOException {
        try {
            return pollLimit.pollRecords(
                    consumer, timeout, unverifiedBatches.values().stream().flatMap(batch -> batch.records().stream()));
        } catch (OffsetOutOfRangeException e) {
            throw createMissingRecordsError(e);
        }
    }

    private IOException createMissingRecordsError(OffsetOutOfRangeException cause) {
        topics.checkTopics();
        // Kafka reports no divergent offset for a leader epoch that it does not know, as after a restore.
        String remedy = cause instanceof LogTruncationException truncation
                ? "its log was truncated or restored, so with orthant ingest seek --partition, move each to "
                        + (truncation.divergentOffsets().keySet().containsAll(truncation.partitions())
                                ? truncation.divergentOffsets()
                                : "no later than the first record that was written after that")
                : "to continue without records that it has deleted, run orthant ingest seek --skip-deleted";
        return new IOException(
                "Kafka no longer has the records at " + cause.offsetOutOfRangePartitions()
                        + ", so updates may be missing; " + remedy,
                cause);
    }

    private void addRecords(ConsumerRecords<byte[], byte[]> records) {
        for (TopicPartition partition : List.copyOf(unverifiedBatches.keySet())) {
            UnverifiedBatch batch = Objects.requireNonNull(unverifiedBatches.get(partition));
            if (batch.verification().pollResult() != null) {
                unverifiedBatches.remove(partition);
                addBatch(partition, batch.records(), batch.nextPosition());
            }
        }
        Set<TopicPartition> partitions = new HashSet<>(records.partitions());
        records.nextOffsets().keySet().stream().filter(writers::containsKey).forEach(partitions::add);
        for (TopicPartition partition : partitions) {
            List<ConsumerRecord<byte[], byte[]>> batch = records.records(partition);
            OffsetAndMetadata nextPosition = records.nextOffsets().get(partition);
            // A broker can return from a restore with the same leader epoch and group members, so only the disconnect
            // shows it.
            Object count = closedConnectionCount.metricValue();
            if (!batch.isEmpty() && !count.equals(verifiedConnectionCounts.put(partition, count))) {
                PartitionPosition position =
                        Objects.requireNonNull(writers.get(partition)).getHighestReadPosition();
                BackgroundCall<Boolean> verification = new BackgroundCall<>(
                        partition + ": comparing the log with the records that were read",
                        () -> topics.hasLeader(partition),
                        () -> {
                            group.verifier.requireSameLog(partition, position);
                            return true;
                        });
                unverifiedBatches.put(partition, new UnverifiedBatch(batch, nextPosition, verification));
            } else if (!unverifiedBatches.containsKey(partition)) {
                addBatch(partition, batch, nextPosition);
            }
        }
    }

    private void addBatch(
            TopicPartition partition,
            List<ConsumerRecord<byte[], byte[]>> records,
            @Nullable OffsetAndMetadata nextPosition) {
        PartitionWriter writer = Objects.requireNonNull(writers.get(partition));
        long otherBacklogWeight = writers.values().stream()
                        .mapToLong(PartitionWriter::getBacklogWeight)
                        .sum()
                - writer.getBacklogWeight();
        // A partition that is not paused must accept a record, even if blocked partitions hold the other pairs.
        long maxBacklogWeight = Math.max(getPartitionBacklogLimit(), MAX_DECODED_PAIRS - otherBacklogWeight);
        for (ConsumerRecord<byte[], byte[]> record : records) {
            if (writer.getBacklogWeight() >= maxBacklogWeight || !barriers.admitRecord(partition, record.timestamp())) {
                OffsetAndMetadata position = new OffsetAndMetadata(record.offset(), record.leaderEpoch(), "");
                writer.skipTo(position);
                consumer.seek(partition, position);
                return;
            }
            try {
                writer.addRecord(record);
            } catch (IllegalArgumentException e) {
                recordError = e;
                return;
            }
        }
        if (nextPosition != null && recordError == null) {
            writer.skipTo(nextPosition);
        }
    }

    private boolean hasReachedEnd() throws IOException {
        return hasAssignment
                && loader.isEmpty()
                && unverifiedBatches.isEmpty()
                && growthChecks.isEmpty()
                && !barriers.hasPendingQuery()
                && writers.keySet().stream().allMatch(this::isAtLogEnd)
                && writers.keySet().stream()
                                .filter(partition -> !hasPassedOpenTransactions(partition))
                                .count()
                        == 0
                && isAssignmentFinal();
    }

    /** The lag ends at the first open transaction, which also withholds the later records of other producers. */
    private boolean hasPassedOpenTransactions(TopicPartition partition) {
        long offset = Objects.requireNonNull(writers.get(partition)).getAcknowledgedOffset();
        return offset
                >= stopOffsets.computeIfAbsent(partition, _ -> {
                    long endOffset = group.verifier.fetchEndOffset(partition);
                    if (endOffset > offset) {
                        LOGGER.info(
                                "{}: continuing from offset {} to {}, which waits for any open transaction",
                                partition,
                                offset,
                                endOffset);
                    }
                    return endOffset;
                });
    }

    /** A position beyond the end is no end: the log was truncated, which the next fetch reports. */
    private boolean isAtLogEnd(TopicPartition partition) {
        return consumer.currentLag(partition).orElse(1) == 0;
    }

    /** Between the rounds of an incremental rebalance, a partition has no owner, and all members could exit without reading it. */
    private boolean isAssignmentFinal() throws IOException {
        try {
            // This waits for the validation of each position's leader epoch.
            writers.keySet().forEach(consumer::position);
        } catch (OffsetOutOfRangeException e) {
            throw createMissingRecordsError(e);
        }
        topics.checkTopics();
        ConsumerGroupDescription description = group.describeGroup();
        Map<TopicPartition, String> ownerIds = new HashMap<>();
        for (MemberDescription member : description.members()) {
            member.assignment().topicPartitions().forEach(partition -> ownerIds.put(partition, member.consumerId()));
        }
        String memberId = consumer.groupMetadata().memberId();
        boolean isFinal = description.groupState() == GroupState.STABLE
                && settings.group().topics().stream()
                        .flatMap(topic -> TopicBinding.listPartitions(topic, topics.getPartitionCount(topic)).stream())
                        .allMatch(partition -> ownerIds.containsKey(partition)
                                && memberId.equals(ownerIds.get(partition)) == writers.containsKey(partition));
        if (isFinal && writers.isEmpty()) {
            LOGGER.warn(
                    "Other members of group {} own all partitions, and may not have reached their end", group.groupId);
        }
        return isFinal;
    }

    /** Pauses the partitions, and starts to read their offsets from the ranges. */
    private void startLoading(Collection<TopicPartition> partitions) {
        consumer.pause(partitions);
        for (TopicPartition partition : partitions) {
            forgetPartition(partition);
            // A poll fails for a partition without a position, even if it is paused.
            consumer.seek(partition, 0);
            verifiedConnectionCounts.put(partition, closedConnectionCount.metricValue());
        }
        loader.startLoading(partitions);
    }

    private void forgetPartition(TopicPartition partition) {
        writers.remove(partition);
        loader.forgetPartition(partition);
        unverifiedBatches.remove(partition);
        growthChecks.remove(partition);
        barriers.unblockPartition(partition);
    }

    private void createWriter(TopicPartition partition, StartResolver.Start start) {
        consumer.seek(partition, start.lowest().toKafkaOffset(""));
        writers.put(partition, new PartitionWriter(partition, group.getStream(partition), start, writerServices));
    }

    private void checkGrowth(TopicPartition partition, PartitionWriter writer) {
        if (hasUncheckedGrowth(partition, writer)) {
            Integer partitionCount = growthChecks
                    .computeIfAbsent(partition, _ -> createGrowthCheck(partition, writer))
                    .pollResult();
            if (partitionCount != null) {
                growthChecks.remove(partition);
                writer.setPartitionCount(partitionCount);
            }
        }
    }

    private BackgroundCall<Integer> createGrowthCheck(TopicPartition partition, PartitionWriter writer) {
        long offset = writer.getFirstUnappliedOffset();
        int formerPartitionCount = writer.getPartitionCount();
        int partitionCount = topics.getPartitionCount(partition.topic());
        return new BackgroundCall<>(
                partition + ": checking for lag after partitions were added, while the topic's other partitions wait",
                () -> topics.hasLeader(partition),
                () -> {
                    resolver.requireNoLagAtGrowth(partition, offset, formerPartitionCount);
                    return partitionCount;
                });
    }

    private boolean hasUncheckedGrowth(TopicPartition partition, PartitionWriter writer) {
        return topics.getPartitionCount(partition.topic()) > writer.getPartitionCount();
    }

    /** Does not wait for a request in flight: whenever it arrives, it either conflicts or holds exactly the records that are due. */
    private final class RebalanceListener implements ConsumerRebalanceListener {
        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            hasAssignment = true;
            if (!partitions.isEmpty()) {
                startLoading(partitions);
            }
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            partitions.forEach(KafkaIngest.this::forgetPartition);
            hasAssignment = !writers.isEmpty() || !loader.isEmpty();
        }
    }
}
