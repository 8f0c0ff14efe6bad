package io.orthant.server.coordinator.read.quorum;

import io.orthant.server.coordinator.read.protocol.Evaluation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Estimates the time of an evaluation as the cost of its range times the current slowdown of its node. Machines differ by a
 * factor of two, and a collector, a compiler or the host can take most of a small one. See journal/backlogs.md.
 */
final class EvaluationCosts {
    /** Queries differ in cost by a factor of ten, and a node's slowdown must absorb a change before its ranges' costs do. */
    private static final int RANGE_SAMPLE_COUNT = 256;

    /** Shorter than a garbage collection. A node that gets no work returns to a slowdown of 1 within about a second. */
    private static final double SLOWDOWN_WINDOW_NANOS = (double) TimeUnit.MILLISECONDS.toNanos(300);

    /** Counts as this much work without slowdown, so that a single short evaluation decides nothing. */
    private static final double PRIOR_NANOS = (double) TimeUnit.MILLISECONDS.toNanos(2);

    private static final class RangeCost {
        double jobNanos;
        int sampleCount;
    }

    /** Exponentially weighted sums of a node's measured times, and of the costs of the same work. */
    private static final class NodeTimes {
        double measuredNanos;
        double nominalNanos;
        long updatedNanos;

        NodeTimes(long now) {
            updatedNanos = now;
        }

        double getSlowdown() {
            return (measuredNanos + PRIOR_NANOS) / (nominalNanos + PRIOR_NANOS);
        }
    }

    private final Map<Long, RangeCost> costsByRangeId = new HashMap<>();
    private final Map<String, NodeTimes> timesByNodeId = new HashMap<>();

    void recordEvaluations(String nodeId, List<Evaluation> evaluations, int jobCount, long now) {
        NodeTimes times = getCurrentTimes(nodeId, now);
        double slowdown = times.getSlowdown();
        for (Evaluation evaluation : evaluations) {
            RangeCost cost =
                    costsByRangeId.computeIfAbsent(evaluation.descriptor().getRangeId(), _ -> new RangeCost());
            double measuredNanos = (double) evaluation.costNanos();
            cost.sampleCount = Math.min(cost.sampleCount + 1, RANGE_SAMPLE_COUNT);
            cost.jobNanos += (measuredNanos / jobCount / slowdown - cost.jobNanos) / cost.sampleCount;
            times.measuredNanos += measuredNanos;
            times.nominalNanos += cost.jobNanos * jobCount;
        }
    }

    /** Returns 0 for a range that has not been evaluated yet. */
    long estimateNanos(long rangeId, String nodeId, int jobCount, long now) {
        RangeCost cost = costsByRangeId.get(rangeId);
        return cost == null
                ? 0
                : (long)
                        (jobCount * cost.jobNanos * getCurrentTimes(nodeId, now).getSlowdown());
    }

    private NodeTimes getCurrentTimes(String nodeId, long now) {
        NodeTimes times = timesByNodeId.computeIfAbsent(nodeId, _ -> new NodeTimes(now));
        if (now - times.updatedNanos > 0) {
            double weight = StrictMath.exp((double) (times.updatedNanos - now) / SLOWDOWN_WINDOW_NANOS);
            times.measuredNanos *= weight;
            times.nominalNanos *= weight;
            times.updatedNanos = now;
        }
        return times;
    }
}
