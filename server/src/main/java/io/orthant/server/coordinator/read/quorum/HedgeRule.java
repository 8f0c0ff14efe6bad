package io.orthant.server.coordinator.read.quorum;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** Decides whether an open request should be repeated on another node. */
public interface HedgeRule {
    enum Decision {
        WAIT,
        /** The node does no work, or the request is cheap, so a hedge adds no load. */
        HEDGE,
        HEDGE_WITH_TOKEN
    }

    /**
     * The age of a request and what it is compared with, in observed time.
     *
     * @param expectedNanos the median response of its round, or -1 until half of the responses are in
     * @param typicalNanos the moving average of the medians of earlier rounds
     */
    record Timing(long ageNanos, long expectedNanos, long typicalNanos) {
        private static final long PROBE_SLACK_NANOS = MILLISECONDS.toNanos(2);

        /** Loads differ by 2x normally, so a straggler is this far behind three times the median. */
        private static final long STRAGGLER_SLACK_NANOS = MILLISECONDS.toNanos(20);

        public boolean hasMedian() {
            return expectedNanos >= 0;
        }

        public boolean isProbeDue(long usualNanos) {
            return ageNanos > usualNanos + usualNanos / 2 + PROBE_SLACK_NANOS;
        }

        /** Bulk work waits behind interactive work, so its delay says little about a node. */
        boolean isStraggler(Batch batch) {
            return !batch.getMode().isBulk() && hasMedian() && ageNanos > 3 * expectedNanos + STRAGGLER_SLACK_NANOS;
        }
    }

    /** Runs on every tick for each awaited request, and may probe its node. */
    Decision decideHedge(Batch batch, HedgePolicy.Attempt attempt, Timing timing);
}
