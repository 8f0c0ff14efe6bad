package io.orthant.kafka;

import io.orthant.client.api.Update;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a topic's records in timestamp order, and adds a barrier wherever a key appears in another partition than before. For a
 * record without a key, its user IDs are the keys.
 *
 * <p>One barrier separates all keys that a growth has moved, and a topic has grown fewer times than it has partitions. More moves
 * than that prove that the producers do not keep keys in one partition, so that there is no order to keep.
 */
final class MovedKeyDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(MovedKeyDetector.class);

    /** About 40 MB. When more keys have appeared, a barrier replaces them. */
    static final int MAX_KEY_COUNT = 250_000;

    private record Occurrence(int partition, long timestamp) {}

    private final NavigableSet<Long> barrierTimestamps;
    private final UpdateRecords decoder;
    private final int partitionCount;
    private final Map<Object, Occurrence> lastOccurrences = new HashMap<>();
    private long maxTimestamp = Long.MIN_VALUE;
    private int keyMoveCount;

    /** Counted apart, so that unordered records without keys do not end the search among those with keys. */
    private int userMoveCount;

    /** @param barrierTimestamps the known barriers, to which this adds */
    MovedKeyDetector(NavigableSet<Long> barrierTimestamps, UpdateRecords decoder, int partitionCount) {
        this.barrierTimestamps = barrierTimestamps;
        this.decoder = decoder;
        this.partitionCount = partitionCount;
    }

    void addRecord(ConsumerRecord<byte[], byte[]> record) {
        if (lastOccurrences.size() >= MAX_KEY_COUNT) {
            barrierTimestamps.add(maxTimestamp + 1);
            lastOccurrences.clear();
        }
        maxTimestamp = Math.max(maxTimestamp, record.timestamp());
        Occurrence occurrence = new Occurrence(record.partition(), record.timestamp());
        if (record.key() == null) {
            if (userMoveCount < partitionCount) {
                addUsers(record, occurrence);
            }
        } else if (keyMoveCount < partitionCount
                && addKey(ByteBuffer.wrap(record.key()), occurrence)
                && ++keyMoveCount == partitionCount) {
            LOGGER.warn(
                    "The keys of topic {} change their partition more often than added partitions explain, so their"
                            + " records may apply in any order; use one partitioner in all producers",
                    record.topic());
        }
    }

    private void addUsers(ConsumerRecord<byte[], byte[]> record, Occurrence occurrence) {
        List<Update> updates;
        try {
            updates = decoder.decodeUpdates(record.value());
        } catch (IllegalArgumentException _) {
            // An invalid record changes no user. The partition's owner reports it.
            return;
        }
        if (updates.isEmpty()) {
            return;
        }
        Update update = updates.getFirst();
        Iterable<?> userIds = update.userIds().length == 0
                ? update.stringIds()
                : Arrays.stream(update.userIds()).boxed().toList();
        for (Object userId : userIds) {
            if (addKey(userId, occurrence)) {
                userMoveCount++;
            }
        }
    }

    /** Returns whether {@code key} has moved, and needed a new barrier. */
    private boolean addKey(Object key, Occurrence occurrence) {
        Occurrence previous = lastOccurrences.put(key, occurrence);
        if (previous == null
                || previous.partition() == occurrence.partition()
                || previous.timestamp() >= occurrence.timestamp()) {
            return false;
        }
        Long barrierTimestamp = barrierTimestamps.floor(occurrence.timestamp());
        return (barrierTimestamp == null || barrierTimestamp <= previous.timestamp())
                && barrierTimestamps.add(occurrence.timestamp());
    }
}
