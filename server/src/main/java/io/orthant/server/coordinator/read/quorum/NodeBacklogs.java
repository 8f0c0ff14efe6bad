package io.orthant.server.coordinator.read.quorum;

import io.orthant.raft.Member;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.rpc.FailureDetector;
import io.orthant.server.placement.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tracks the evaluations that this coordinator awaits from each node, and diverts ranges from a node that falls behind. A
 * garbage collection or a compaction halves a small machine's capacity for about a second, which is over before
 * {@link EvaluatorBalancer} reacts, and a hedge would repeat work that is already queued. See journal/backlogs.md.
 */
final class NodeBacklogs {
    /** Above a follower's delay and the usual differences between nodes, so that ranges normally stay where they are. */
    private static final long MIN_GAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(6);

    /** A node reports more while it is suspected, has just started, or is busy with the work of other coordinators. */
    private static final double HIGH_BUSY_SHARE = 0.8;

    /** Such a node is avoided but not excluded. After the loss of a zone it may be the only alternative to a much slower one. */
    private static final long BUSY_TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Every count of the cell waits for this node's event loop, so its workers get a range only for a large gain. */
    private static final long OWN_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** Those workers also yield to the loop, which their rare evaluations do not show in time. */
    private static final int OWN_COST_FACTOR = 2;

    /** Several rounds' worth. */
    private static final long LONG_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /** The work of one round on one node. */
    private static final class Share {
        final long startNanos;
        long costNanos;

        Share(long startNanos) {
            this.startNanos = startNanos;
        }
    }

    /** The shares of one round. */
    final class Reservation {
        private final int jobCount;
        private final long startNanos;
        private final Map<String, Share> sharesByNodeId = new HashMap<>();

        private Reservation(int jobCount, long startNanos) {
            this.jobCount = jobCount;
            this.startNanos = startNanos;
        }

        /** Adds a range of the pass that starts at {@code now}. */
        void addRange(Route route, String nodeId, long now) {
            getShare(nodeId, now).costNanos += estimateCost(route, nodeId);
        }

        /** Returns the voter that should finish the range first. It must have been added for {@code usualNodeId}. */
        String divertRange(Route route, String usualNodeId) {
            String best = usualNodeId;
            long limitNanos = getBacklogNanos(usualNodeId, startNanos) - MIN_GAIN_NANOS;
            if (limitNanos <= 0) {
                return usualNodeId;
            }
            for (Member voter : route.descriptor().configuration().getVoters()) {
                long finishNanos = getBacklogNanos(voter.nodeId(), startNanos) + estimateCost(route, voter.nodeId());
                if (finishNanos >= limitNanos || detector.isProbeOverdue(voter.nodeId(), BUSY_TARGET_NANOS)) {
                    continue;
                }
                finishNanos +=
                        balancer.getBusyShare(voter.nodeId(), startNanos) < HIGH_BUSY_SHARE ? 0 : BUSY_TARGET_NANOS;
                if (finishNanos < limitNanos) {
                    best = voter.nodeId();
                    limitNanos = finishNanos;
                }
            }
            getShare(usualNodeId, startNanos).costNanos -= estimateCost(route, usualNodeId);
            addRange(route, best, startNanos);
            return best;
        }

        /** Ends the share of a node that has responded. */
        void releaseShare(String nodeId) {
            Share share = sharesByNodeId.remove(nodeId);
            if (share != null) {
                getOpenShares(nodeId).remove(share);
            }
        }

        void releaseAll() {
            List.copyOf(sharesByNodeId.keySet()).forEach(this::releaseShare);
        }

        void recordCosts(String nodeId, List<Evaluation> evaluations, long now) {
            costs.recordEvaluations(nodeId, evaluations, jobCount, now);
        }

        private long estimateCost(Route route, String nodeId) {
            return costs.estimateNanos(route.getRangeId(), nodeId, jobCount, startNanos)
                    * (nodeId.equals(ownNodeId) ? OWN_COST_FACTOR : 1);
        }

        private Share getShare(String nodeId, long now) {
            return sharesByNodeId.computeIfAbsent(nodeId, _ -> {
                Share share = new Share(now);
                getOpenShares(nodeId).add(share);
                return share;
            });
        }
    }

    private final EvaluatorBalancer balancer;
    private final Map<String, List<Share>> openSharesByNodeId = new HashMap<>();
    private final EvaluationCosts costs = new EvaluationCosts();
    private final FailureDetector detector;
    private final String ownNodeId;

    NodeBacklogs(String ownNodeId, EvaluatorBalancer balancer, FailureDetector detector) {
        this.detector = detector;
        this.ownNodeId = ownNodeId;
        this.balancer = balancer;
    }

    Reservation createReservation(int jobCount, long now) {
        return new Reservation(jobCount, now);
    }

    boolean hasLongBacklog(String nodeId, long now) {
        return getBacklogNanos(nodeId, now) > LONG_BACKLOG_NANOS;
    }

    /** Returns whether the backlog of {@code nodeId} is long, and over half of that of {@code lateNodeId}. */
    boolean hasComparableBacklog(String nodeId, String lateNodeId, long now) {
        return getBacklogNanos(nodeId, now) > Math.max(LONG_BACKLOG_NANOS, getBacklogNanos(lateNodeId, now) / 2);
    }

    /** Returns whether at most a quarter of the nodes have a long backlog, so that a hedge would use idle processors. */
    boolean hasSpareCapacity(long now) {
        int backloggedCount = 0;
        for (String nodeId : openSharesByNodeId.keySet()) {
            backloggedCount += hasLongBacklog(nodeId, now) ? 1 : 0;
        }
        return 4 * backloggedCount <= openSharesByNodeId.size();
    }

    /** The age of the oldest share stands for what the costs miss, such as a slow processor or a slow network. */
    private long getBacklogNanos(String nodeId, long now) {
        List<Share> shares = getOpenShares(nodeId);
        long backlogNanos = shares.isEmpty() ? 0 : now - shares.getFirst().startNanos;
        for (Share share : shares) {
            backlogNanos += share.costNanos;
        }
        return backlogNanos + (nodeId.equals(ownNodeId) ? OWN_BACKLOG_NANOS : 0);
    }

    private List<Share> getOpenShares(String nodeId) {
        return openSharesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>());
    }
}
