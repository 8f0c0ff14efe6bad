package io.orthant.server.coordinator.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits the queries in progress on one node. A burst drains by itself and is admitted whole. Only when latency stays
 * high does the limit drop to what the cluster completes within the target latency (Little's law), which keeps every
 * replica busy and refuses the excess at once. Only the event loop may call it.
 */
final class AdmissionControl {
    /** Several bursts of 300, and a few MB of requests (I8). */
    private static final int MAX_LIMIT = 2_048;

    /** Unless they would time out, the cluster admits this many queries, so 300 analysts with one query each are not refused. */
    private static final int MIN_CLUSTER_LIMIT = 384;

    private static final int MIN_LIMIT = 6;
    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(400);

    /** Overload begins after this many windows in a row with a mean latency above the threshold. */
    private static final int OVERLOAD_WINDOW_COUNT = 3;

    private static final long OVERLOAD_LATENCY_NANOS = MILLISECONDS.toNanos(400);

    /** The mean latency in overload; it puts p99 near 250 ms. */
    private static final long TARGET_LATENCY_NANOS = MILLISECONDS.toNanos(150);

    /** Half of the default timeout. Nearer to that, most queries would time out after most of their work. */
    private static final long MAX_LATENCY_NANOS = MILLISECONDS.toNanos(2_500);

    private int limit = MAX_LIMIT;
    private int activeCount;
    private long windowStartNanos;
    private long latencySumNanos;
    private int sampleCount;
    private boolean hasRefused;
    private int slowWindowCount;
    private boolean hasExceededMaxLatency;

    AdmissionControl(long now) {
        windowStartNanos = now;
    }

    boolean tryAdmit(long now, int nodeCount) {
        if (now - windowStartNanos >= WINDOW_NANOS) {
            endWindow(now, nodeCount);
        }
        if (activeCount >= limit) {
            hasRefused = true;
            return false;
        }
        activeCount++;
        return true;
    }

    void release() {
        activeCount--;
    }

    /** Records the latency of a cheap query that succeeded or timed out; that of any other says nothing about load. */
    void recordLatency(long latencyNanos) {
        latencySumNanos += latencyNanos;
        sampleCount++;
    }

    private void endWindow(long now, int nodeCount) {
        long elapsedNanos = now - windowStartNanos;
        boolean isSlow = latencySumNanos > sampleCount * OVERLOAD_LATENCY_NANOS && elapsedNanos < 2 * WINDOW_NANOS;
        // Slow queries end in batches, with windows in between in which none does.
        boolean isUndecided = sampleCount == 0 && activeCount >= MIN_LIMIT;
        if (!isUndecided) {
            slowWindowCount = isSlow ? slowWindowCount + 1 : 0;
        }
        boolean staysOverloaded = limit < MAX_LIMIT && hasRefused && elapsedNanos < 2 * WINDOW_NANOS;
        boolean isOverloaded = staysOverloaded || slowWindowCount >= OVERLOAD_WINDOW_COUNT;
        // Queries on an unavailable range also cause refusals, which must not keep the floor low for the others (P4).
        boolean hasRecovered = sampleCount > 0 && !isSlow;
        hasExceededMaxLatency = isOverloaded
                && !hasRecovered
                && (hasExceededMaxLatency || latencySumNanos > sampleCount * MAX_LATENCY_NANOS);
        if (isOverloaded) {
            long minimum = MIN_CLUSTER_LIMIT / Math.max(1, nodeCount);
            if (hasExceededMaxLatency) {
                minimum = Math.min(minimum, sampleCount * (MAX_LATENCY_NANOS / 2) / elapsedNanos);
            }
            limit = Math.clamp(
                    Math.max(minimum, sampleCount * TARGET_LATENCY_NANOS / elapsedNanos), MIN_LIMIT, MAX_LIMIT - 1);
        } else {
            limit = MAX_LIMIT;
        }
        windowStartNanos = now;
        latencySumNanos = 0;
        sampleCount = 0;
        hasRefused = false;
    }
}
