package io.orthant.server.placement.policy;

import io.orthant.server.placement.policy.Assignment.Reason;
import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The load of every node, for one planning round. Policies record their decisions in it and see each other's. */
public final class ClusterModel {
    public static final int MAX_REPLICAS = 3;

    /** A node takes part in 2 moves of large ranges at a time, or in 16 of empty ones. */
    private static final int MOVE_SLOTS_PER_NODE = 16;

    private static final int MAX_SLOTS_PER_MOVE = 8;
    private static final long BYTES_PER_SLOT = 4 << 20;

    /** Applying this many pairs per second takes a few percent of a core; below it, write load hardly matters. */
    static final double SIGNIFICANT_WRITE_RATE = 50_000;

    /** From this size on, reports and directory replies take much of a small machine, so the controller's gets no new replica. */
    private static final int DEDICATED_CONTROLLER_NODE_COUNT = 256;

    final List<NodeModel> nodes = new ArrayList<>();
    final List<NodeModel> activeNodes = new ArrayList<>();
    final List<RangeModel> ranges = new ArrayList<>();
    final int cellCount;
    double totalBytes;
    double totalWriteRate;

    private final List<Assignment> assignments = new ArrayList<>();

    /** Every node that a range names must be in {@code nodeFacts}. */
    public ClusterModel(List<NodeFacts> nodeFacts, List<RangeFacts> rangeFacts) {
        Map<String, NodeModel> nodesById = new HashMap<>();
        NodeCells cells = new NodeCells(nodeFacts, NodeFacts::nodeId, NodeFacts::zone, NodeCells.DEFAULT_MIN_SIZE);
        cellCount = cells.getCells().size();
        for (NodeFacts facts : nodeFacts) {
            NodeModel node = new NodeModel(facts, cells.getCellIndex(facts.nodeId()));
            nodesById.put(facts.nodeId(), node);
            nodes.add(node);
            if (node.isActive()) {
                activeNodes.add(node);
            }
        }
        for (RangeFacts facts : rangeFacts) {
            List<NodeModel> voters = new ArrayList<>();
            facts.voterNodeIds().forEach(nodeId -> voters.add(Objects.requireNonNull(nodesById.get(nodeId))));
            RangeModel range =
                    new RangeModel(facts, voters, Objects.requireNonNull(nodesById.get(facts.leaderNodeId())));
            ranges.add(range);
            if (range.isSystem() && nodes.size() >= DEDICATED_CONTROLLER_NODE_COUNT) {
                activeNodes.remove(range.leader);
            }
            totalBytes += range.bytes;
            totalWriteRate += facts.writtenPairsPerSecond();
        }
        LeaderCosts.assignCosts(ranges, getActiveNodeCount());
        ranges.forEach(range -> addLoad(range, 1));
    }

    public static int getMoveSlots(long storedBytes) {
        return Math.clamp(storedBytes / BYTES_PER_SLOT, 1, MAX_SLOTS_PER_MOVE);
    }

    public List<Assignment> getAssignments() {
        return assignments;
    }

    int getActiveNodeCount() {
        return Math.max(1, activeNodes.size());
    }

    double getMeanLeaderCost() {
        return 1.0 / getActiveNodeCount();
    }

    double getMeanBytes() {
        return Math.max(1, totalBytes) * Math.min(MAX_REPLICAS, getActiveNodeCount()) / getActiveNodeCount();
    }

    /** Returns the write rate that counts as one node's normal load. */
    double getReferenceWriteRate() {
        return Math.max(SIGNIFICANT_WRITE_RATE, totalWriteRate * MAX_REPLICAS / getActiveNodeCount());
    }

    boolean hasMoveSlots(NodeModel node, RangeModel range) {
        return node.usedMoveSlots + getMoveSlots(range.facts.storedBytes()) <= MOVE_SLOTS_PER_NODE;
    }

    /** Balancing is never urgent, so it takes half of the slots, and leaves the others to repair. */
    boolean hasBalancingSlots(NodeModel node, RangeModel range) {
        return node.usedMoveSlots + getMoveSlots(range.facts.storedBytes()) <= MOVE_SLOTS_PER_NODE / 2;
    }

    /** Gives {@code range} new voters, of which {@code leader} is one. The range is busy for the rest of the round. */
    void assignRange(RangeModel range, List<NodeModel> voters, NodeModel leader, Reason reason) {
        int slotCount = getMoveSlots(range.facts.storedBytes());
        List<NodeModel> receivers =
                voters.stream().filter(node -> !range.voters.contains(node)).toList();
        receivers.forEach(node -> node.usedMoveSlots += slotCount);
        range.leader.usedMoveSlots += receivers.isEmpty() ? 0 : slotCount;
        leader.gainedLeaderCost += leader == range.leader ? 0 : range.leaderCost;
        addLoad(range, -1);
        range.voters = voters;
        range.leader = leader;
        range.mobility = Mobility.BUSY;
        addLoad(range, 1);
        List<String> nodeIds = voters.stream().map(node -> node.facts.nodeId()).toList();
        assignments.add(new Assignment(range.facts.rangeId(), nodeIds, leader.facts.nodeId(), reason));
    }

    /** Like {@link #assignRange}; the leader stays if it remains a voter, and is otherwise the least loaded voter. */
    void assignVoters(RangeModel range, List<NodeModel> voters, Reason reason) {
        NodeModel leader = voters.contains(range.leader)
                ? range.leader
                : Collections.min(
                        voters,
                        Comparator.comparing((NodeModel node) -> !node.isActive())
                                .thenComparing(node -> !node.canLead())
                                .thenComparingDouble(node -> node.leaderCost));
        assignRange(range, voters, leader, reason);
    }

    /** Adds the range's load to its nodes if {@code sign} is 1, and removes it if {@code sign} is -1. */
    void addLoad(RangeModel range, int sign) {
        range.leader.leaderCost += sign * range.leaderCost;
        for (NodeModel node : range.voters) {
            node.bytes += sign * range.bytes;
            node.writeRate += sign * range.facts.writtenPairsPerSecond();
            if (sign > 0) {
                node.ranges.add(range);
            } else {
                node.ranges.remove(range);
            }
        }
    }
}
