package io.orthant.server.coordinator.read.fanout;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.HedgePolicy;
import io.orthant.server.coordinator.read.quorum.HedgeRule;
import io.orthant.server.rpc.FailureDetector;

/**
 * Replaces a delegate that does not answer probes. A substitute starts its own rounds, which share no frame with the others,
 * so replacing delegates that are merely late multiplies the messages that made them late. See journal/fan-out.md.
 */
final class DelegateHedgeRule implements HedgeRule {
    /** Above the scheduling delays of a busy node; in between, the timeout grows with the latency of the whole cluster. */
    private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(30);

    private static final long MAX_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

    /**
     * The usual latency may stem from an outage that is over. A query can meet one failed node as its root and as its aggregator,
     * so twice the sum of the probe's delay and its timeout must stay well below 1 s.
     */
    private static final long MAX_USUAL_NANOS = MILLISECONDS.toNanos(100);

    /** After the loss of a zone, a query waits for the probe of its root and then for that of an aggregator. */
    private static final long MIN_USUAL_NANOS = MILLISECONDS.toNanos(20);

    /** When the substitute is late too, the cause is usually load, which each further delegate would increase. */
    private static final long SUBSTITUTE_SILENCE_NANOS = MILLISECONDS.toNanos(600);

    /**
     * A delegate that answers probes hedges its own requests, so it is usually late because its cell is overloaded, and a second
     * delegate would double that load. Beyond this delay it may rather be cut off from its cell.
     */
    private static final long FAR_BEHIND_NANOS = MILLISECONDS.toNanos(1_000);

    /** Bulk work can wait, and its delegate may be accepting hundreds of connections. */
    private static final long BULK_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_000);

    private final FailureDetector detector;

    DelegateHedgeRule(FailureDetector detector) {
        this.detector = detector;
    }

    @Override
    public Decision decideHedge(Batch batch, HedgePolicy.Attempt attempt, Timing timing) {
        String nodeId = attempt.getNodeId();
        if (batch.getMode().isBulk()) {
            return detector.isProbeOverdue(nodeId, BULK_TIMEOUT_NANOS) ? Decision.HEDGE : Decision.WAIT;
        }
        // If most aggregators fail at once, no median comes.
        long usualNanos =
                timing.hasMedian() ? timing.expectedNanos() : Math.max(timing.typicalNanos(), MIN_USUAL_NANOS);
        if (!batch.isInBurst() && timing.isProbeDue(Math.min(usualNanos, MAX_USUAL_NANOS))) {
            detector.probeLateNode(nodeId, timing.ageNanos());
        }
        // One slow probe must not repeat the whole backlog of an overloaded cell.
        if (isUnresponsive(nodeId, attempt.isSubstitute(), timing.typicalNanos(), timing.ageNanos())) {
            return Decision.HEDGE;
        }
        boolean isFarBehind =
                timing.ageNanos() > 4 * Math.max(timing.expectedNanos(), timing.typicalNanos()) + FAR_BEHIND_NANOS;
        return isFarBehind && !attempt.isSubstitute() ? Decision.HEDGE_WITH_TOKEN : Decision.WAIT;
    }

    /** @param ageNanos of the request, or 0 before it is sent */
    boolean isUnresponsive(String nodeId, boolean isSubstitute, long typicalNanos, long ageNanos) {
        if (isSubstitute) {
            // isSuspected probes the node, which lets a silent substitute return.
            return detector.isSilent(nodeId, SUBSTITUTE_SILENCE_NANOS) && detector.isSuspected(nodeId);
        }
        if (!detector.isProbeOverdue(
                nodeId, Math.clamp(Math.max(typicalNanos, ageNanos / 3), MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS))) {
            return false;
        }
        // In an overload all probes are slow. A delegate then stays unless it causes most of the latency, or falls
        // silent.
        long silenceNanos =
                Math.clamp(2 * detector.getRoundTripNanos(nodeId), MAX_TIMEOUT_NANOS, SUBSTITUTE_SILENCE_NANOS);
        return detector.isProbeOverdue(nodeId, typicalNanos * 2 / 3) || detector.isSilent(nodeId, silenceNanos);
    }
}
