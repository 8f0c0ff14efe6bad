package io.orthant.kafka;

import java.time.Duration;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.SerializationException;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/**
 * Limits a poll by the decompressed size of its values, for which Kafka's client has no option. If a deserializer throws, the client returns
 * the records that it has, and the next poll starts with the refused one. Only the polling thread calls it.
 */
final class PollLimit implements Deserializer<byte[]> {
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 16;

    private long freeBytes;

    /** Returns values of up to the limit minus the size of {@code heldRecords}, and of one further record. */
    ConsumerRecords<byte[], byte[]> pollRecords(
            KafkaConsumer<byte[], byte[]> consumer,
            Duration timeout,
            Stream<ConsumerRecord<byte[], byte[]>> heldRecords) {
        freeBytes = Math.max(
                1,
                MAX_BYTES
                        - heldRecords
                                .mapToLong(record -> Math.max(0, record.serializedValueSize()))
                                .sum());
        return consumer.poll(timeout);
    }

    @Override
    public byte @Nullable [] deserialize(String topic, byte @Nullable [] value) {
        if (freeBytes <= 0) {
            throw new SerializationException("the poll has reached its limit of " + MAX_BYTES + " bytes");
        }
        freeBytes -= value == null ? 0 : value.length;
        return value;
    }
}
