package io.orthant.kafka;

import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.apache.kafka.clients.ClientDnsLookup;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Reads earlier records with consumers outside the group, so that the group's positions and leader epochs stay unchanged. Any
 * thread may call it; the reads run one at a time.
 */
final class FingerprintReader implements AutoCloseable {
    /** How long a read may make no progress. Meanwhile it delays the reads of other partitions. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
    private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(1);

    private final Properties groupProperties;
    private final TopicBinding topics;
    private final ReentrantLock lock = new ReentrantLock(true);
    private final Map<IsolationLevel, KafkaConsumer<byte[], byte[]>> consumers = new EnumMap<>(IsolationLevel.class);
    private long lastReadNanos;
    private volatile boolean isClosed;

    FingerprintReader(Properties groupProperties, TopicBinding topics) {
        this.groupProperties = groupProperties;
        this.topics = topics;
    }

    /** Returns the settings of a consumer that belongs to no group. */
    static Properties createStandaloneProperties(
            Properties groupProperties, IsolationLevel isolationLevel, String clientIdSuffix) {
        Properties properties = new Properties();
        properties.putAll(groupProperties);
        properties.remove(ConsumerConfig.GROUP_ID_CONFIG);
        properties.remove(ConsumerConfig.GROUP_INSTANCE_ID_CONFIG);
        properties.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (_, clientId) -> clientId + clientIdSuffix);
        properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, isolationLevel.toString());
        // The end of the log must not delay a fetch.
        properties.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, "10");
        return properties;
    }

    /**
     * Returns the last record, committed or not, from {@code startOffset} to before {@code endOffset}, which must both be in the log.
     */
    @Nullable
    RecordFingerprint readLastFingerprint(TopicPartition partition, long startOffset, long endOffset) {
        return readLastFingerprint(partition, startOffset, endOffset, IsolationLevel.READ_UNCOMMITTED, _ -> true);
    }

    /** Returns the last record in those offsets that {@code isolationLevel} shows and {@code filter} accepts. */
    @Nullable
    RecordFingerprint readLastFingerprint(
            TopicPartition partition,
            long startOffset,
            long endOffset,
            IsolationLevel isolationLevel,
            Predicate<ConsumerRecord<byte[], byte[]>> filter) {
        lock.lock();
        try {
            requireOpen();
            String leaderAddress = topics.getLeaderAddress(partition);
            KafkaConsumer<byte[], byte[]> consumer =
                    consumers.computeIfAbsent(isolationLevel, _ -> createConsumer(isolationLevel, leaderAddress));
            consumer.assign(List.of(partition));
            consumer.seek(partition, startOffset);
            RecordFingerprint fingerprint = null;
            long progressNanos = System.nanoTime();
            for (long position = startOffset; position < endOffset; ) {
                requireOpen();
                for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
                    if (record.offset() < endOffset && filter.test(record)) {
                        fingerprint = RecordFingerprint.of(record);
                    }
                }
                long nextPosition = consumer.position(partition, READ_TIMEOUT);
                if (nextPosition > position) {
                    position = nextPosition;
                    progressNanos = System.nanoTime();
                } else if (!Objects.equals(leaderAddress, topics.getLeaderAddress(partition))) {
                    // The former leader may be the only broker that this consumer knows.
                    throw new NotLeaderOrFollowerException("the leader of " + partition + " has changed");
                } else if (System.nanoTime() - progressNanos > READ_TIMEOUT.toNanos()) {
                    throw new TimeoutException("cannot read offset " + position + " of " + partition + " within "
                            + READ_TIMEOUT.toSeconds() + " s");
                }
            }
            return fingerprint;
        } catch (KafkaException e) {
            closeConsumers();
            throw e;
        } finally {
            lastReadNanos = System.nanoTime();
            lock.unlock();
        }
    }

    /** Discards idle consumers with their buffered records and known leader epochs. The next read creates others. */
    void closeIdleConsumers() {
        if (lock.tryLock()) {
            try {
                if (System.nanoTime() - lastReadNanos > IDLE_TIMEOUT.toNanos()) {
                    closeConsumers();
                }
            } finally {
                lock.unlock();
            }
        }
    }

    @Override
    public void close() {
        isClosed = true;
        lock.lock();
        try {
            closeConsumers();
        } finally {
            lock.unlock();
        }
    }

    /** Connects to {@code leaderAddress} first, because an unreachable bootstrap server would delay all reads. */
    private KafkaConsumer<byte[], byte[]> createConsumer(
            IsolationLevel isolationLevel, @Nullable String leaderAddress) {
        Properties properties =
                createStandaloneProperties(groupProperties, isolationLevel, "-fingerprints-" + isolationLevel);
        if (leaderAddress != null) {
            properties.put(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, leaderAddress);
            // An advertised name is used as it is.
            properties.put(ConsumerConfig.CLIENT_DNS_LOOKUP_CONFIG, ClientDnsLookup.USE_ALL_DNS_IPS.toString());
        }
        try {
            return new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        } catch (KafkaException e) {
            // The group's consumer has accepted the other settings, and the name of a stopped broker may not resolve.
            if (e.getCause() instanceof ConfigException) {
                throw new NetworkException(
                        "cannot resolve " + properties.get(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG), e);
            }
            throw e;
        }
    }

    private void closeConsumers() {
        consumers.values().forEach(consumer -> consumer.close(CloseOptions.timeout(POLL_TIMEOUT)));
        consumers.clear();
    }

    private void requireOpen() {
        if (isClosed) {
            throw new KafkaException("the fingerprint reader is closed");
        }
    }
}
