package io.orthant.server.placement.policy;

import io.orthant.server.placement.policy.Assignment.Reason;
import io.orthant.server.placement.policy.NodeFacts.Condition;
import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.ArrayList;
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

    /** Copies share the network with counts, so in a large cluster only a quarter of the nodes send or receive a large range at a time. */
    private static final int CLUSTER_SLOTS_PER_NODE = 2;

    private static final int MIN_CLUSTER_SLOTS = 64;

    /** Eight moves of large ranges. See journal/zone-loss.md. */
    private static final int MIN_REPAIR_SLOTS = 128;

    /** Applying this many pairs per second takes a few percent of a core; below it, write load hardly matters. */
    static final double SIGNIFICANT_WRITE_RATE = 50_000;

    /** From this size on, reports and directory replies take much of a small machine, so the system range's voters get no data. */
    private static final int DEDICATED_CONTROLLER_NODE_COUNT = 256;

    final List<NodeModel> nodes = new ArrayList<>();
    final List<NodeModel> activeNodes = new ArrayList<>();
    final List<RangeModel> ranges = new ArrayList<>();

    /** The replica groups whose members are all active. */
    final List<List<NodeModel>> activeGroups = new ArrayList<>();

    /** The running nodes span too few zones, although the members would span enough. */
    final boolean isZoneLost;

    double totalBytes;
    double totalWriteRate;

    private final List<Assignment> assignments = new ArrayList<>();
    private int usedClusterSlots;

    /** Every node that a range names must be in {@code nodeFacts}. */
    public ClusterModel(List<NodeFacts> nodeFacts, List<RangeFacts> rangeFacts, ReplicaGroups groups) {
        Map<String, NodeModel> nodesById = new HashMap<>();
        List<NodeModel> groupMembers = new ArrayList<>();
        NodeCells cells = new NodeCells(nodeFacts, NodeFacts::nodeId, NodeFacts::zone, NodeCells.DEFAULT_MIN_SIZE);
        for (NodeFacts facts : nodeFacts) {
            NodeModel node = new NodeModel(facts, cells.getCellIndex(facts.nodeId()));
            usedClusterSlots += facts.usedMoveSlots();
            if (node.isActive() || facts.condition() == Condition.DOWN) {
                groupMembers.add(node);
            }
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
                activeNodes.removeAll(voters);
                groupMembers.removeAll(voters);
            }
            totalBytes += range.bytes;
            totalWriteRate += facts.writtenPairsPerSecond();
        }
        RangeCosts.assignCosts(ranges, getActiveNodeCount());
        ranges.forEach(range -> addLoad(range, 1));
        for (List<NodeModel> group : groups.updateGroups(groupMembers, ranges, nodesById)) {
            group.forEach(node -> node.groups.add(group));
            if (group.stream().allMatch(NodeModel::isActive)) {
                activeGroups.add(group);
            }
        }
        List<NodeModel> remaining = nodes.stream()
                .filter(node -> node.facts.condition() != Condition.DRAINING)
                .toList();
        isZoneLost = NodeModel.countZones(activeNodes) < Math.min(MAX_REPLICAS, NodeModel.countZones(remaining));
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

    double getMeanReplicaCost() {
        return (double) Math.min(MAX_REPLICAS, getActiveNodeCount()) / getActiveNodeCount();
    }

    double getMeanBytes() {
        return Math.max(1, totalBytes) * getMeanReplicaCost();
    }

    /** Returns the write rate that counts as one node's normal load. */
    double getReferenceWriteRate() {
        return Math.max(SIGNIFICANT_WRITE_RATE, totalWriteRate * MAX_REPLICAS / getActiveNodeCount());
    }

    /** Without a zone, every count needs both remaining replicas of every range, so a node receives half as many moves. */
    boolean hasMoveSlots(NodeModel node, RangeModel range) {
        return hasSlots(node, range, isZoneLost ? MOVE_SLOTS_PER_NODE / 2 : MOVE_SLOTS_PER_NODE);
    }

    /** A leader keeps all its slots without a zone too: it sends every range of its group, and sending costs little. */
    boolean hasRepairSlots(RangeModel range) {
        return usedClusterSlots < Math.max(MIN_REPAIR_SLOTS, getClusterSlots())
                && hasSlots(range.leader, range, MOVE_SLOTS_PER_NODE);
    }

    /** Balancing is never urgent, so it takes half of the slots, and leaves the others to repair. */
    boolean hasBalancingSlots(List<NodeModel> targets, RangeModel range) {
        return usedClusterSlots < getClusterSlots() / 2
                && hasSlots(range.leader, range, MOVE_SLOTS_PER_NODE / 2)
                && range.listReceivers(targets).stream()
                        .allMatch(node -> hasSlots(node, range, MOVE_SLOTS_PER_NODE / 2));
    }

    private int getClusterSlots() {
        return Math.max(MIN_CLUSTER_SLOTS, CLUSTER_SLOTS_PER_NODE * activeNodes.size());
    }

    private static boolean hasSlots(NodeModel node, RangeModel range, int maxSlotCount) {
        return node.usedMoveSlots + getMoveSlots(range.facts.storedBytes()) <= maxSlotCount;
    }

    /** Gives {@code range} new voters, of which {@code leader} is one. The range is busy for the rest of the round. */
    void assignRange(RangeModel range, List<NodeModel> voters, NodeModel leader, Reason reason) {
        int slotCount = getMoveSlots(range.facts.storedBytes());
        List<NodeModel> receivers = range.listReceivers(voters);
        receivers.forEach(node -> node.usedMoveSlots += slotCount);
        range.leader.usedMoveSlots += receivers.isEmpty() ? 0 : slotCount;
        usedClusterSlots += receivers.isEmpty() ? 0 : (receivers.size() + 1) * slotCount;
        addLoad(range, -1);
        range.voters = voters;
        range.leader = leader;
        range.mobility = Mobility.BUSY;
        addLoad(range, 1);
        List<String> nodeIds = voters.stream().map(node -> node.facts.nodeId()).toList();
        assignments.add(new Assignment(range.facts.rangeId(), nodeIds, leader.facts.nodeId(), reason));
    }

    /** Like {@link #assignRange}; the leader stays if it remains a voter. */
    void assignVoters(RangeModel range, List<NodeModel> voters, Reason reason) {
        if (voters.contains(range.leader)) {
            assignRange(range, voters, range.leader, reason);
        } else {
            assignGroup(range, voters, reason);
        }
    }

    /** Like {@link #assignRange}, with the leader of the other ranges of {@code group}. */
    void assignGroup(RangeModel range, List<NodeModel> group, Reason reason) {
        assignRange(range, group, LeadershipPolicy.selectLeaderAfterMove(this, range, group), reason);
    }

    /** Adds the range's load to its nodes if {@code sign} is 1, and removes it if {@code sign} is -1. */
    void addLoad(RangeModel range, int sign) {
        range.leader.leaderCost += sign * range.cost;
        for (NodeModel node : range.voters) {
            node.replicaCost += sign * range.cost;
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
