package io.orthant.server.placement.policy;

import io.orthant.server.placement.policy.Assignment.Reason;
import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the group of a range that is still empty, so that its data arrives where it can stay. */
public final class FirstPlacementPolicy {
    /** Adjacent ranges tend to be hot together, so the group of a neighbor counts as this many ranges fuller. */
    private static final double NEIGHBOR_PENALTY_RANGES = 0.9;

    private FirstPlacementPolicy() {}

    public static void planPlacements(ClusterModel model) {
        // Unplaced ranges are wherever their parent was, which must not make those nodes look loaded.
        model.ranges.stream()
                .filter(range -> range.mobility == Mobility.UNPLACED)
                .forEach(range -> model.addLoad(range, -1));
        List<RangeModel> postponed = new ArrayList<>();
        for (int index = 0; index < model.ranges.size(); index++) {
            RangeModel range = model.ranges.get(index);
            if (range.mobility != Mobility.UNPLACED) {
                continue;
            }
            List<NodeModel> group = model.hasMoveSlots(range.leader, range) ? selectGroup(model, index) : null;
            if (group != null
                    && range.canMoveTo(group)
                    && range.listReceivers(group).stream().allMatch(node -> model.hasMoveSlots(node, range))) {
                model.addLoad(range, 1);
                model.assignGroup(range, group, Reason.FIRST_PLACEMENT);
            } else {
                postponed.add(range);
            }
        }
        for (RangeModel range : postponed) {
            model.addLoad(range, 1);
            range.mobility = Mobility.BUSY;
        }
    }

    /** Returns the IDs of the unplaced ranges that no group can take, as while a zone is down. */
    public static List<Long> listUnplaceableRanges(ClusterModel model) {
        return model.ranges.stream()
                .filter(range -> range.mobility == Mobility.UNPLACED
                        && model.activeGroups.stream().noneMatch(range::canMoveTo))
                .map(range -> range.facts.rangeId())
                .toList();
    }

    private static @Nullable List<NodeModel> selectGroup(ClusterModel model, int rangeIndex) {
        RangeModel range = model.ranges.get(rangeIndex);
        List<NodeModel> neighborVoters =
                model
                        .ranges
                        .subList(Math.max(0, rangeIndex - 1), Math.min(model.ranges.size(), rangeIndex + 2))
                        .stream()
                        .filter(other -> !other.isSystem() && other.mobility != Mobility.UNPLACED)
                        .flatMap(other -> other.voters.stream())
                        .toList();
        double neighborMargin = NEIGHBOR_PENALTY_RANGES * range.bytes / model.getMeanBytes();
        List<NodeModel> best = null;
        double lowestPenalty = Double.MAX_VALUE;
        for (List<NodeModel> group : model.activeGroups) {
            double penalty = 0;
            for (NodeModel node : group) {
                double margin = getExcessBytes(node, group) / model.getMeanBytes()
                        + (neighborVoters.contains(node) ? neighborMargin : 0);
                penalty += LoadPenalty.getNodeChange(model, node, range, 1, margin);
            }
            if (penalty < lowestPenalty) {
                best = group;
                lowestPenalty = penalty;
            }
        }
        return best;
    }

    /** Returns the bytes on {@code group} above the mean of the node's groups. Balancing only the nodes would leave most overlapping groups empty. */
    private static double getExcessBytes(NodeModel node, List<NodeModel> group) {
        if (node.groups.size() < ClusterModel.MAX_REPLICAS) {
            return 0;
        }
        double groupBytes = node.ranges.stream()
                .filter(range -> range.mobility != Mobility.UNPLACED && range.hasVoters(group))
                .mapToDouble(range -> range.bytes)
                .sum();
        return groupBytes - node.bytes / node.groups.size();
    }
}
