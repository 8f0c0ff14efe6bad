package io.orthant.server.placement.policy;

import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.ArrayList;
import java.util.List;

/** A range with the voters that it has once all assignments so far are carried out. */
final class RangeModel {
    /** Added to each range's size, so that empty ranges spread by their number. */
    private static final long OVERHEAD_BYTES = 1 << 19;

    final RangeFacts facts;
    final double bytes;
    List<NodeModel> voters;
    NodeModel leader;
    Mobility mobility;

    /** The range's share of all evaluation. */
    double cost;

    RangeModel(RangeFacts facts, List<NodeModel> voters, NodeModel leader) {
        this.facts = facts;
        this.bytes = isSystem() ? 0 : Math.max(facts.storedBytes(), facts.plannedBytes()) + OVERHEAD_BYTES;
        this.voters = voters;
        this.leader = leader;
        this.mobility = facts.mobility();
    }

    boolean isSystem() {
        return facts.rangeId() < 0;
    }

    boolean isInSync(NodeModel node) {
        return facts.inSyncNodeIds().contains(node.facts.nodeId());
    }

    /** Returns whether nothing is in progress and every voter is in sync, which optional changes require. */
    boolean isSettled() {
        return mobility != Mobility.BUSY && voters.stream().allMatch(this::isInSync);
    }

    boolean hasVoters(List<NodeModel> nodes) {
        return voters.size() == nodes.size() && voters.containsAll(nodes);
    }

    boolean isOnGroup() {
        return voters.getFirst().groups.stream().anyMatch(this::hasVoters);
    }

    boolean canMoveTo(List<NodeModel> group) {
        return group.size() >= voters.size()
                && group.stream()
                        .allMatch(node -> node.isActive() && (node.facts.hasDiskSpace() || voters.contains(node)));
    }

    /** Returns the nodes that need a copy if the range moves to {@code targets}. */
    List<NodeModel> listReceivers(List<NodeModel> targets) {
        return targets.stream().filter(node -> !voters.contains(node)).toList();
    }

    List<NodeModel> getVotersWithout(NodeModel excluded) {
        List<NodeModel> others = new ArrayList<>(voters);
        others.remove(excluded);
        return others;
    }
}
