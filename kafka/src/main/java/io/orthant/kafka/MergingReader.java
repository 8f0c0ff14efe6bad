package io.orthant.kafka;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Properties;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads sections of several partitions outside the group, merged by timestamp. It blocks, and any thread may call it. */
final class MergingReader implements AutoCloseable {
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    /** Every partition has about one fetch in memory. */
    private static final int PARTITION_FETCH_BYTES = 128 << 10;

    private final Properties properties;
    private volatile boolean isClosed;

    MergingReader(Properties groupProperties) {
        // An open transaction must not delay the read.
        properties = FingerprintReader.createStandaloneProperties(
                groupProperties, IsolationLevel.READ_UNCOMMITTED, "-look-ahead");
        properties.put(ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG, String.valueOf(PARTITION_FETCH_BYTES));
        // Retention may delete records during the read.
        properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    }

    /**
     * Visits each partition of {@code startOffsets} from that offset to before the one in {@code endOffsets}, or to the first record for
     * which {@code visitor} returns false.
     */
    void readWhile(
            Map<TopicPartition, Long> startOffsets,
            Map<TopicPartition, Long> endOffsets,
            Predicate<ConsumerRecord<byte[], byte[]>> visitor) {
        try (KafkaConsumer<byte[], byte[]> consumer =
                new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            consumer.assign(startOffsets.keySet());
            startOffsets.forEach(consumer::seek);
            // The unfinished partitions without a buffered record. Only they are fetched.
            Set<TopicPartition> drainedPartitions = new HashSet<>(startOffsets.keySet());
            Set<TopicPartition> finishedPartitions = new HashSet<>();
            Queue<Deque<ConsumerRecord<byte[], byte[]>>> buffers = new PriorityQueue<>(
                    Comparator.comparingLong(buffer -> buffer.getFirst().timestamp()));
            while (!drainedPartitions.isEmpty() || !buffers.isEmpty()) {
                if (isClosed) {
                    throw new KafkaException("the merging reader is closed");
                }
                if (drainedPartitions.isEmpty()) {
                    Deque<ConsumerRecord<byte[], byte[]>> buffer = buffers.remove();
                    ConsumerRecord<byte[], byte[]> record = buffer.removeFirst();
                    if (!visitor.test(record)) {
                        continue;
                    }
                    TopicPartition partition = new TopicPartition(record.topic(), record.partition());
                    if (!buffer.isEmpty()) {
                        buffers.add(buffer);
                    } else if (!finishedPartitions.contains(partition)) {
                        drainedPartitions.add(partition);
                        consumer.resume(List.of(partition));
                    }
                    continue;
                }
                ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
                for (TopicPartition partition : List.copyOf(drainedPartitions)) {
                    long endOffset = Objects.requireNonNull(endOffsets.get(partition));
                    Deque<ConsumerRecord<byte[], byte[]>> buffer = new ArrayDeque<>(records.records(partition));
                    buffer.removeIf(record -> record.offset() >= endOffset);
                    if (consumer.position(partition) >= endOffset) {
                        finishedPartitions.add(partition);
                    }
                    if (!buffer.isEmpty()) {
                        buffers.add(buffer);
                    }
                    if (!buffer.isEmpty() || finishedPartitions.contains(partition)) {
                        drainedPartitions.remove(partition);
                        consumer.pause(List.of(partition));
                    }
                }
            }
        }
    }

    /** Ends the reads in progress with an exception. */
    @Override
    public void close() {
        isClosed = true;
    }
}
