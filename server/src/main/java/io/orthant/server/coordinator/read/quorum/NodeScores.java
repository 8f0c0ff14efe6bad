package io.orthant.server.coordinator.read.quorum;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.raft.Member;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.runtime.DecayingSum;
import io.orthant.server.runtime.EventLoop;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Predicts when each node would finish more evaluations, from its recent speed and the work that this coordinator awaits from
 * it, and spreads the ranges of a round by that. See journal/evaluator-choice.md.
 */
final class NodeScores {
    /** A unit of work is one count on one range, and each pass over a range adds this many. */
    private static final int UNITS_PER_PASS = 2;

    /** Shorter than a garbage collection. A node that gets no work returns to the average speed within about a second. */
    private static final double WINDOW_NANOS = (double) MILLISECONDS.toNanos(150);

    /** Each node also counts with this much work at the average speed, so that one short evaluation decides nothing. */
    private static final double PRIOR_NANOS = (double) MILLISECONDS.toNanos(2);

    /** A range moves only for this gain, since a follower starts later and may fail rule F. */
    private static final double MIN_GAIN_NANOS = (double) MILLISECONDS.toNanos(6);

    /** A node that is starting or catching up costs one round a retry per this time. */
    private static final long DECLINE_NANOS = MILLISECONDS.toNanos(500);

    /** Several rounds' worth. */
    private static final double LONG_BACKLOG_NANOS = (double) MILLISECONDS.toNanos(30);

    /** Long enough that a steady load does not cross a threshold by chance. */
    private static final long LOAD_WINDOW_NANOS = MILLISECONDS.toNanos(1_000);

    private static final Comparator<Member> BY_NODE_ID = Comparator.comparing(Member::nodeId);

    /** Exponentially weighted sums of evaluation times and of their units. */
    private final class Samples {
        double nanos;
        double unitCount;
        long updatedNanos = loop.getNanoTime();

        void addSample(long sampleNanos, long sampleUnitCount) {
            long now = loop.getNanoTime();
            double weight = StrictMath.exp((double) (updatedNanos - now) / WINDOW_NANOS);
            nanos = nanos * weight + (double) sampleNanos;
            unitCount = unitCount * weight + (double) sampleUnitCount;
            updatedNanos = now;
        }
    }

    private final class Node {
        final Samples samples = new Samples();
        final SequencedSet<Work> openWork = new LinkedHashSet<>();
        long openUnitCount;
        long declineEndNanos = loop.getNanoTime();

        double getNanosPerUnit() {
            double averageNanos = (allSamples.nanos + 1) / (allSamples.unitCount + 1);
            samples.addSample(0, 0);
            return (samples.nanos + PRIOR_NANOS) / (samples.unitCount + PRIOR_NANOS / averageNanos);
        }

        /** The age of the oldest work shows what the speed does not: a stall, or the work of other coordinators. */
        double getBacklogNanos() {
            return openWork.isEmpty()
                    ? 0
                    : (double) (loop.getNanoTime() - openWork.getFirst().startNanos)
                            + (double) openUnitCount * getNanosPerUnit();
        }
    }

    /** The evaluations of one frame. */
    final class Work {
        private final Node node;
        private final long unitCount;
        private final long startNanos = loop.getNanoTime();

        private Work(Node node, long unitCount) {
            this.node = node;
            this.unitCount = unitCount;
        }

        void recordCost(long costNanos) {
            node.samples.addSample(costNanos, unitCount);
            allSamples.addSample(costNanos, unitCount);
            recentCostNanos.addValue((double) costNanos, loop.getNanoTime());
        }

        /** Removes the work from the node's backlog. Repeated calls have no effect. */
        void close() {
            node.openUnitCount -= node.openWork.remove(this) ? unitCount : 0;
        }
    }

    /** When a node would finish the ranges that one round has given it so far, and what another range would add. */
    private static final class Forecast {
        double finishNanos;
        double rangeNanos;
        int offerCount;
    }

    private final EventLoop loop;
    private final ToLongFunction<String> penaltyNanos;
    private final Map<String, Node> nodesById = new HashMap<>();
    private final Samples allSamples;
    private final DecayingSum recentCostNanos;

    /** @param penaltyNanos is added to the backlog of a node that should be avoided */
    NodeScores(EventLoop loop, ToLongFunction<String> penaltyNanos) {
        this.loop = loop;
        this.penaltyNanos = penaltyNanos;
        allSamples = new Samples();
        recentCostNanos = new DecayingSum(LOAD_WINDOW_NANOS, loop.getNanoTime());
    }

