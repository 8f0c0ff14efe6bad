package io.orthant.cli.kafka;

import io.orthant.client.api.IdType;
import io.orthant.client.api.Update;
import io.orthant.server.ingest.IdScheme;
import io.orthant.server.replica.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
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
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.MemberDescription;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.KafkaException;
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

    /** Kafka keeps offsets for 7 days by default, and ranges ignore a replay for longer, so a younger record cannot apply twice. */
    private static final Duration MAX_FIRST_RECORD_AGE = Duration.ofDays(1);

    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration FINAL_COMMIT_TIMEOUT = Duration.ofSeconds(60);

    /**
     * @param clientProperties further settings of the Kafka clients
     * @param deadLetterFile null stops at the first invalid record
     * @param allowsExpiredStart whether a partition without a committed offset may start after offset 0
     * @param allowsCompaction whether topics may be compacted
     */
    public record Settings(
            String bootstrapServers,
            List<String> topics,
            String groupId,
            Properties clientProperties,
            @Nullable Path deadLetterFile,
            boolean stopsAtEnd,
            boolean allowsExpiredStart,
            boolean allowsCompaction) {}

    /** Sends one update request, and completes with its pair count. */
    public interface UpdateSender {
        CompletableFuture<Long> sendUpdates(List<Update> updates, String producerId, long sequence);
    }

    private final Settings settings;
    private final IdScheme idScheme;
    private final UpdateSender sender;
    private final ClusterBinding binding;
    private final Map<TopicPartition, PartitionWriter> writers = new HashMap<>();
    private final CountDownLatch finished = new CountDownLatch(1);
    private final Properties properties = new Properties();
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Admin admin;
    private final TopicBinding topics;
    private final OffsetCommitter committer;
    private final @Nullable DeadLetterFile deadLetters;
    private volatile boolean isStopRequested;
    private boolean hasAssignment;
    private @Nullable String invalidRecordError;

    /** @param clusterIdFetcher asks the cluster that {@code sender} writes to for its ID */
    public KafkaIngest(
            Settings settings, IdType idType, UpdateSender sender, Supplier<CompletableFuture<String>> clusterIdFetcher)
            throws IOException {
        binding = new ClusterBinding(clusterIdFetcher);
        this.settings = settings;
        this.sender = sender;
        idScheme = IdScheme.of(idType);
        properties.put(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "5000");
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
            consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        } catch (KafkaException e) {
            admin.close();
            throw translateFailure(e);
        }
        committer = new OffsetCommitter(consumer, binding, topics, writers);
        deadLetters = settings.deadLetterFile() == null ? null : new DeadLetterFile(settings.deadLetterFile());
    }

    /**
     * Runs until it is stopped, and returns the number of acknowledged pairs. Call it once.
     *
     * @throws IllegalArgumentException at an invalid record, after all records before it are applied
     */
    public long ingestRecords() throws IOException {
        try (deadLetters;
                admin;
                consumer) {
            consumer.subscribe(settings.topics(), new RebalanceListener());
            long pairCount = runLoop();
            committer.commitSync(writers.keySet(), FINAL_COMMIT_TIMEOUT);
            if (!isStopRequested) {
                topics.checkTopics();
                binding.confirmCluster();
            }
            if (invalidRecordError != null) {
                throw new IllegalArgumentException(invalidRecordError);
            }
            return pairCount;
        } catch (KafkaException e) {
            throw translateFailure(e);
        } finally {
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
            boolean isDraining = isStopRequested || invalidRecordError != null;
            if (isIdle && (isDraining || (settings.stopsAtEnd() && hasReachedEnd()))) {
                return pairCount;
            }
            // Paused partitions deliver nothing, while polling keeps this consumer in its group during an outage.
            long backlogLimit = isDraining ? 0 : Math.max(1, MAX_BACKLOG_PAIRS / Math.max(1, writers.size()));
            writers.forEach((partition, writer) -> {
                if (writer.getBacklogWeight() >= backlogLimit) {
                    consumer.pause(List.of(partition));
                } else {
                    consumer.resume(List.of(partition));
                }
            });
            ConsumerRecords<byte[], byte[]> records = pollRecords(isIdle ? IDLE_POLL_TIMEOUT : BUSY_POLL_TIMEOUT);
            if (!isDraining) {
                addRecords(records);
            }
            isIdle = true;
            for (PartitionWriter writer : writers.values()) {
                pairCount += writer.advance();
                isIdle &= writer.isIdle();
            }
            binding.checkCluster();
            topics.checkCleanupPolicies();
            committer.advanceCommits();
        }
    }

    private ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout) throws IOException {
        try {
            return consumer.poll(timeout);
        } catch (OffsetOutOfRangeException e) {
            topics.checkTopics();
            throw new IOException(
                    "Kafka no longer has the records at " + e.offsetOutOfRangePartitions() + ", so updates may be"
                            + " missing; to continue anyway, use a new --group with --allow-expired-start",
                    e);
        }
    }

    private void addRecords(ConsumerRecords<byte[], byte[]> records) throws IOException {
        for (TopicPartition partition : records.partitions()) {
            PartitionWriter writer = Objects.requireNonNull(writers.get(partition));
            for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
                Update update = null;
                try {
                    update = UpdateRecords.decodeUpdate(record.value(), idScheme);
                } catch (IllegalArgumentException e) {
                    String error = "invalid record in topic " + record.topic() + ", partition " + record.partition()
                            + ", at offset " + record.offset() + ": " + e.getMessage();
                    if (deadLetters == null) {
                        invalidRecordError = error + "; to set such records aside, use --dead-letter-file";
                        break;
                    }
                    deadLetters.appendRecord(record, String.valueOf(e.getMessage()));
                    LOGGER.warn("{}", error);
                }
                writer.addRecord(new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), ""), update);
            }
        }
        if (invalidRecordError == null) {
            records.nextOffsets()
                    .forEach((partition, position) ->
                            Objects.requireNonNull(writers.get(partition)).skipTo(position));
        }
        if (deadLetters != null) {
            deadLetters.syncEntries();
        }
    }

    private boolean hasReachedEnd() {
        if (writers.isEmpty()) {
            return hasAssignment && isSurplusMember();
        }
        return writers.keySet().stream()
                .allMatch(partition -> consumer.currentLag(partition).orElse(1) <= 0);
    }

    /** An empty assignment is final only in a stable group; an incremental rebalance starts with one. */
    private boolean isSurplusMember() {
        topics.checkTopics();
        ConsumerGroupDescription group = TopicBinding.awaitResult(
                Objects.requireNonNull(admin.describeConsumerGroups(List.of(settings.groupId()))
                        .describedGroups()
                        .get(settings.groupId())),
                "cannot describe group " + settings.groupId());
        List<String> ownerIds = group.members().stream()
                .filter(member -> !member.assignment().topicPartitions().isEmpty())
                .map(MemberDescription::consumerId)
                .toList();
        boolean isSurplus = group.groupState() == GroupState.STABLE
                && !ownerIds.isEmpty()
                && !ownerIds.contains(consumer.groupMetadata().memberId());
        if (isSurplus) {
            LOGGER.warn(
                    "Other members of group {} own all partitions, and may not have reached their end",
                    settings.groupId());
        }
        return isSurplus;
    }

    /** Continues at {@code commit}, or at the first record if the group has no offset in this incarnation of the topic. */
    private PartitionWriter createWriter(TopicPartition partition, @Nullable OffsetAndMetadata commit) {
        String topicId = topics.getTopicId(partition.topic());
        CommitMetadata metadata = CommitMetadata.parseText(commit == null ? "" : commit.metadata());
        OffsetAndMetadata position = commit;
        List<Long> requestLastOffsets = List.of();
        if (position != null && (metadata.topicId() == null || topicId.equals(metadata.topicId()))) {
            binding.requireSameCluster(metadata.clusterId());
            requestLastOffsets = metadata.requestLastOffsets();
        } else {
            position = new OffsetAndMetadata(findStartOffset(partition));
        }
        consumer.seek(partition, position);
        String producerId = "kafka/" + settings.groupId() + "/" + topicId + "/" + partition.partition()
                + Write.LONG_LIVED_PRODUCER_SUFFIX;
        return new PartitionWriter(partition.toString(), producerId, sender, position, requestLastOffsets);
    }

    /** Kafka cannot tell a new group from one whose offsets have expired. */
    private long findStartOffset(TopicPartition partition) {
        long offset = fetchOffsetInfo(partition, OffsetSpec.earliest()).offset();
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
        ListOffsetsResultInfo first = fetchOffsetInfo(partition, OffsetSpec.forTimestamp(0));
        return first.offset() >= 0 && first.timestamp() < System.currentTimeMillis() - MAX_FIRST_RECORD_AGE.toMillis();
    }

    /** The consumer's beginningOffsets would also store its result as the end offset, so that the lag reads 0. */
    private ListOffsetsResultInfo fetchOffsetInfo(TopicPartition partition, OffsetSpec spec) {
        return TopicBinding.awaitResult(
                admin.listOffsets(Map.of(partition, spec)).partitionResult(partition),
                "cannot list the offsets of " + partition);
    }

    private static IOException translateFailure(KafkaException failure) {
        Throwable cause = failure.getCause();
        return new IOException(
                "Kafka: " + failure.getMessage() + (cause == null ? "" : ": " + cause.getMessage()), failure);
    }

    /** Does not wait for a request in flight: the next owner's sequences make it harmless whenever it arrives. */
    private final class RebalanceListener implements ConsumerRebalanceListener {
        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            hasAssignment = true;
            if (!partitions.isEmpty()) {
                Map<TopicPartition, OffsetAndMetadata> commits = consumer.committed(Set.copyOf(partitions));
                topics.checkTopics();
                partitions.forEach(
                        partition -> writers.put(partition, createWriter(partition, commits.get(partition))));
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
            partitions.forEach(writers::remove);
            hasAssignment = !writers.isEmpty();
        }
    }
}
