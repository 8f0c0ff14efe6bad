package io.orthant.server.placement.controller;

import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * The last time at which a controller certainly had no successor. Its replica's role does not show that, since a deposed leader
 * keeps the role for a while after a pause. An instance serves one term.
 */
final class LeadershipConfirmation {
    private final EventLoop loop;
    private final LocalReplica systemReplica;

    /** 0 while no round is pending. */
    private long pendingRound;

    private long pendingRoundStartNanos;
    private @Nullable Long confirmedNanos;

    LeadershipConfirmation(EventLoop loop, LocalReplica systemReplica) {
        this.loop = loop;
        this.systemReplica = systemReplica;
    }

    /** Starts the next round once a majority has echoed the pending one. */
    void advanceRound() {
        recordConfirmedRound();
        if (pendingRound == 0) {
            pendingRoundStartNanos = loop.getNanoTime();
            pendingRound = systemReplica.startLeaderRound();
        }
    }

    /**
     * Returns a lower bound of that time on the clock of another node, or null if no round is confirmed yet.
     *
     * @param sendNanos when that node sent a message that has arrived here, on its clock
     */
    @Nullable
    Long findConfirmedNanos(long sendNanos) {
        recordConfirmedRound();
        return confirmedNanos == null ? null : sendNanos - (loop.getNanoTime() - confirmedNanos);
    }

    private void recordConfirmedRound() {
        if (pendingRound != 0 && systemReplica.getConfirmedLeaderRound() >= pendingRound) {
            confirmedNanos = pendingRoundStartNanos;
            pendingRound = 0;
        }
    }
}
