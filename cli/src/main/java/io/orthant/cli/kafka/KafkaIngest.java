package io.orthant.cli.kafka;

import io.orthant.client.api.Update;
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
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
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

    /** A crash replays at most this much, and the ranges ignore the replay. */
    private static final long COMMIT_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The pairs that wait in all partitions together, at about 150 bytes each; more lengthens collections. */
    private static final int MAX_BACKLOG_PAIRS = 160_000;

    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(10);

    /**
     * @param clientProperties further settings of the Kafka clients
     * @param deadLetterFile null stops at the first invalid record
     */
    public record Settings(
            String bootstrapServers,
            List<String> topics,
            String groupId,
            Properties clientProperties,
            @Nullable Path deadLetterFile,
            boolean stopsAtEnd) {}

    /** Sends one update request, and completes with its pair count. */
    public interface UpdateSender {
        CompletableFuture<Long> sendUpdates(List<Update> updates, String producerId, long sequence);
    }

    private final Settings settings;
    private final UpdateSender sender;
    private final ClusterBinding binding;
    private final Map<TopicPartition, PartitionWriter> writers = new HashMap<>();
    private final CountDownLatch finished = new CountDownLatch(1);
    private final Properties properties = new Properties();
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final @Nullable DeadLetterFile deadLetters;
    private volatile boolean isStopRequested;
    private boolean hasAssignment;
    private @Nullable String invalidRecordError;

    /** @param clusterIdFetcher asks the cluster that {@code sender} writes to for its ID */
    public KafkaIngest(Settings settings, UpdateSender sender, Supplier<CompletableFuture<String>> clusterIdFetcher)
            throws IOException {
        binding = new ClusterBinding(clusterIdFetcher);
        this.settings = settings;
        this.sender = sender;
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
        deadLetters = settings.deadLetterFile() == null ? null : new DeadLetterFile(settings.deadLetterFile());
        try {
            consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        } catch (KafkaException e) {
            throw translateFailure(e);
        }
    }

    /**
     * Runs until it is stopped, and returns the number of acknowledged pairs. Call it once.
     *
     * @throws IllegalArgumentException at an invalid record, after all records before it are applied
     */
    public long ingestRecords() throws IOException {
        try (deadLetters;
                Admin admin = Admin.create(properties);
                consumer) {
            for (String topic : settings.topics()) {
                getTopicId(admin, topic);
            }
            consumer.subscribe(settings.topics(), new RebalanceListener(admin));
            long pairCount = runLoop();
            consumer.commitSync(collectOffsets(writers.keySet()));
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
        long nextCommitNanos = System.nanoTime();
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
            if (System.nanoTime() - nextCommitNanos >= 0) {
                nextCommitNanos = System.nanoTime() + COMMIT_PERIOD_NANOS;
                binding.checkCluster();
                consumer.commitAsync(collectOffsets(writers.keySet()), (_, failure) -> logCommitFailure(failure));
            }
        }
    }

    private ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout) throws IOException {
        try {
            return consumer.poll(timeout);
        } catch (NoOffsetForPartitionException e) {
            consumer.seekToBeginning(e.partitions());
            return ConsumerRecords.empty();
        } catch (OffsetOutOfRangeException e) {
            throw new IOException(
                    "Kafka no longer has the records at " + e.offsetOutOfRangePartitions() + ", so updates may be"
                            + " missing; to continue anyway, use a new --group",
                    e);
        }
    }

    private void addRecords(ConsumerRecords<byte[], byte[]> records) throws IOException {
        for (TopicPartition partition : records.partitions()) {
            PartitionWriter writer = Objects.requireNonNull(writers.get(partition));
            for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
                Update update = null;
                try {
                    update = UpdateRecords.decodeUpdate(record.value());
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
        return hasAssignment
                && writers.keySet().stream()
                        .allMatch(partition -> consumer.currentLag(partition).orElse(1) <= 0);
    }

    private Map<TopicPartition, OffsetAndMetadata> collectOffsets(Collection<TopicPartition> partitions) {
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        for (TopicPartition partition : partitions) {
            PartitionWriter writer = writers.get(partition);
            OffsetAndMetadata position = writer == null ? null : writer.findCommittablePosition();
            if (position != null) {
                offsets.put(partition, binding.createCommit(position));
            }
        }
        return offsets;
    }

    /** A topic that is deleted and created again restarts its offsets, but gets a new ID. */
    private static String getTopicId(Admin admin, String topic) {
        try {
            return Objects.requireNonNull(admin.describeTopics(List.of(topic))
                            .allTopicNames()
                            .get()
                            .get(topic))
                    .topicId()
                    .toString();
        } catch (ExecutionException e) {
            throw new KafkaException("cannot describe topic " + topic, e.getCause());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new KafkaException(e);
        }
    }

    private static void logCommitFailure(@Nullable Exception failure) {
        if (failure != null) {
            LOGGER.warn("An offset commit failed, which only lengthens a later replay: {}", failure.getMessage());
        }
    }

    private static IOException translateFailure(KafkaException failure) {
        Throwable cause = failure.getCause();
        return new IOException(
                "Kafka: " + failure.getMessage() + (cause == null ? "" : ": " + cause.getMessage()), failure);
    }

    /** Does not wait for a request in flight: the next owner's sequences make it harmless whenever it arrives. */
    private final class RebalanceListener implements ConsumerRebalanceListener {
        private final Admin admin;

        RebalanceListener(Admin admin) {
            this.admin = admin;
        }

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            binding.checkCommits(consumer.committed(Set.copyOf(partitions)));
            Map<String, String> topicIds = new HashMap<>();
            for (TopicPartition partition : partitions) {
                String topicId = topicIds.computeIfAbsent(partition.topic(), topic -> getTopicId(admin, topic));
                String producerId = "kafka/" + settings.groupId() + "/" + topicId + "/" + partition.partition();
                writers.put(partition, new PartitionWriter(partition.toString(), producerId, sender));
            }
            hasAssignment |= !partitions.isEmpty();
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            try {
                consumer.commitSync(collectOffsets(partitions), SHUTDOWN_TIMEOUT);
            } catch (KafkaException e) {
                logCommitFailure(e);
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
