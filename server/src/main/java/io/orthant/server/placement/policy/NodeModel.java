package io.orthant.server.placement.policy;

import io.orthant.server.placement.policy.NodeFacts.Condition;
import java.util.ArrayList;
import java.util.List;

/** A node with the load that it has once all assignments so far are carried out. */
final class NodeModel {
    final NodeFacts facts;
    final int cellIndex;
    final List<List<NodeModel>> groups = new ArrayList<>();
    final List<RangeModel> ranges = new ArrayList<>();
    double leaderCost;
    double replicaCost;
    double bytes;
    double writeRate;
    int usedMoveSlots;

    NodeModel(NodeFacts facts, int cellIndex) {
        this.cellIndex = cellIndex;
        this.facts = facts;
        this.usedMoveSlots = facts.usedMoveSlots();
    }

    boolean isActive() {
        return facts.condition() == Condition.ACTIVE;
    }

    boolean canLead() {
        return isActive() && facts.acceptsLeadership();
    }

    /** Returns how many of {@code others}, not counting this node, are in its zone. */
    int countZonePeers(List<NodeModel> others) {
        int peerCount = 0;
        for (NodeModel other : others) {
            if (other != this && !facts.zone().isEmpty() && facts.zone().equals(other.facts.zone())) {
                peerCount++;
            }
        }
        return peerCount;
    }

    boolean sharesCellWithAny(List<NodeModel> others) {
        return others.stream().anyMatch(other -> other.cellIndex == cellIndex);
    }

    /** A node without a zone is a failure domain of its own. */
    String getFailureDomain() {
        return facts.zone().isEmpty() ? facts.nodeId() : facts.zone();
    }

    static int countZones(List<NodeModel> nodes) {
        return (int) nodes.stream().map(NodeModel::getFailureDomain).distinct().count();
    }
}
