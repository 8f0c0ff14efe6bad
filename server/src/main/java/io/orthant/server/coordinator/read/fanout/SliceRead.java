package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.coordinator.read.quorum.Hop.Attempt;
import io.orthant.server.coordinator.scatter.FailureDetector;
import io.orthant.server.coordinator.scatter.FailureDetector.Health;
import io.orthant.server.coordinator.scatter.Scatter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests of one round for one slice, and the choice of the next delegate. */
final class SliceRead {
    final Scope scope;
    boolean isDone;

    private final Scatter scatter;
    private final List<String> untriedNodeIds;
    private final List<Attempt> attempts = new ArrayList<>(1);

    /** @param candidates in order of preference, and in different zones */
    SliceRead(Scatter scatter, Scope scope, List<String> candidates) {
        this.scatter = scatter;
        this.scope = scope;
        untriedNodeIds = new ArrayList<>(candidates);
    }

    void addAttempt(Attempt attempt) {
        attempts.add(attempt);
        untriedNodeIds.remove(attempt.getNodeId());
    }

    boolean isOnSchedule() {
        return isDone || (attempts.getLast().isAwaited() && !attempts.getLast().isStalled());
    }

    /**
     * Returns the node that should get the slice in addition to the earlier ones, or null if the round should wait. It must be
     * healthier than those, so an overload that delays all candidates repeats nothing. The last resort is this node (I7).
     */
    @Nullable
    String chooseDelegate(String ownNodeId) {
        if (indicatesLostMajority()) {
            return null;
        }
        Health bestOpenHealth = Health.DOWN;
        for (Attempt attempt : attempts) {
            if (attempt.isOpen() && !attempt.isStalled() && !attempt.isOverdue()) {
                Health health = scatter.detector().checkHealth(attempt.getNodeId());
                bestOpenHealth = health.compareTo(bestOpenHealth) < 0 ? health : bestOpenHealth;
            }
        }
        String nodeId = scatter.grid().chooseDelegate(untriedNodeIds);
        if (nodeId != null) {
            return scatter.detector().checkHealth(nodeId).compareTo(bestOpenHealth) < 0 ? nodeId : null;
        }
        boolean isReadingItself = attempts.stream()
                .anyMatch(attempt -> attempt.isOpen() && attempt.getNodeId().equals(ownNodeId));
        return bestOpenHealth == Health.DOWN && !isReadingItself ? ownNodeId : null;
    }

    /** Returns whether the candidates of two zones have failed this node, which the loss of one zone cannot explain. */
    boolean isCutOff() {
        FailureDetector detector = scatter.detector();
        long failedCount = untriedNodeIds.stream().filter(detector::isStopped).count()
                + attempts.stream()
                        .filter(attempt -> attempt.isStalled() || detector.isStopped(attempt.getNodeId()))
                        .count();
        return failedCount > 1 && !indicatesLostMajority();
    }

    /** If delegates in two zones miss the same majority, further ones would only add load. */
    private boolean indicatesLostMajority() {
        return attempts.size() > 1
                && attempts.stream().filter(Attempt::isStalled).count() > 1;
    }
}
