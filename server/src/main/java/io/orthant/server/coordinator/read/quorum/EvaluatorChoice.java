package io.orthant.server.coordinator.read.quorum;

import io.orthant.raft.Member;
import io.orthant.server.coordinator.scatter.FailureDetector.Health;
import io.orthant.server.placement.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Chooses the evaluators of one planning pass. A count waits for its slowest node, whose time is estimated as its number of
 * ranges times its score.
 */
final class EvaluatorChoice {
    /** A range leaves its usual evaluator only for a gain that noise in the scores does not explain. */
    private static final double MIN_GAIN = 1.3;

    private static final class NodeLoad {
        final String nodeId;
        final Health health;
        final double score;
        int rangeCount;

        NodeLoad(String nodeId, Health health, double score) {
            this.nodeId = nodeId;
            this.health = health;
            this.score = score;
        }
    }

    private final Function<String, Health> healthOf;
    private final ToDoubleFunction<String> scoreOf;
    private final Map<String, NodeLoad> loadsByNodeId = new HashMap<>();

    EvaluatorChoice(Function<String, Health> healthOf, ToDoubleFunction<String> scoreOf) {
        this.healthOf = healthOf;
        this.scoreOf = scoreOf;
    }

    /**
     * Returns an evaluator for each route. Leaders are preferred, because rule L never needs a retry. The even spread depends
     * only on the routes, so the batches of all coordinators meet at one replica and share its passes over the range.
     */
    List<String> assignRanges(List<Route> routes) {
        NodeLoad[] evaluators = new NodeLoad[routes.size()];
        List<List<NodeLoad>> candidates = new ArrayList<>(routes.size());
        for (int index = 0; index < evaluators.length; index++) {
            candidates.add(listHealthiestVoters(routes.get(index)));
            evaluators[index] = candidates.get(index).getFirst();
            evaluators[index].rangeCount++;
        }
        balanceLoads(evaluators, candidates, _ -> 1, 1);
        balanceLoads(evaluators, candidates, load -> load.score, MIN_GAIN);
        return Stream.of(evaluators).map(load -> load.nodeId).toList();
    }

    Health getHealth(String nodeId) {
        return getLoad(nodeId).health;
    }

    /** Returns the relative time in which the node would finish with one more range. */
    double estimateFinish(String nodeId) {
        NodeLoad load = getLoad(nodeId);
        return (load.rangeCount + 1) * load.score;
    }

    void addRange(String nodeId) {
        getLoad(nodeId).rangeCount++;
    }

    private static void balanceLoads(
            NodeLoad[] evaluators, List<List<NodeLoad>> candidates, ToDoubleFunction<NodeLoad> costOf, double minGain) {
        for (int index = 0; index < evaluators.length; index++) {
            NodeLoad best = evaluators[index];
            double bestFinish = best.rangeCount * costOf.applyAsDouble(best) / minGain;
            for (NodeLoad candidate : candidates.get(index)) {
                double finish = (candidate.rangeCount + 1) * costOf.applyAsDouble(candidate);
                if (finish < bestFinish) {
                    best = candidate;
                    bestFinish = finish;
                }
            }
            evaluators[index].rangeCount--;
            evaluators[index] = best;
            best.rangeCount++;
        }
    }

    /** The leader comes first, if it is among them. */
    private List<NodeLoad> listHealthiestVoters(Route route) {
        List<NodeLoad> voters = new ArrayList<>(3);
        for (Member member : route.descriptor().configuration().members()) {
            NodeLoad load = getLoad(member.nodeId());
            int order = voters.isEmpty() ? 0 : load.health.compareTo(voters.getFirst().health);
            if (member.isVoter() && order <= 0) {
                if (order < 0) {
                    voters.clear();
                }
                voters.add(member.nodeId().equals(route.leaderNodeId()) ? 0 : voters.size(), load);
            }
        }
        return voters;
    }

    private NodeLoad getLoad(String nodeId) {
        return loadsByNodeId.computeIfAbsent(
                nodeId, key -> new NodeLoad(key, healthOf.apply(key), scoreOf.applyAsDouble(key)));
    }
}
