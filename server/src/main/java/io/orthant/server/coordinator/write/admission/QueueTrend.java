package io.orthant.server.coordinator.write.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.server.runtime.DecayingSum;

/**
 * Tells a steep overload from the other causes of a long queue. After a burst the queue shrinks, and during a fault the throughput is
 * lower than before. In an overload the queue keeps growing although the throughput holds.
 */
final class QueueTrend {
    private static final long PERIOD_NANOS = MILLISECONDS.toNanos(240);
    private static final int MIN_GROWING_PERIOD_COUNT = 2;
    /** The queue grows by this share of the throughput if half as much again arrives as is served. */
    private static final double MIN_GROWTH_SHARE = 0.5;

    private static final double MIN_THROUGHPUT_SHARE = 0.8;
    /** A queue that is served sooner harms nobody. */
    private static final long MIN_BACKLOG_NANOS = MILLISECONDS.toNanos(700);

    private static final long HISTORY_NANOS = MILLISECONDS.toNanos(4000);

    private final DecayingSum pastServedCost;
    private long periodStartNanos;
    private long startQueuedCost;
    private long servedCost;
    private int growingPeriodCount;

    QueueTrend(long now) {
        pastServedCost = new DecayingSum(HISTORY_NANOS, now);
        periodStartNanos = now;
    }

    void recordSuccess(long cost) {
        servedCost += cost;
    }

    /** Call it several times per period while requests run. */
    boolean detectOverload(long queuedCost, long now) {
        long elapsedNanos = now - periodStartNanos;
        if (elapsedNanos < PERIOD_NANOS) {
            return false;
        }
        double throughput = (double) servedCost / (double) elapsedNanos;
        boolean isGrowing = servedCost > 0
                && (double) (queuedCost - startQueuedCost) >= MIN_GROWTH_SHARE * (double) servedCost
                && throughput >= MIN_THROUGHPUT_SHARE * pastServedCost.getSum(now) / HISTORY_NANOS;
        growingPeriodCount = isGrowing ? growingPeriodCount + 1 : 0;
        pastServedCost.addValue((double) servedCost, now);
        periodStartNanos = now;
        startQueuedCost = queuedCost;
        servedCost = 0;
        return growingPeriodCount >= MIN_GROWING_PERIOD_COUNT && (double) queuedCost > throughput * MIN_BACKLOG_NANOS;
    }
}
