package io.orthant.server.replica;

import io.orthant.server.replica.RecoveryMessages.RecoveryReply;
import java.util.Collection;
import java.util.Comparator;

/**
 * The lowest values from which a range continues after {@code --accept-data-loss}. They follow the wall clock, because a disk can be
 * rolled back to before an earlier recovery that no reachable node knows of (journal/bug-second-accepted-loss.md).
 *
 * @param millis since {@link #EPOCH_MILLIS}
 */
record RecoveryFloor(long millis) {
    static final RecoveryFloor NONE = new RecoveryFloor(0);

    /** 2025-01-01T00:00:00Z. */
    private static final long EPOCH_MILLIS = 1_735_689_600_000L;

    /** About 32 years. It keeps replica IDs below 2^30, terms below 2^49 and operation IDs below 2^54, whatever a clock shows. */
    private static final long MAX_MILLIS = 1_000_000_000_000L;

    private static final int TERM_SHIFT = 9;

    /**
     * Uses the latest {@link RecoveryClock} among the nodes that have the option, or else among all. A rolled-back node needs the option at each
     * recovery, so the skew of the other clocks does not reorder two of them.
     */
    static RecoveryFloor create(Collection<RecoveryReply> replies) {
        RecoveryReply latest = replies.stream()
                .max(Comparator.comparing(RecoveryReply::acceptsDataLoss)
                        .thenComparingLong(RecoveryReply::wallClockMillis))
                .orElseThrow();
        return ofWallClockMillis(latest.wallClockMillis());
    }

    static RecoveryFloor ofWallClockMillis(long wallClockMillis) {
        return new RecoveryFloor(Math.clamp(wallClockMillis - EPOCH_MILLIS, 0, MAX_MILLIS));
    }

    /** The inverse of {@link #getTerm}, as a time since 1970. */
    static long toWallClockMillis(long generation) {
        return EPOCH_MILLIS + (generation >> TERM_SHIFT);
    }

    /** Also the floor of the generation and of the metadata version. It rises by their margins of 2^20 in about 2 s. */
    long getTerm() {
        return millis << TERM_SHIFT;
    }

    long getOperationId() {
        return millis << 14;
    }

    int getReplicaId() {
        return (int) (millis / 1000);
    }
}
