package io.orthant.server.replica;

import io.orthant.server.replica.RangeImage.Producer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The last sequence of each producer that wrote to a range. It is part of the replicated state. */
final class ProducerTable {
    /** An hour above the documented 24. */
    private static final long RETENTION_MILLIS = TimeUnit.HOURS.toMillis(25);

    /** Least recently used first. */
    private final LinkedHashMap<String, Producer> producers = new LinkedHashMap<>();

    private long clockMillis;

    ProducerTable(List<Producer> producers, long clockMillis) {
        producers.forEach(producer -> this.producers.put(producer.producerId(), producer));
        this.clockMillis = clockMillis;
    }

    List<Producer> getProducers() {
        return List.copyOf(producers.values());
    }

    long getClockMillis() {
        return clockMillis;
    }

    void advanceClock(long elapsedMillis) {
        clockMillis += elapsedMillis;
        while (!producers.isEmpty()
                && producers.firstEntry().getValue().clockMillis() < clockMillis - RETENTION_MILLIS) {
            producers.pollFirstEntry();
        }
    }

    /** Returns a negative number for a stale sequence, 0 for a repeated one and a positive number for a new one. */
    int compareSequence(String producerId, long sequence) {
        Producer producer = producers.get(producerId);
        return producer == null ? 1 : Long.compare(sequence, producer.sequence());
    }

    /** Returns false, and records nothing, if the producer is new and the table is full. */
    boolean recordSequence(String producerId, long sequence) {
        if (producers.size() >= Write.MAX_PRODUCER_COUNT && !producers.containsKey(producerId)) {
            return false;
        }
        producers.putLast(producerId, new Producer(producerId, sequence, clockMillis));
        return true;
    }
}
