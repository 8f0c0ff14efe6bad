package io.orthant.server.replica;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.replica.RangeImage.Producer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** The last sequence of each producer that wrote to a range. It is part of the replicated state. */
final class ProducerTable {
    /** An hour above the documented 24. */
    private static final long RETENTION_MILLIS = TimeUnit.HOURS.toMillis(25);

    /** An hour above the documented 30 days. Kafka keeps a stopped consumer's offsets for 7 by default. */
    private static final long LONG_RETENTION_MILLIS = TimeUnit.HOURS.toMillis(30 * 24 + 1);

    /** The heap of a map entry, its record and its string, besides the characters. */
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private static final int RESERVED_PRODUCER_COUNT = Write.MAX_PRODUCER_COUNT / 10;

    /** Least recently used first. */
    private final LinkedHashMap<String, Producer> producers = new LinkedHashMap<>();

    /** Likewise, the IDs that end with {@link Write#LONG_LIVED_PRODUCER_SUFFIX}. */
    private final LinkedHashMap<String, Producer> longLivedProducers = new LinkedHashMap<>();

    private final AtomicLong byteCount = new AtomicLong();
    private long clockMillis;

    ProducerTable(List<Producer> producers, long clockMillis) {
        producers.forEach(this::putProducer);
        this.clockMillis = clockMillis;
    }

    /**
     * Returns the table size from which {@code write} is refused if its producer is new. One reserve is for saves, drops
     * and deletions, and a second one for the nodes' own producers, so that no client can block those.
     */
    static int getMaxProducerCount(Write write) {
        if (write.producerId().startsWith(Write.NODE_PRODUCER_PREFIX)) {
            return Write.MAX_PRODUCER_COUNT + 2 * RESERVED_PRODUCER_COUNT;
        }
        return Write.MAX_PRODUCER_COUNT + (isPlainUpdate(write.operation()) ? 0 : RESERVED_PRODUCER_COUNT);
    }

    private static boolean isPlainUpdate(Operation operation) {
        if (!(operation instanceof Operation.Update(byte[] batch))) {
            return false;
        }
        UpdateBatch.Cursor cursor = UpdateBatch.wrap(batch).openCursor();
        return !cursor.next()
                || switch (cursor.getKind()) {
                    case DROP, DELETE_USERS, SUPPRESS_USERS, UNSUPPRESS_USERS -> false;
                    default -> true;
                };
    }

    List<Producer> getProducers() {
        return Stream.concat(producers.values().stream(), longLivedProducers.values().stream())
                .toList();
    }

    /** Returns an estimate of the heap. Any thread may call it. */
    long getByteCount() {
        return byteCount.get();
    }

    boolean hasProducer(String producerId) {
        return selectMap(producerId).containsKey(producerId);
    }

    long getClockMillis() {
        return clockMillis;
    }

    void advanceClock(long elapsedMillis) {
        clockMillis += elapsedMillis;
        removeExpired(producers, RETENTION_MILLIS);
        removeExpired(longLivedProducers, LONG_RETENTION_MILLIS);
    }

    private void removeExpired(SequencedMap<String, Producer> map, long retentionMillis) {
        while (!map.isEmpty() && map.firstEntry().getValue().clockMillis() < clockMillis - retentionMillis) {
            byteCount.addAndGet(
                    -ENTRY_OVERHEAD_BYTES - map.pollFirstEntry().getKey().length());
        }
    }

    private SequencedMap<String, Producer> selectMap(String producerId) {
        return producerId.endsWith(Write.LONG_LIVED_PRODUCER_SUFFIX) ? longLivedProducers : producers;
    }

    /** Returns a negative number for a stale sequence, 0 for a repeated one and a positive number for a new one. */
    int compareSequence(String producerId, long sequence) {
        Producer producer = selectMap(producerId).get(producerId);
        return producer == null ? 1 : Long.compare(sequence, producer.sequence());
    }

    /** Returns false, and records nothing, if the producer is new and the table has {@code maxProducerCount} entries. */
    boolean recordSequence(String producerId, long sequence, int maxProducerCount) {
        if (producers.size() + longLivedProducers.size() >= maxProducerCount && !hasProducer(producerId)) {
            return false;
        }
        putProducer(new Producer(producerId, sequence, clockMillis));
        return true;
    }

    private void putProducer(Producer producer) {
        if (selectMap(producer.producerId()).putLast(producer.producerId(), producer) == null) {
            byteCount.addAndGet(ENTRY_OVERHEAD_BYTES + producer.producerId().length());
        }
    }
}
