package io.orthant.server.coordinator.read.quorum;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.server.coordinator.read.rpc.FailureDetector;
import java.util.function.BooleanSupplier;

/**
 * Hedges a frame to a replica's node. A node is late relative to the others in the same round, so a burst or an expensive
 * query, which delays all of them, causes no hedge. See journal/hedging.md.
 */
final class ReplicaHedgeRule implements HedgeRule {
    /** Under load, scheduling delays look like silence. */
    static final long MIN_SILENCE_NANOS = MILLISECONDS.toNanos(20);

    static final long MAX_SILENCE_NANOS = MILLISECONDS.toNanos(60);

    /** A node that is suspected for its slow workers still attests at once. */
    private static final long ATTESTER_SILENCE_NANOS = MILLISECONDS.toNanos(5);

    private final FailureDetector detector;

    private final BooleanSupplier hasSpareCapacity;

    /** @param hasSpareCapacity whether most nodes are known to have no backlog */
    ReplicaHedgeRule(FailureDetector detector, BooleanSupplier hasSpareCapacity) {
        this.hasSpareCapacity = hasSpareCapacity;
        this.detector = detector;
    }

    @Override
    public Decision decideHedge(Batch batch, HedgePolicy.Attempt attempt, Timing timing) {
        String nodeId = attempt.getNodeId();
        if (!batch.isInBurst() && timing.hasMedian() && timing.isProbeDue(timing.expectedNanos())) {
            detector.probeLateNode(nodeId, timing.ageNanos());
        }
        boolean isSuspected = detector.isSuspected(nodeId);
        long silenceNanos = batch.isInBurst()
                ? MAX_SILENCE_NANOS
                : Math.clamp(2 * timing.typicalNanos(), MIN_SILENCE_NANOS, MAX_SILENCE_NANOS);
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
            return attempt.isExpensive() && !(batch.getMode() == Query.Mode.SHARED && hasSpareCapacity.getAsBoolean())
                    ? Decision.HEDGE_WITH_TOKEN
                    : Decision.HEDGE;
        }
        return Decision.WAIT;
    }
}
