package io.orthant.server.replica.range;

import io.orthant.server.replica.range.RangeImage.Producer;
import java.lang.ref.WeakReference;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The producers of an image, least recently used first. It is immutable, and shares its records with the other copies that
 * splits have made of them, also if it was decoded from the log or from a snapshot. Thread-safe.
 */
public final class ProducerList extends AbstractList<Producer> implements RandomAccess {
    private static final Map<Producer, WeakReference<Producer>> INTERNED_PRODUCERS = new WeakHashMap<>();

    private final Producer @Nullable [][] buckets;
    private final int producerCount;
    private final long encodedBytes;
    private volatile Producer @Nullable [] orderedProducers;

    /** @param buckets those of a {@link ProducerTable}; the first reader sorts their records, off the event loop */
    ProducerList(Producer[][] buckets, int producerCount, long encodedBytes) {
        this.buckets = buckets;
        this.producerCount = producerCount;
        this.encodedBytes = encodedBytes;
    }

    private ProducerList(Producer[] producers) {
        buckets = null;
        orderedProducers = producers;
        producerCount = producers.length;
        encodedBytes = Arrays.stream(producers)
                .mapToLong(ProducerTable::estimateEncodedBytes)
                .sum();
    }

    public static ProducerList copyOf(List<Producer> producers) {
        return producers instanceof ProducerList list
                ? list
                : new ProducerList(
                        producers.stream().map(ProducerList::internProducer).toArray(Producer[]::new));
    }

    private static synchronized Producer internProducer(Producer producer) {
        WeakReference<Producer> reference = INTERNED_PRODUCERS.get(producer);
        Producer interned = reference == null ? null : reference.get();
        if (interned != null) {
            return interned;
        }
        INTERNED_PRODUCERS.put(producer, new WeakReference<>(producer));
        return producer;
    }

    /** Returns the buckets, not a copy, or null if the list was decoded. */
    Producer @Nullable [][] findBuckets() {
        return buckets;
    }

    public long getEncodedBytes() {
        return encodedBytes;
    }

    @Override
    public int size() {
        return producerCount;
    }

    @Override
    public Producer get(int index) {
        Producer[] ordered = orderedProducers;
        if (ordered == null) {
            ordered = Arrays.stream(buckets)
                    .flatMap(Arrays::stream)
                    .sorted(Comparator.comparingLong(Producer::clockMillis))
                    .toArray(Producer[]::new);
            orderedProducers = ordered;
        }
        return ordered[index];
    }
}
