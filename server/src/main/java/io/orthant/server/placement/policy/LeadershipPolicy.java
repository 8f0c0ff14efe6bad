package io.orthant.server.placement.policy;

import io.orthant.server.placement.policy.Assignment.Reason;
import io.orthant.server.placement.policy.NodeFacts.Condition;
import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives all ranges with the same voters one leader, so that their appends share frames and log batches. The member that leads most
 * of them gets the rest, so leadership does not return to a node after its failure.
 */
public final class LeadershipPolicy {
    /** Another member takes over if it leads this much less in other groups, as a fraction of this group's cost. */
    private static final double MIN_GAIN = 0.5;

    private LeadershipPolicy() {}

    public static void planTransfers(ClusterModel model) {
        Map<Set<NodeModel>, List<RangeModel>> rangesByVoters = new LinkedHashMap<>();
        for (RangeModel range : model.ranges) {
            // The system range stays, because a new controller starts without the old one's measurements.
            if (!range.isSystem() || range.leader.facts.condition() == Condition.DRAINING) {
                rangesByVoters
                        .computeIfAbsent(Set.copyOf(range.voters), _ -> new ArrayList<>())
                        .add(range);
            }
        }
        for (List<RangeModel> ranges : rangesByVoters.values()) {
            NodeModel leader = selectLeader(ranges);
            for (RangeModel range : ranges) {
                if (leader != null && leader != range.leader && canTake(leader, range)) {
                    model.assignRange(range, range.voters, leader, Reason.LEADER_BALANCE);
                }
            }
        }
    }

    /** Returns the leader for a range that moves to {@code voters}. The first leaders of groups spread over the zones. */
    static NodeModel selectLeaderAfterMove(ClusterModel model, RangeModel moved, List<NodeModel> voters) {
        List<RangeModel> ranges = voters.getFirst().ranges.stream()
                .filter(range -> range != moved && !range.isSystem() && range.hasVoters(voters))
                .toList();
        NodeModel leader = ranges.isEmpty() ? null : selectLeader(ranges);
        if (leader != null && leader.canLead()) {
            return leader;
        }
        if (voters.contains(moved.leader)) {
            return moved.leader;
        }
        return voters.stream()
                .min(Comparator.comparing((NodeModel node) -> !node.isActive())
                        .thenComparing(node -> !node.canLead())
                        .thenComparing(node -> node.ranges.stream().anyMatch(range -> range.leader == node))
                        .thenComparingDouble(node -> sumZoneLeaderCost(model, node.facts.zone())))
                .orElseThrow();
    }

    /** All {@code ranges} have the same voters. Returns null if none of those is active. */
    private static @Nullable NodeModel selectLeader(List<RangeModel> ranges) {
        List<NodeModel> voters = ranges.getFirst().voters;
        NodeModel current = voters.stream()
                .filter(NodeModel::isActive)
                .max(Comparator.comparingDouble(node -> sumLedCost(ranges, node)))
                .orElse(null);
        if (current == null) {
            return null;
        }
        ToDoubleFunction<NodeModel> otherCost = node -> node.leaderCost - sumLedCost(ranges, node);
        double maxOtherCost = otherCost.applyAsDouble(current)
                - MIN_GAIN * ranges.stream().mapToDouble(range -> range.cost).sum();
        return voters.stream()
                .filter(node -> otherCost.applyAsDouble(node) < maxOtherCost
                        && ranges.stream().allMatch(range -> canTake(node, range)))
                .min(Comparator.comparingDouble(otherCost))
                .orElse(current);
    }

    private static boolean canTake(NodeModel node, RangeModel range) {
        return range.mobility != Mobility.BUSY && node.canLead() && range.isInSync(node);
    }

    private static double sumLedCost(List<RangeModel> ranges, NodeModel node) {
        return ranges.stream()
                .filter(range -> range.leader == node)
                .mapToDouble(range -> range.cost)
                .sum();
    }

    private static double sumZoneLeaderCost(ClusterModel model, String zone) {
        return model.activeNodes.stream()
                .filter(node -> node.facts.zone().equals(zone))
                .mapToDouble(node -> node.leaderCost)
                .sum();
    }
}
