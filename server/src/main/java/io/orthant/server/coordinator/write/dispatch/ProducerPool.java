package io.orthant.server.coordinator.write.dispatch;

import io.orthant.server.replica.range.Write;
import io.orthant.server.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Producer IDs for requests that bring none. Each has one request in flight, so a range never takes a reordered request
 * for a duplicate.
 *
 * <p>A producer is reused after a failure too. A delayed attempt of the failed request was reported as {@code unknown},
 * so it may apply, and reuse only narrows where it can. The most recently released producer goes first, which keeps the
 * number of IDs that the ranges store at the peak concurrency.
 */
public final class ProducerPool {
    /** A hundredth of what a range remembers, so that a burst cannot lock new producers out for a day. */
    private static final int MAX_PRODUCER_COUNT = Write.MAX_PRODUCER_COUNT / 100;

    /** A producer ID with the sequence of its current request. */
    public record Producer(String id, long sequence) {}

    private final Deque<Producer> idleProducers = new ArrayDeque<>();
    private final String prefix;
    private int createdCount;

    /** Sequences restart at each boot, so the prefix must be new; the clock is a second source beside the random bits. */
    public ProducerPool(Environment environment) {
        prefix = Write.NODE_PRODUCER_PREFIX
                + Long.toUnsignedString(environment.random().nextLong(), Character.MAX_RADIX)
                + Long.toString(environment.loop().getWallClockMillis(), Character.MAX_RADIX)
                + '-';
    }

    /** Returns null if all producers have a request in flight. */
    public @Nullable Producer acquireProducer() {
        Producer idle = idleProducers.pollFirst();
        if (idle != null) {
            return new Producer(idle.id(), idle.sequence() + 1);
        }
        return createdCount < MAX_PRODUCER_COUNT ? new Producer(prefix + createdCount++, 1) : null;
    }

    public void releaseProducer(Producer producer) {
        idleProducers.addFirst(producer);
    }
}
