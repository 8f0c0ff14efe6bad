package io.orthant.server.placement.policy;

import io.orthant.server.placement.policy.NodeFacts.Condition;
import java.util.ArrayList;
import java.util.List;

/** A node with the load that it has once all assignments so far are carried out. */
final class NodeModel {
    final NodeFacts facts;
    final int cellIndex;
    final List<RangeModel> ranges = new ArrayList<>();
    double leaderCost;
    double bytes;
    double writeRate;
    int usedMoveSlots;

    /** The cost of the leaderships that the current planning round has assigned to this node. */
    double gainedLeaderCost;

    NodeModel(NodeFacts facts, int cellIndex) {
        this.facts = facts;
        this.cellIndex = cellIndex;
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
        for (NodeModel other : others) {
            if (other.cellIndex == cellIndex) {
                return true;
            }
        }
        return false;
    }

    int countSharedRanges(NodeModel other) {
        int rangeCount = 0;
        for (RangeModel range : ranges) {
            rangeCount += range.voters.contains(other) ? 1 : 0;
        }
        return rangeCount;
    }
}