    Work startWork(String nodeId, int rangeCount, int jobCount) {
        Work work = new Work(getNode(nodeId), (long) rangeCount * (jobCount + UNITS_PER_PASS));
        work.node.openWork.add(work);
        work.node.openUnitCount += work.unitCount;
        return work;
    }

    /**
     * Replaces elements of {@code evaluatorNodeIds} by voters that would finish the route with that index sooner. Nulls stay.
     * Rounds share passes only where they choose the same node, so each range is first offered to one fixed voter.
     *
     * @param minGainShare a range moves only if that saves this share of its node's time
     */
    void spreadRanges(List<Route> routes, @Nullable String[] evaluatorNodeIds, int jobCount, double minGainShare) {
        Map<String, Forecast> forecasts = new HashMap<>();
        Function<String, Forecast> forecastFactory = nodeId -> createForecast(nodeId, jobCount);
        for (String nodeId : evaluatorNodeIds) {
            if (nodeId != null) {
                Forecast forecast = forecasts.computeIfAbsent(nodeId, forecastFactory);
                forecast.finishNanos += forecast.rangeNanos;
            }
        }
        for (boolean offersAllVoters : new boolean[] {false, true}) {
            for (int index = 0; index < evaluatorNodeIds.length; index++) {
                Forecast source = forecasts.get(evaluatorNodeIds[index]);
                if (source == null || source.finishNanos <= MIN_GAIN_NANOS) {
                    continue;
                }
                List<Member> voters =
                        routes.get(index).descriptor().configuration().getVoters();
                Forecast best = source;
                double limitNanos = source.finishNanos - Math.max(MIN_GAIN_NANOS, minGainShare * source.finishNanos);
                for (Member voter : offersAllVoters ? voters : List.of(selectVoter(voters, source.offerCount++))) {
                    Forecast target = forecasts.computeIfAbsent(voter.nodeId(), forecastFactory);
                    if (target.finishNanos + target.rangeNanos < limitNanos) {
                        best = target;
                        limitNanos = target.finishNanos + target.rangeNanos;
                        evaluatorNodeIds[index] = voter.nodeId();
                    }
                }
                source.finishNanos -= source.rangeNanos;
                best.finishNanos += best.rangeNanos;
            }
        }
    }

    /** Rotates in the order of node IDs, because the ranges of one group list their voters in different orders. */
    private static Member selectVoter(List<Member> voters, int turn) {
        Member[] sorted = voters.toArray(Member[]::new);
        Arrays.sort(sorted, BY_NODE_ID);
        return sorted[turn % sorted.length];
    }

    /**
     * Returns the sum over all nodes of the share of their workers that this coordinator's counts have lately taken. If every node
     * coordinates as many, that is the utilization of the mean node.
     */
    double getOwnLoad() {
        return recentCostNanos.getSum(loop.getNanoTime()) / LOAD_WINDOW_NANOS;
    }

    boolean hasLongBacklog(String nodeId) {
        return getNode(nodeId).getBacklogNanos() > LONG_BACKLOG_NANOS;
    }

    /** Returns whether the backlog of {@code nodeId} is long, and over half of that of {@code lateNodeId}. */
    boolean hasComparableBacklog(String nodeId, String lateNodeId) {
        return getNode(nodeId).getBacklogNanos()
                > Math.max(LONG_BACKLOG_NANOS, getNode(lateNodeId).getBacklogNanos() / 2);
    }

    /** Avoids a node that has answered without the requested evaluations or attestations. It would otherwise look idle. */
    void recordDecline(String nodeId) {
        getNode(nodeId).declineEndNanos = loop.getNanoTime() + DECLINE_NANOS;
    }

    boolean hasDeclined(String nodeId) {
        return getNode(nodeId).declineEndNanos - loop.getNanoTime() > 0;
    }

    private Forecast createForecast(String nodeId, int jobCount) {
        Node node = getNode(nodeId);
        Forecast forecast = new Forecast();
        forecast.finishNanos = node.getBacklogNanos() + (double) penaltyNanos.applyAsLong(nodeId);
        forecast.finishNanos += hasDeclined(nodeId) ? (double) DECLINE_NANOS : 0;
        forecast.rangeNanos = node.getNanosPerUnit() * (jobCount + UNITS_PER_PASS);
        return forecast;
    }

    private Node getNode(String nodeId) {
        return nodesById.computeIfAbsent(nodeId, _ -> new Node());
    }
}
