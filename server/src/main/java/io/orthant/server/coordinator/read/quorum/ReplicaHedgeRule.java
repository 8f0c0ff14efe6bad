package io.orthant.server.coordinator.read.quorum;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.server.rpc.FailureDetector;

/**
 * Hedges a frame to a replica's node. A node is late relative to the others in the same round, so a burst or an expensive
 * query, which delays all of them, causes no hedge. See journal/hedging.md.
 */
final class ReplicaHedgeRule implements HedgeRule {
    /** Under load, scheduling delays look like silence. */
    static final long MIN_SILENCE_NANOS = MILLISECONDS.toNanos(20);

    private static final long MAX_SILENCE_NANOS = MILLISECONDS.toNanos(60);

    /** In an overload, a node may be silent for the usual latency divided by this. */
    private static final int OVERLOAD_SILENCE_DIVISOR = 4;

    /** A node that is suspected for its slow workers still attests at once. */
    private static final long ATTESTER_SILENCE_NANOS = MILLISECONDS.toNanos(5);

    private final FailureDetector detector;

    ReplicaHedgeRule(FailureDetector detector) {

        this.detector = detector;
    }

    /**
     * Returns how long a suspected node keeps its ranges; 0 except in a burst or an overload. Both delay probes, and the other
     * replicas would take longer for the node's share than that delay.
     */
    static long getToleratedSilenceNanos(Batch batch, long typicalNanos) {
        long overloadNanos = typicalNanos / OVERLOAD_SILENCE_DIVISOR;
        return batch.isInBurst() || overloadNanos > MAX_SILENCE_NANOS ? Math.max(MAX_SILENCE_NANOS, overloadNanos) : 0;
    }

    @Override
    public Decision decideHedge(Batch batch, HedgePolicy.Attempt attempt, Timing timing) {
        String nodeId = attempt.getNodeId();
        if (!batch.isInBurst() && timing.hasMedian() && timing.isProbeDue(timing.expectedNanos())) {
            detector.probeLateNode(nodeId, timing.ageNanos());
        }
        boolean isSuspected = detector.isSuspected(nodeId);
        long silenceNanos = Math.max(
                getToleratedSilenceNanos(batch, timing.typicalNanos()),
                Math.clamp(2 * timing.typicalNanos(), MIN_SILENCE_NANOS, MAX_SILENCE_NANOS));
        if (isSuspected && detector.isSilent(nodeId, attempt.isExpensive() ? silenceNanos : ATTESTER_SILENCE_NANOS)) {
            return Decision.HEDGE;
        }
        if (batch.isInBurst()) {
            // The nodes that answered before the burst reached them make all others look late.
            return Decision.WAIT;
        }
        // A hedge takes about as long as a request usually does, so an earlier one would seldom finish first.
        boolean isOverdue =
                timing.ageNanos() > 2 * (timing.hasMedian() ? timing.expectedNanos() : timing.typicalNanos());
        if ((isSuspected && isOverdue) || timing.isStraggler(batch)) {
            return attempt.isExpensive() ? Decision.HEDGE_WITH_TOKEN : Decision.HEDGE;
        }
        return Decision.WAIT;
    }
}
