package io.orthant.server.coordinator.read.quorum;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orthant.server.placement.cluster.Route;
import io.orthant.server.rpc.FailureDetector;
import io.orthant.server.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The voters for which a round has waited in vain, so that later rounds need not wait again. It pings the nodes that are down, and
 * forgets each as soon as it answers. Only the event loop may call it. See journal/lost-range-verdicts.md.
 */
final class LostVoters {
    private static final long PING_PERIOD_NANOS = MILLISECONDS.toNanos(50);

    /** A longer gap between two pings is a pause of this node, during which the voters may have returned. */
    private static final long MAX_PING_GAP_NANOS = MILLISECONDS.toNanos(400);

    /** How long a verdict outlives the last round that it has failed. */
    private static final long EXPIRY_NANOS = SECONDS.toNanos(10);

    /** A voter that responds without attesting. Its admission raises the generation. */
    private record Decliner(String nodeId, long rangeId, long generation) {
        Decliner(String nodeId, Route route) {
            this(nodeId, route.getRangeId(), route.descriptor().getGeneration());
        }
    }

    private final EventLoop loop;
    private final FailureDetector detector;
    private final Map<String, Long> expiryNanosByDownNodeId = new LinkedHashMap<>();
    private final Map<Decliner, Long> expiryNanosByDecliner = new HashMap<>();
    private long lastRenewalNanos;
    private boolean isRenewing;

    LostVoters(EventLoop loop, FailureDetector detector) {
        this.loop = loop;
        this.detector = detector;
    }

    void recordDownNode(String nodeId) {
        startRenewals();
        expiryNanosByDownNodeId.put(nodeId, loop.getNanoTime() + EXPIRY_NANOS);
    }

    void recordDecliner(String nodeId, Route route) {
        startRenewals();
        expiryNanosByDecliner.put(new Decliner(nodeId, route), loop.getNanoTime() + EXPIRY_NANOS);
    }

    boolean isEmpty() {
        return !isRenewing;
    }

    boolean isKnownDown(String nodeId) {
        return expiryNanosByDownNodeId.containsKey(nodeId) && !isOverdue();
    }

    boolean isKnownDecliner(String nodeId, Route route) {
        return expiryNanosByDecliner.containsKey(new Decliner(nodeId, route)) && !isOverdue();
    }

    private boolean isOverdue() {
        return loop.getNanoTime() - lastRenewalNanos > MAX_PING_GAP_NANOS;
    }

    private void startRenewals() {
        if (!isRenewing) {
            isRenewing = true;
            scheduleRenewal();
        }
    }

    private void scheduleRenewal() {
        lastRenewalNanos = loop.getNanoTime();
        loop.schedule(PING_PERIOD_NANOS, this::renewVerdicts);
    }

    private void renewVerdicts() {
        long now = loop.getNanoTime();
        boolean isOverdue = isOverdue();
        expiryNanosByDecliner.values().removeIf(expiryNanos -> isOverdue || now - expiryNanos >= 0);
        expiryNanosByDownNodeId
                .entrySet()
                .removeIf(entry -> isOverdue || now - entry.getValue() >= 0 || !detector.isDown(entry.getKey()));
        expiryNanosByDownNodeId.keySet().forEach(detector::pingDownNode);
        isRenewing = !expiryNanosByDownNodeId.isEmpty() || !expiryNanosByDecliner.isEmpty();
        if (isRenewing) {
            scheduleRenewal();
        }
    }
}
