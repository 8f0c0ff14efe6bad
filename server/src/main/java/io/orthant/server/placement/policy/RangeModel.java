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

    /** The range's share of all work that leaders do. */
    double leaderCost;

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

    List<NodeModel> getVotersWithout(NodeModel excluded) {
        List<NodeModel> others = new ArrayList<>(voters);
        others.remove(excluded);
        return others;
    }
}
