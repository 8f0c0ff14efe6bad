package io.orthant.server.coordinator.write.service;

import java.util.concurrent.TimeUnit;

/**
 * Tells how long a frame has waited in queues and sockets, although the clocks of two nodes have unrelated origins: its delay is the
 * difference between its arrival and the sender's time in it, minus the lowest such difference so far. An error costs only a resend.
 */
final class SenderClock {
    /** The lowest difference rises by this fraction of the time, which exceeds the drift between two clocks. */
    private static final int DRIFT_DIVISOR = 100;

    /** Dropping frames ends a backlog sooner. If they stay expired, the sender's clock has stood still, as in a suspended machine. */
    private static final long MAX_EXPIRED_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private boolean hasSample;
    private long offsetNanos;
    private long lastSentNanos;
    private boolean wasExpired;
    private long firstExpiredNanos;

    /** Records a frame that arrives {@code now}, and returns whether its delay exceeds {@code timeoutNanos}. */
    boolean detectExpiry(long sentNanos, long timeoutNanos, long now) {
        long differenceNanos = now - sentNanos;
        boolean isOutdated = wasExpired && now - firstExpiredNanos > MAX_EXPIRED_PERIOD_NANOS;
        offsetNanos = !hasSample || isOutdated
                ? differenceNanos
                : Math.min(differenceNanos, offsetNanos + Math.max(0, sentNanos - lastSentNanos) / DRIFT_DIVISOR);
        hasSample = true;
        lastSentNanos = sentNanos;
        firstExpiredNanos = wasExpired ? firstExpiredNanos : now;
        wasExpired = differenceNanos - offsetNanos > timeoutNanos;
        return wasExpired;
    }
}
