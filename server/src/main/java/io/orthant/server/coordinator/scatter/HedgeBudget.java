package io.orthant.server.coordinator.scatter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Limits the work that is repeated although its node still responds, so that hedges cannot feed an overload. */
public final class HedgeBudget {
    private static final double TOKENS_PER_REQUEST = 0.1;

    /** Covers the requests that are in flight to a node when it slows down, several times over. */
    private static final double MAX_TOKENS = 16;

    /** When a typical request takes this long, every node has a queue, and a hedge only lengthens another one. */
    private static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(100);

    private double tokens = MAX_TOKENS;

    public void recordRequest(long typicalLatencyNanos) {
        if (typicalLatencyNanos < OVERLOAD_NANOS) {
            tokens = Math.min(MAX_TOKENS, tokens + TOKENS_PER_REQUEST);
        }
    }

    public boolean tryTakeToken() {
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }
}
