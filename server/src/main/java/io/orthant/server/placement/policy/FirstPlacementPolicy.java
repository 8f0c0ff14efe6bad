package io.orthant.server.placement.policy;

import io.orthant.server.placement.policy.Assignment.Reason;
import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Chooses all replicas of a range that is still empty, so that its data arrives where it can stay. */
public final class FirstPlacementPolicy {
    private FirstPlacementPolicy() {}

    public static void planPlacements(ClusterModel model) {
        List<RangeModel> unplaced = model.ranges.stream()
                .filter(range -> range.mobility == Mobility.UNPLACED)
                .sorted(Comparator.comparingDouble(range -> -range.bytes))
                .toList();
        // Unplaced ranges are wherever their parent was, which must not make those nodes look loaded.
        unplaced.forEach(range -> model.addLoad(range, -1));
        List<RangeModel> postponed = new ArrayList<>();
        for (RangeModel range : unplaced) {
            List<NodeModel> voters = model.hasMoveSlots(range.leader, range) ? selectVoters(model, range) : List.of();
            if (voters.size() < range.voters.size()) {
                postponed.add(range);
            } else {
                model.addLoad(range, 1);
                model.assignRange(range, voters, voters.getFirst(), Reason.FIRST_PLACEMENT);
            }
        }
        for (RangeModel range : postponed) {
            model.addLoad(range, 1);
            range.mobility = Mobility.BUSY;
        }
    }

    /** Returns the leader first. */
    private static List<NodeModel> selectVoters(ClusterModel model, RangeModel range) {
        List<NodeModel> voters = new ArrayList<>();
        // Leader costs are compared in steps of a quarter range, so that the replica load breaks near ties.
        NodeModel next = model.activeNodes.stream()
                .min(Comparator.comparingLong((NodeModel node) -> Math.round(4 * node.leaderCost / range.leaderCost))
                        .thenComparingDouble(node -> TargetSelector.getLoad(model, node)))
                .orElse(null);
        while (next != null) {
            voters.add(next);
            next = voters.size() < range.voters.size() ? TargetSelector.selectTarget(model, range, voters) : null;
        }
        return voters;
    }
}
