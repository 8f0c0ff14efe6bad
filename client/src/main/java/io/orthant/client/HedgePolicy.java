package io.orthant.client;

import java.util.Arrays;

/** Decides when a request of one kind is late, and limits how many are hedged. Thread-safe. */
final class HedgePolicy {
    /** Recent enough to follow a change of load within a second, and enough for a stable 90th percentile. */
    private static final int SAMPLE_COUNT = 128;

    private static final int SAMPLES_PER_ESTIMATE = 16;

    /** Hedges add at most 10% to the load, so they cannot feed an overload. */
    private static final double TOKENS_PER_REQUEST = 0.1;

    /** Enough to detect a stalled node; after that, its requests are sent again without tokens. */
    private static final double MAX_TOKENS = 10;

    private final RequestKind kind;
    private final long[] latencyNanos = new long[SAMPLE_COUNT];
    private long recordedCount;
    private final TokenBucket tokens = new TokenBucket(MAX_TOKENS);
    private volatile long delayNanos;

    HedgePolicy(RequestKind kind) {
        this.kind = kind;
        delayNanos = kind.initialHedgeDelayNanos;
    }

    /** Returns twice the recent 90th percentile of latency. */
    long getDelayNanos() {
        return delayNanos;
    }

    synchronized void recordSuccess(long attemptNanos) {
        tokens.addTokens(TOKENS_PER_REQUEST);
        latencyNanos[(int) (recordedCount++ % SAMPLE_COUNT)] = attemptNanos;
        if (recordedCount % SAMPLES_PER_ESTIMATE == 0) {
            long[] sorted = Arrays.copyOf(latencyNanos, (int) Math.min(recordedCount, SAMPLE_COUNT));
            Arrays.sort(sorted);
            delayNanos = Math.max(kind.minHedgeDelayNanos, 2 * sorted[sorted.length * 9 / 10]);
        }
    }

    boolean tryAcquireToken() {
        return tokens.tryAcquireToken();
    }

    /** Returns the token of a hedge that exposed a failed node, since it added no load. */
    void refundToken() {
        tokens.addTokens(1);
    }
}
