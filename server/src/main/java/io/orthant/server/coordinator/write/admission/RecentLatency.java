package io.orthant.server.coordinator.write.admission;

import io.orthant.server.coordinator.write.dispatch.PeerMonitor;

/** The latency to expect of the next write. It follows a rise at once, since the next writes will take even longer. */
final class RecentLatency {
    private static final int SAMPLE_DIVISOR = 4;

    private long nanos;

    void recordSuccess(long latencyNanos) {
        long sampleNanos = Math.min(latencyNanos, PeerMonitor.LONG_SILENCE_NANOS);
        nanos = Math.max(sampleNanos, nanos + (sampleNanos - nanos) / SAMPLE_DIVISOR);
    }

    /** Returns at most {@link PeerMonitor#LONG_SILENCE_NANOS}. */
    long getNanos() {
        return nanos;
    }
}
