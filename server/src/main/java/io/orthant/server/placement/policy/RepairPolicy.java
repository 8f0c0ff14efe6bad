package io.orthant.server.placement.policy;

import io.orthant.server.placement.policy.Assignment.Reason;
import io.orthant.server.placement.policy.NodeFacts.Condition;
import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives every range three voters in different zones, on nodes that are neither dead nor draining. It removes a voter
 * only together with a replacement, or if the range has more than three.
 */
public final class RepairPolicy {
    private RepairPolicy() {}

    public static void planRepairs(ClusterModel model) {
        long silentCount = model.nodes.stream()
                .map(node -> node.facts.condition())
                .filter(condition -> condition == Condition.DOWN || condition == Condition.DEAD)
                .count();
        // If most nodes seem to be gone, the network is the likelier cause, and the rest could not hold all the data.
        boolean replacesDeadNodes = silentCount * 2 <= model.nodes.size();
        for (RangeModel range : model.ranges) {
            if (range.mobility != Mobility.BUSY && model.hasRepairSlots(range)) {
                repairVoters(model, range, replacesDeadNodes);
            }
        }
        // Lost replicas get the move slots first.
        List<NodeModel> zoneRepresentatives = findZoneRepresentatives(model);
        for (RangeModel range : model.ranges) {
            if (range.isSettled()
                    && range.mobility != Mobility.PINNED
                    && model.hasBalancingSlots(range.voters, range)) {
                repairZones(model, range, zoneRepresentatives);
            }
        }
    }

    private static void repairVoters(ClusterModel model, RangeModel range, boolean replacesDeadNodes) {
        List<NodeModel> voters = new ArrayList<>();
        List<NodeModel> leaving = new ArrayList<>();
        for (NodeModel node : range.voters) {
            Condition condition = node.facts.condition();
            // A node that is in sync with the leader is alive, even if its reports do not reach the controller.
            boolean isLost = condition == Condition.DEAD && replacesDeadNodes && !range.isInSync(node);
            (isLost || condition == Condition.DRAINING ? leaving : voters).add(node);
        }
        while (voters.size() > ClusterModel.MAX_REPLICAS) {
            voters.remove(Collections.max(
                    voters,
                    Comparator.comparing((NodeModel node) -> !range.isInSync(node))
                            .thenComparingInt(node -> node.countZonePeers(voters))
                            .thenComparing(node -> node != range.leader)
                            .thenComparingDouble(node -> node.bytes)));
        }
        while (voters.size() < ClusterModel.MAX_REPLICAS) {
            NodeModel target = TargetSelector.selectTarget(model, range, voters);
            if (target == null) {
                break;
            }
            voters.add(target);
        }
        leaving.sort(Comparator.comparing(node -> !range.isInSync(node)));
        voters.addAll(leaving.subList(0, Math.min(leaving.size(), ClusterModel.MAX_REPLICAS - voters.size())));
        if (!range.hasVoters(voters) || range.mobility == Mobility.INTERRUPTED) {
            model.assignVoters(range, voters, Reason.REPAIR);
        }
    }

    private static void repairZones(ClusterModel model, RangeModel range, List<NodeModel> zoneRepresentatives) {
        NodeModel source = Collections.max(
                range.voters,
                Comparator.comparingInt((NodeModel node) -> node.countZonePeers(range.voters))
                        .thenComparingDouble(node -> node.bytes));
        int zonePeers = source.countZonePeers(range.voters);
        if (zonePeers == 0) {
            return;
        }
        List<NodeModel> group = range.voters.stream()
                .flatMap(node -> node.groups.stream())
                .filter(nodes -> range.canMoveTo(nodes)
                        && range.listReceivers(nodes).size() == 1
                        && NodeModel.countZones(nodes) > NodeModel.countZones(range.voters))
                .min(Comparator.comparingDouble(nodes -> LoadPenalty.getMoveChange(model, range, nodes, 0)))
                .orElse(null);
        if (group != null) {
            // Any other target would need a second copy later, so the range waits for this one.
            if (model.hasBalancingSlots(group, range)) {
                model.assignVoters(range, group, Reason.REPAIR);
            }
            return;
        }
        List<NodeModel> voters = range.getVotersWithout(source);
        if (zoneRepresentatives.stream()
                .noneMatch(node -> !range.voters.contains(node) && node.countZonePeers(voters) < zonePeers)) {
            return;
        }
        NodeModel target = TargetSelector.selectTarget(model, range, voters);
        if (target != null && target.countZonePeers(voters) < zonePeers) {
            voters.add(target);
            model.assignVoters(range, voters, Reason.REPAIR);
        }
    }

    /** Returns a few nodes of each zone, so that a cluster with too few zones is not searched again for every range. */
    private static List<NodeModel> findZoneRepresentatives(ClusterModel model) {
        Map<String, Integer> countsByZone = new HashMap<>();
        List<NodeModel> representatives = new ArrayList<>();
        for (NodeModel node : model.activeNodes) {
            if (countsByZone.merge(node.facts.zone(), 1, Integer::sum) <= ClusterModel.MAX_REPLICAS) {
                representatives.add(node);
            }
        }
        return representatives;
    }
}
