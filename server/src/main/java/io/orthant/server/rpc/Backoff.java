package io.orthant.server.rpc;

/** The delays between the attempts of a request: {@code initialNanos}, doubled with each attempt, up to {@code maxNanos}. */
public record Backoff(long initialNanos, long maxNanos) {
    public Backoff {
        if (initialNanos <= 0 || maxNanos < initialNanos) {
            throw new IllegalArgumentException("initialNanos=" + initialNanos + " must be in [1, " + maxNanos + "]");
        }
    }

    public static Backoff ofPeriod(long periodNanos) {
        return new Backoff(periodNanos, periodNanos);
    }

    /** Returns the delay after the attempt with {@code attemptIndex}, which is 0 for the first. */
    public long getDelayNanos(int attemptIndex) {
        return attemptIndex >= Long.numberOfLeadingZeros(initialNanos)
                ? maxNanos
                : Math.min(initialNanos << attemptIndex, maxNanos);
    }
}
