package io.orthant.cli.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Reads earlier records with a consumer outside the group, so that the group's positions and leader epochs stay unchanged. */
final class FingerprintReader implements AutoCloseable {
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private final Properties properties = new Properties();
    private @Nullable KafkaConsumer<byte[], byte[]> consumer;

    FingerprintReader(Properties groupProperties) {
        properties.putAll(groupProperties);
        properties.remove(ConsumerConfig.GROUP_ID_CONFIG);
        properties.remove(ConsumerConfig.GROUP_INSTANCE_ID_CONFIG);
        properties.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (_, clientId) -> clientId + "-fingerprints");
        // Neither an open transaction nor the end of the log may delay a fetch.
        properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_uncommitted");
        properties.put(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, "10");
    }

    /** Returns the last record from {@code startOffset} to before {@code endOffset}, which must both be in the log. */
    @Nullable
    RecordFingerprint readLastFingerprint(TopicPartition partition, long startOffset, long endOffset) {
        if (consumer == null) {
            consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        }
        consumer.assign(List.of(partition));
        consumer.seek(partition, startOffset);
        long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
        RecordFingerprint fingerprint = null;
        while (consumer.position(partition) < endOffset) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new KafkaException("cannot read offsets " + startOffset + " to " + (endOffset - 1) + " of "
                        + partition + " within " + READ_TIMEOUT.toSeconds() + " s; start this command again");
            }
            for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
                if (record.offset() < endOffset) {
                    fingerprint = RecordFingerprint.of(record);
                }
            }
        }
        return fingerprint;
    }

    /** Discards the consumer with its buffered records and known leader epochs. The next read creates another. */
    @Override
    public void close() {
        if (consumer != null) {
            consumer.close();
            consumer = null;
        }
    }
}
