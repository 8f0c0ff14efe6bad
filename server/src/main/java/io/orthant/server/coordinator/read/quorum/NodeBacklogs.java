package io.orthant.server.coordinator.read.quorum;

import io.orthant.raft.Member;
import io.orthant.server.coordinator.read.protocol.Evaluation;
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
    private static final double MAX_TARGET_BUSY_SHARE = 0.8;

    /** Queries differ in cost by a factor of ten, so the cost of a range is averaged over about this many rounds. */
    private static final int COST_SAMPLE_COUNT = 8;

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

        void addRange(Route route, String nodeId) {
            getShare(nodeId).costNanos += estimateCost(route);
        }

        /** Returns the voter that should finish the range first. It must have been added for {@code usualNodeId}. */
        String divertRange(Route route, String usualNodeId) {
            long costNanos = estimateCost(route);
            String best = usualNodeId;
            long limitNanos = getBacklogNanos(usualNodeId, startNanos) - costNanos - MIN_GAIN_NANOS;
            if (limitNanos <= 0) {
                return usualNodeId;
            }
            for (Member voter : route.descriptor().configuration().getVoters()) {
                long backlogNanos = getBacklogNanos(voter.nodeId(), startNanos);
                if (backlogNanos < limitNanos
                        && balancer.getBusyShare(voter.nodeId(), startNanos) < MAX_TARGET_BUSY_SHARE) {
                    best = voter.nodeId();
                    limitNanos = backlogNanos;
                }
            }
            getShare(usualNodeId).costNanos -= costNanos;
            getShare(best).costNanos += costNanos;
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

        void recordCosts(List<Evaluation> evaluations) {
            for (Evaluation evaluation : evaluations) {
                jobCostsByRangeId.merge(
                        evaluation.descriptor().getRangeId(),
                        evaluation.costNanos() / jobCount,
                        (average, sample) -> average + (sample - average) / COST_SAMPLE_COUNT);
            }
        }

        private long estimateCost(Route route) {
            return jobCount * jobCostsByRangeId.getOrDefault(route.getRangeId(), 0L);
        }

        private Share getShare(String nodeId) {
            return sharesByNodeId.computeIfAbsent(nodeId, _ -> {
                Share share = new Share(startNanos);
                getOpenShares(nodeId).add(share);
                return share;
            });
        }
    }

    private final EvaluatorBalancer balancer;
    private final Map<String, List<Share>> openSharesByNodeId = new HashMap<>();
    private final Map<Long, Long> jobCostsByRangeId = new HashMap<>();

    NodeBacklogs(EvaluatorBalancer balancer) {
        this.balancer = balancer;
    }

    Reservation createReservation(int jobCount, long now) {
        return new Reservation(jobCount, now);
    }

    /** The age of the oldest share stands for what the costs miss, such as a slow processor or a slow network. */
    private long getBacklogNanos(String nodeId, long now) {
        List<Share> shares = getOpenShares(nodeId);
        long backlogNanos = shares.isEmpty() ? 0 : now - shares.getFirst().startNanos;
        for (Share share : shares) {
            backlogNanos += share.costNanos;
        }
        return backlogNanos;
    }

    private List<Share> getOpenShares(String nodeId) {
        return openSharesByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>());
    }
}
