package io.orthant.server.coordinator.read.fanout;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.server.runtime.EventLoop;

/**
 * Detects a burst of queries, lets it pass in a few large batches, and holds later queries until it has drained. They would
 * otherwise join its passes and take the processors of its slowest node. See journal/bursts.md. Only the event loop may call
 * it.
 */
final class BurstGate {
    /** A burst begins when the unfinished queries exceed {@link #AVERAGE_FACTOR} times their average by this many. */
    static final int MIN_QUERY_COUNT = 10;

    private static final int AVERAGE_FACTOR = 3;

    /** Far more arrivals than one node's share of a burst. */
    private static final int AVERAGE_SAMPLE_COUNT = 512;

    /** Most simultaneous requests arrive within 20 ms, but the last ones compete with the evaluation of the first. */
    static final long ARRIVAL_NANOS = MILLISECONDS.toNanos(32);

    /** A longer backlog is an overload or a fault, which admission control and hedging handle. */
    static final long MAX_NANOS = MILLISECONDS.toNanos(200);

    private static final long TICK_NANOS = MILLISECONDS.toNanos(4);

    private final EventLoop loop;
    private final Runnable batchStarter;
    private double averageCount;
    private int queuedCount;
    private int inFlightCount;
    private boolean isInBurst;

    /** @param batchStarter starts a batch of the queued queries, however many are in flight */
    BurstGate(EventLoop loop, Runnable batchStarter) {
        this.loop = loop;
        this.batchStarter = batchStarter;
    }

    boolean isInBurst() {
        return isInBurst;
    }

    void recordArrival() {
        int unfinishedCount = queuedCount++ + inFlightCount;
        double threshold = MIN_QUERY_COUNT + AVERAGE_FACTOR * averageCount;
        averageCount += (Math.min(unfinishedCount, threshold) - averageCount) / AVERAGE_SAMPLE_COUNT;
        if (!isInBurst && unfinishedCount >= threshold) {
            isInBurst = true;
            scheduleTick(loop.getNanoTime());
        }
    }

    /** Records that {@code removedCount} queries have left the queue, of which {@code startedCount} were not abandoned. */
    void recordStart(int removedCount, int startedCount) {
        queuedCount -= removedCount;
        inFlightCount += startedCount;
    }

    void recordEnd(int queryCount) {
        inFlightCount -= queryCount;
    }

    private void scheduleTick(long startNanos) {
        boolean isArriving = loop.getNanoTime() - startNanos < ARRIVAL_NANOS;
        loop.schedule(TICK_NANOS, () -> {
            isInBurst = isArriving || (inFlightCount > 0 && loop.getNanoTime() - startNanos < MAX_NANOS);
            if (isInBurst) {
                scheduleTick(startNanos);
            }
            if (isArriving || !isInBurst) {
                batchStarter.run();
            }
        });
    }
}
