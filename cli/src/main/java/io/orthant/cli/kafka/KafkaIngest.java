package io.orthant.cli.kafka;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.CursorResponse;
import io.orthant.client.api.IdType;
import io.orthant.client.api.Update;
import io.orthant.server.ingest.IdScheme;
import io.orthant.server.replica.Write;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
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

/** Consumes topics into a cluster, and commits an offset only when every record before it is acknowledged. */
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

    /** How long loaded partitions wait for one whose leader does not answer. */
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(10);

    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FINAL_COMMIT_TIMEOUT = Duration.ofSeconds(60);

    /**
     * @param clientProperties further settings of the Kafka clients
     * @param deadLetterFile null stops at the first invalid record
     * @param allowsExpiredStart whether a partition without a committed offset may start after offset 0
     * @param allowsCompaction whether topics may be compacted
     * @param allowsAddedPartitions whether to continue if a topic has grown and a partition has lag
     */
    public record Settings(
            String bootstrapServers,
            List<String> topics,
            String groupId,
            Properties clientProperties,
            @Nullable Path deadLetterFile,
            boolean stopsAtEnd,
            boolean allowsExpiredStart,
            boolean allowsCompaction,
            boolean allowsAddedPartitions) {}

    /** Sends one update request, and completes with its pair count. */
    public interface UpdateSender {
        CompletableFuture<Long> sendUpdates(List<Update> updates, String producerId, long sequence);
    }

    /** Stores {@code value} if {@code sequence} follows that of the producer's cursor, and completes with the stored cursor. */
    public interface CursorStore {
        CompletableFuture<CursorResponse> proposeCursor(String producerId, long sequence, String value);
    }

    /** An assigned partition that waits for its cursor. */
    private record Load(@Nullable OffsetAndMetadata commit, CursorHandle handle) {}

    /** An assigned partition that has its cursor, and waits for the comparison with Kafka's log. */
    private record PendingStart(CursorHandle handle, BackgroundCall<StartResolver.Start> call, long deadlineNanos) {}

    /** Fetched records that wait for the comparison of the log before them. */
    private record UnverifiedBatch(
            List<ConsumerRecord<byte[], byte[]>> records,
            @Nullable OffsetAndMetadata nextPosition,
            BackgroundCall<Boolean> verification) {}

    private final Settings settings;
    private final IdScheme idScheme;
    private final UpdateSender sender;
    private final CursorStore cursors;
    private final StartResolver resolver;
    private final Map<TopicPartition, Load> loads = new HashMap<>();
    private final Map<TopicPartition, PendingStart> pendingStarts = new HashMap<>();
    private final Map<TopicPartition, UnverifiedBatch> unverifiedBatches = new HashMap<>();

    /** Each checks a partition for lag at a growth, and returns the partition count that it has covered. */
    private final Map<TopicPartition, BackgroundCall<Integer>> growthChecks = new HashMap<>();

    private final ClusterBinding binding;
    private final Map<TopicPartition, PartitionWriter> writers = new HashMap<>();
    private final CountDownLatch finished = new CountDownLatch(1);
    private final Properties properties = new Properties();
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Admin admin;
    private final TopicBinding topics;
    private final OffsetCommitter committer;
    private final CommitReader commitReader;
    private final GrowthBarriers barriers;
    private final FingerprintReader fingerprints;
    private final LogVerifier verifier;
    private final MergingReader mergingReader;
    private final Metric closedConnectionCount;

    /** The value of {@link #closedConnectionCount} before each partition's log was last compared. */
    private final Map<TopicPartition, Object> verifiedConnectionCounts = new HashMap<>();

    private final @Nullable DeadLetterFile deadLetters;
    private volatile boolean isStopRequested;
    private boolean hasAssignment;
    private @Nullable RuntimeException recordError;

    /** @param clusterIdFetcher asks the cluster that {@code sender} writes to for its ID */
    public KafkaIngest(
            Settings settings,
            IdType idType,
            UpdateSender sender,
            CursorStore cursors,
            Supplier<CompletableFuture<String>> clusterIdFetcher)
            throws IOException {
        binding = new ClusterBinding(clusterIdFetcher);
        this.settings = settings;
        this.sender = sender;
        this.cursors = cursors;
        idScheme = IdScheme.of(idType);
        properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
        properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false");
        properties.putAll(settings.clientProperties());
        // Automatic commits would precede acknowledgements, and an automatic reset would skip lost records silently.
        Map.of(
                        ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG,
                        settings.bootstrapServers(),
                        ConsumerConfig.GROUP_ID_CONFIG,
                        settings.groupId(),
                        ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG,
                        "false",
                        ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
                        "none")
                .forEach((key, value) -> {
                    Object configured = properties.put(key, value);
                    if (configured != null && !configured.equals(value)) {
                        throw new IllegalArgumentException(
                                "the consumer configuration sets " + key + "=" + configured + "; it must be " + value);
                    }
                });
        try {
            admin = Admin.create(properties);
        } catch (KafkaException e) {
            throw translateFailure(e);
        }
        try {
            topics = new TopicBinding(admin, settings.topics(), settings.allowsCompaction());
            int partitionCount = settings.topics().stream()
                    .mapToInt(topics::getPartitionCount)
                    .sum();
            properties.putIfAbsent(
                    ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG,
                    String.valueOf(
                            computePartitionFetchBytes(Runtime.getRuntime().maxMemory(), partitionCount)));
            consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        } catch (KafkaException e) {
            admin.close();
            throw translateFailure(e);
        }
        fingerprints = new FingerprintReader(properties, topics);
        closedConnectionCount = consumer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("connection-close-total"))
                .findAny()
                .orElseThrow();
        mergingReader = new MergingReader(properties);
        TimestampSearch search = new TimestampSearch(admin, mergingReader);
        verifier = new LogVerifier(settings, admin, fingerprints, search);
        resolver = new StartResolver(settings, admin, binding, topics, fingerprints, verifier, search);
        commitReader = new CommitReader(admin, settings.groupId());
        barriers = new GrowthBarriers(
                new BarrierPlanner(admin, mergingReader, search, idScheme), commitReader, topics, writers);
        committer = new OffsetCommitter(consumer, settings.groupId(), binding, topics, writers);
        deadLetters = settings.deadLetterFile() == null ? null : new DeadLetterFile(settings.deadLetterFile());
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
                mergingReader;
                fingerprints;
                consumer) {
            consumer.subscribe(settings.topics(), new RebalanceListener());
            long pairCount = runLoop();
            committer.commitSync(writers.keySet(), FINAL_COMMIT_TIMEOUT);
            if (!isStopRequested) {
                topics.checkTopics();
                binding.confirmCluster();
            }
            if (recordError != null) {
                throw recordError;
            }
            return pairCount;
        } catch (KafkaException e) {
            throw translateFailure(e);
        } catch (OrthantException e) {
            if (e.getCode() == ErrorCode.WRONG_CLUSTER) {
                throw translateFailure(ClusterBinding.createMismatchError());
            }
            throw e;
        } catch (UncheckedIOException e) {
            throw e.getCause();
        } finally {
            // Queries of an unavailable partition may still be pending.
            admin.close(Duration.ZERO);
            finished.countDown();
        }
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
            if (isIdle && (isDraining || (settings.stopsAtEnd() && hasReachedEnd()))) {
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
                syncDeadLetters();
            }
            finishLoading();
            fingerprints.closeIdleConsumers();
            writers.forEach(this::checkPartition);
            barriers.releaseReachedBarriers();
            isIdle = isDraining || !isQuerying();
            List<TopicPartition> supersededPartitions = new ArrayList<>();
            for (Map.Entry<TopicPartition, PartitionWriter> entry : writers.entrySet()) {
                PartitionWriter writer = entry.getValue();
                pairCount += writer.advance();
                isIdle &= writer.isIdle();
                recordError = recordError == null ? writer.getRefusal() : recordError;
                if (writer.isSuperseded()) {
                    supersededPartitions.add(entry.getKey());
                }
            }
            if (!supersededPartitions.isEmpty()) {
                startLoading(supersededPartitions);
            }
            binding.checkCluster();
            topics.checkCleanupPolicies();
            committer.advanceCommits();
        }
    }

    private long getPartitionBacklogLimit() {
        return Math.max(1, MAX_BACKLOG_PAIRS / Math.max(1, writers.size()));
    }

    /** Returns whether a result is due soon that lets a partition continue. */
    private boolean isQuerying() {
        return !loads.isEmpty()
                || pendingStarts.keySet().stream().anyMatch(topics::hasLeader)
                || unverifiedBatches.keySet().stream().anyMatch(topics::hasLeader);
    }

    private ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout) throws IOException {
        try {
            return consumer.poll(timeout);
        } catch (OffsetOutOfRangeException e) {
            throw createMissingRecordsError(e);
        }
    }

    private IOException createMissingRecordsError(OffsetOutOfRangeException cause) {
        topics.checkTopics();
        String remedy = cause instanceof LogTruncationException truncation
                ? describeTruncationRemedy(truncation)
                : "to continue anyway, use a new --group that has the offsets of this one, except for the first records"
                        + " that are not applied in those partitions";
        return new IOException(
                "Kafka no longer has the records at " + cause.offsetOutOfRangePartitions()
                        + ", so updates may be missing; " + remedy,
                cause);
    }

    /** Kafka reports no divergent offset for a leader epoch that it does not know, as after a restore. */
    private static String describeTruncationRemedy(LogTruncationException truncation) {
        return truncation.divergentOffsets().keySet().containsAll(truncation.partitions())
                ? "its log was truncated, so use a new --group that has the offsets of this one, except for "
                        + truncation.divergentOffsets()
                : "it was restored or its log was truncated, so use a new --group that starts, in each partition, no"
                        + " later than the first record that was written after that";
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
                PartitionCursor readCursor =
                        Objects.requireNonNull(writers.get(partition)).createReadCursor();
                unverifiedBatches.put(
                        partition, new UnverifiedBatch(batch, nextPosition, createLogQuery(partition, () -> {
                            verifier.requireSameLog(partition, readCursor);
                            return true;
                        })));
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
            if (!writer.isInherited(record.offset())
                    && (writer.getBacklogWeight() >= maxBacklogWeight
                            || !barriers.admitRecord(partition, record.timestamp()))) {
                OffsetAndMetadata position = new OffsetAndMetadata(record.offset(), record.leaderEpoch(), "");
                writer.skipTo(position);
                consumer.seek(partition, position);
                return;
            }
            Update update = null;
            try {
                update = UpdateRecords.decodeUpdate(record.value(), idScheme);
            } catch (IllegalArgumentException e) {
                try {
                    setRecordAside(record, String.valueOf(e.getMessage()));
                } catch (IllegalArgumentException unhandled) {
                    recordError = unhandled;
                    return;
                }
            }
            writer.addRecord(record, update);
        }
        if (nextPosition != null && recordError == null) {
            writer.skipTo(nextPosition);
        }
    }

    private <T> BackgroundCall<T> createLogQuery(TopicPartition partition, Supplier<T> query) {
        return new BackgroundCall<>(
                partition + ": comparing the log with the cursor", () -> topics.hasLeader(partition), query);
    }

    /** @throws IllegalArgumentException if there is no dead-letter file */
    private void setRecordAside(ConsumerRecord<byte[], byte[]> record, String cause) {
        String error = "invalid record in topic " + record.topic() + ", partition " + record.partition()
                + ", at offset " + record.offset() + ": " + cause;
        if (deadLetters == null) {
            throw new IllegalArgumentException(error + "; to set such records aside, use --dead-letter-file");
        }
        try {
            deadLetters.appendRecord(record, cause);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        LOGGER.warn("{}", error);
    }

    /** A cursor or a commit may pass an appended record only after this. */
    private void syncDeadLetters() throws IOException {
        if (deadLetters != null) {
            deadLetters.syncEntries();
        }
    }

    private boolean hasReachedEnd() throws IOException {
        return hasAssignment
                && loads.isEmpty()
                && pendingStarts.isEmpty()
                && unverifiedBatches.isEmpty()
                && growthChecks.isEmpty()
                && !barriers.hasPendingQuery()
                && writers.entrySet().stream()
                        .allMatch(entry -> !entry.getValue().isAwaitingReplay() && isAtLogEnd(entry.getKey()))
                && isAssignmentFinal();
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
        ConsumerGroupDescription group = TopicBinding.awaitResult(
                () -> Objects.requireNonNull(admin.describeConsumerGroups(List.of(settings.groupId()))
                        .describedGroups()
                        .get(settings.groupId())),
                "cannot describe group " + settings.groupId());
        Map<TopicPartition, String> ownerIds = new HashMap<>();
        for (MemberDescription member : group.members()) {
            member.assignment().topicPartitions().forEach(partition -> ownerIds.put(partition, member.consumerId()));
        }
        String memberId = consumer.groupMetadata().memberId();
        boolean isFinal = group.groupState() == GroupState.STABLE
                && settings.topics().stream()
                        .flatMap(topic -> TopicBinding.listPartitions(topic, topics.getPartitionCount(topic)).stream())
                        .allMatch(partition -> ownerIds.containsKey(partition)
                                && memberId.equals(ownerIds.get(partition)) == writers.containsKey(partition));
        if (isFinal && writers.isEmpty()) {
            LOGGER.warn(
                    "Other members of group {} own all partitions, and may not have reached their end",
                    settings.groupId());
        }
        return isFinal;
    }

    /** Pauses the partitions, and starts to read their cursors. */
    private void startLoading(Collection<TopicPartition> partitions) {
        Map<TopicPartition, OffsetAndMetadata> commits = commitReader.fetchCommits(Set.copyOf(partitions));
        topics.checkTopics();
        consumer.pause(partitions);
        for (TopicPartition partition : partitions) {
            forgetPartition(partition);
            // A poll fails for a partition without a position, even if it is paused.
            consumer.seek(partition, 0);
            String producerId = "kafka/" + settings.groupId() + "/" + topics.getTopicId(partition.topic()) + "/"
                    + partition.partition() + Write.LONG_LIVED_PRODUCER_SUFFIX;
            loads.put(
                    partition,
                    new Load(commits.get(partition), new CursorHandle(partition.toString(), producerId, cursors)));
        }
    }

    private void forgetPartition(TopicPartition partition) {
        writers.remove(partition);
        loads.remove(partition);
        pendingStarts.remove(partition);
        unverifiedBatches.remove(partition);
        growthChecks.remove(partition);
        barriers.unblockPartition(partition);
    }

    /**
     * Creates the writers of the available partitions together, so that a partition that must stop the process does so before
     * another sends a record.
     */
    private void finishLoading() {
        if (loads.values().stream().filter(load -> !load.handle().pollCurrent()).count() > 0) {
            return;
        }
        loads.forEach((partition, load) -> {
            resolver.checkCommit(partition, load.commit(), load.handle());
            String tagPrefix = load.handle().getTagPrefix();
            verifiedConnectionCounts.put(partition, closedConnectionCount.metricValue());
            PartitionCursor cursor = load.handle().getCursor();
            boolean hasRecovered = cursor != null && load.handle().hasRecoveredSince(cursor.recovery());
            pendingStarts.put(
                    partition,
                    new PendingStart(
                            load.handle(),
                            createLogQuery(
                                    partition,
                                    () -> resolver.resolveStart(
                                            partition, load.commit(), cursor, tagPrefix, hasRecovered)),
                            System.nanoTime() + LOAD_TIMEOUT.toNanos()));
        });
        loads.clear();
        Map<TopicPartition, StartResolver.Start> starts = new HashMap<>();
        boolean isComplete = true;
        for (Map.Entry<TopicPartition, PendingStart> entry : pendingStarts.entrySet()) {
            StartResolver.Start start = entry.getValue().call().pollResult();
            if (start != null) {
                starts.put(entry.getKey(), start);
            } else if (topics.hasLeader(entry.getKey())
                    && System.nanoTime() - entry.getValue().deadlineNanos() < 0) {
                isComplete = false;
            }
        }
        if (isComplete) {
            starts.forEach(this::createWriter);
        }
    }

    private void createWriter(TopicPartition partition, StartResolver.Start start) {
        CursorHandle handle =
                Objects.requireNonNull(pendingStarts.remove(partition)).handle();
        consumer.seek(partition, start.cursor().toPosition());
        writers.put(
                partition,
                new PartitionWriter(
                        partition.toString(), settings, sender, handle, start, this::setRecordAsideDurably));
    }

    private void setRecordAsideDurably(ConsumerRecord<byte[], byte[]> record, String cause) {
        setRecordAside(record, cause);
        try {
            syncDeadLetters();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void checkPartition(TopicPartition partition, PartitionWriter writer) {
        if (hasUncheckedGrowth(partition, writer)) {
            Integer partitionCount = growthChecks
                    .computeIfAbsent(partition, _ -> createGrowthCheck(partition, writer))
                    .pollResult();
            if (partitionCount != null) {
                growthChecks.remove(partition);
                writer.setPartitionCount(partitionCount);
            }
        }
        writer.checkLogEnd(writer.isAwaitingReplay() && isAtLogEnd(partition));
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

    private static IOException translateFailure(KafkaException failure) {
        Throwable cause = failure.getCause();
        return new IOException(
                "Kafka: " + failure.getMessage() + (cause == null ? "" : ": " + cause.getMessage()), failure);
    }

    /** Does not wait for a request in flight: the next owner sends the same one, so it is harmless whenever it arrives. */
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
            try {
                committer.commitSync(partitions, SHUTDOWN_TIMEOUT);
            } catch (KafkaException e) {
                OffsetCommitter.logFailure(e);
            }
            onPartitionsLost(partitions);
        }

        @Override
        public void onPartitionsLost(Collection<TopicPartition> partitions) {
            partitions.forEach(KafkaIngest.this::forgetPartition);
            hasAssignment = !writers.isEmpty() || !loads.isEmpty() || !pendingStarts.isEmpty();
        }
    }
}
