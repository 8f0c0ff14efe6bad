package io.orthant.server.placement.policy;

import io.orthant.server.placement.policy.Assignment.Reason;
import io.orthant.server.placement.policy.NodeFacts.Condition;
import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evens out the cost of the ranges that each node leads. Every count waits for the node with the highest.
 *
 * <p>A node can only pass a leadership to the range's followers, which are often as loaded as itself. So this searches,
 * breadth first, for a chain of transfers that ends at a node with spare capacity, or back at the start with a cheaper
 * range. Every node in a chain ends below the first one's old cost, so constant load cannot cause a cycle.
 */
public final class LeaderBalancer {
    /** The least gain that justifies a transfer, as a fraction of the mean cost; larger than the measurement noise. */
    private static final double MIN_GAIN = 0.05;

    /** Nothing is transferred while all nodes lie between these multiples of the mean cost. */
    private static final double OVERLOAD_FACTOR = 1.08;

    private static final double UNDERLOAD_FACTOR = 0.85;

    /** A node gains this fraction of the mean cost per round, or one range, so that a restarted one warms up. */
    private static final double MAX_GAINED_COST = 0.1;

    /** Each transfer delays its range's writes for a moment, so longer chains cost more than they gain. */
    private static final int MAX_CHAIN_LENGTH = 5;

    /** {@code node} takes {@code range} from the node of {@code previous}; both are null at the start of a chain. */
    private record Step(
            NodeModel node,
            @Nullable RangeModel range,
            @Nullable Step previous,
            int length) {}

    private final ClusterModel model;

    /** Nodes that failed searches have visited. Later searches have lower limits, so they skip them. */
    private final Set<NodeModel> exhausted = new HashSet<>();

    private LeaderBalancer(ClusterModel model) {
        this.model = model;
    }

    public static void planTransfers(ClusterModel model) {
        LeaderBalancer balancer = new LeaderBalancer(model);
        balancer.evacuateDrainingNodes();
        List<NodeModel> sources = new ArrayList<>(model.activeNodes);
        sources.sort(Comparator.comparingDouble(node -> -node.leaderCost));
        double meanCost =
                sources.stream().mapToDouble(node -> node.leaderCost).average().orElse(0);
        for (NodeModel source : sources) {
            boolean hasImproved = true;
            while (hasImproved && source.leaderCost > meanCost) {
                double maxReceiverCost =
                        source.leaderCost > OVERLOAD_FACTOR * meanCost ? Double.MAX_VALUE : UNDERLOAD_FACTOR * meanCost;
                hasImproved = balancer.relieveNode(source, source.leaderCost - MIN_GAIN * meanCost, maxReceiverCost);
            }
        }
    }

    private void evacuateDrainingNodes() {
        for (RangeModel range : model.ranges) {
            if (range.leader.facts.condition() == Condition.DRAINING && range.mobility != Mobility.BUSY) {
                range.voters.stream()
                        .filter(node -> canTake(node, range))
                        .min(Comparator.comparingDouble(node -> node.leaderCost))
                        .ifPresent(node -> model.assignRange(range, range.voters, node, Reason.LEADER_BALANCE));
            }
        }
    }

    /**
     * Assigns the shortest chain that leaves {@code source} and every other node in it below {@code costLimit}, and
     * that ends at a node whose cost is now below {@code maxReceiverCost}.
     */
    private boolean relieveNode(NodeModel source, double costLimit, double maxReceiverCost) {
        Map<NodeModel, Double> cheapestArrivals = new HashMap<>();
        Deque<Step> queue = new ArrayDeque<>(List.of(new Step(source, null, null, 0)));
        while (!queue.isEmpty()) {
            Step step = queue.remove();
            double cost = step.node.leaderCost + (step.range == null ? 0 : step.range.leaderCost);
            Step end = null;
            double lowestEndCost = costLimit;
            for (RangeModel range : step.node.ranges) {
                if (range.leader != step.node || !isTransferable(range) || cost - range.leaderCost >= costLimit) {
                    continue;
                }
                for (NodeModel follower : range.voters) {
                    if (!canTake(follower, range) || (follower != source && containsNode(step, follower))) {
                        continue;
                    }
                    Step next = new Step(follower, range, step, step.length + 1);
                    double endCost =
                            follower.leaderCost + range.leaderCost - (follower == source ? getFirstCost(next) : 0);
                    if (endCost < lowestEndCost && follower.leaderCost < maxReceiverCost) {
                        end = next;
                        lowestEndCost = endCost;
                    } else if (follower != source
                            && next.length < MAX_CHAIN_LENGTH
                            && !exhausted.contains(follower)
                            && range.leaderCost < cheapestArrivals.getOrDefault(follower, Double.MAX_VALUE)) {
                        cheapestArrivals.put(follower, range.leaderCost);
                        queue.add(next);
                    }
                }
            }
            if (end != null) {
                for (Step link = end; link != null && link.range != null; link = link.previous) {
                    model.assignRange(link.range, link.range.voters, link.node, Reason.LEADER_BALANCE);
                }
                return true;
            }
        }
        exhausted.addAll(cheapestArrivals.keySet());
        return false;
    }

    /** The system range stays, because a new controller starts without the old one's measurements. */
    private static boolean isTransferable(RangeModel range) {
        return range.mobility != Mobility.BUSY && !range.isSystem();
    }

    private boolean canTake(NodeModel node, RangeModel range) {
        return node != range.leader
                && node.canLead()
                && range.isInSync(node)
                && node.gainedLeaderCost < MAX_GAINED_COST * model.getMeanLeaderCost();
    }

    private static boolean containsNode(Step last, NodeModel node) {
        return last.node == node || (last.previous != null && containsNode(last.previous, node));
    }

    /** Returns the cost of the range that the chain's first node gives up. */
    private static double getFirstCost(Step last) {
        return last.length == 1
                ? Objects.requireNonNull(last.range).leaderCost
                : getFirstCost(Objects.requireNonNull(last.previous));
    }
}
