package io.orthant.server.placement.controller;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.IdType;
import io.orthant.server.placement.cluster.AdminCommand;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.PlacementMessages.MemberRecord;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.controller.CommandQueue.PendingCommand;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.directory.MetadataKeys;
import io.orthant.server.placement.policy.ClusterModel;
import io.orthant.server.placement.policy.NodeFacts.Condition;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The admin commands that change the metadata. Each method advances one and returns whether it has ended. */
final class NodeCommands {
    /** Every node holds all entries, and each change sends them all. */
    private static final int MAX_USER_METADATA_ENTRIES = 2048;

    private final Directory directory;
    private final NodeTracker nodes;
    private final RangeTracker ranges;
    private final MetadataWriter writer;
    private final CommandFence fence;
    private int expectedNodeCount = Integer.MAX_VALUE;
    private IdType idType = IdType.INTEGER;

    NodeCommands(
            Directory directory, NodeTracker nodes, RangeTracker ranges, MetadataWriter writer, CommandFence fence) {
        this.directory = directory;
        this.nodes = nodes;
        this.ranges = ranges;
        this.writer = writer;
        this.fence = fence;
    }

    /** Before all expected nodes have joined, replicas would be chosen without knowing all zones. */
    boolean mayAddReplicas() {
        return directory.isFounded() || nodes.countActiveNodes() >= expectedNodeCount;
    }

    boolean finishFounding(AdminCommand.FinishFounding command) {
        IdType foundedType = directory.findIdType();
        if (foundedType != null && foundedType != command.idType()) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "another init has founded the cluster with id_type " + foundedType.getWireName());
        }
        idType = command.idType();
        expectedNodeCount = command.expectedNodeCount();
        return directory.isFounded();
    }

    /** Runs without a pending command too, so that nodes which join after init has timed out complete the founding. */
    void markFoundedIfReplicated() {
        if (directory.isFounded() || !mayAddReplicas()) {
            return;
        }
        int voterCount = Math.min(ClusterModel.MAX_REPLICAS, nodes.countActiveNodes());
        List<Route> routes = directory.getRoutes().getRoutesWithSystem();
        boolean isReplicated = routes.stream()
                .map(ranges::findCurrent)
                .allMatch(range -> range != null
                        && range.assignment == null
                        && range.info.inSyncNodeIds().size() >= voterCount);
        if (isReplicated && routes.size() > 1) {
            writer.tryPut(MetadataKeys.FOUNDED, MetadataKeys.getFoundedValue(idType), () -> {});
        }
    }

    /** Without a change it rewrites the current value, which proves that no other controller has replaced this one. */
    boolean compareAndSetMetadata(PendingCommand pending, AdminCommand.CompareAndSetMetadata command) {
        if (pending.completedWriteCount > 0 || writer.isWriting()) {
            return pending.completedWriteCount > 0;
        }
        String key = MetadataKeys.USER_PREFIX + command.key();
        Long fencingToken = pending.request.fencingToken();
        String currentValue = directory.getUserMetadata().get(command.key());
        boolean isApplicable =
                Objects.equals(currentValue, command.expectedValue()) || Objects.equals(currentValue, command.value());
        String value = isApplicable && fence.tryAdmit(key, fencingToken) ? command.value() : currentValue;
        // A command whose value is in place has succeeded: an earlier controller may have written it without replying.
        if (fencingToken != null && !Objects.equals(value, command.value())) {
            throw CommandFence.createStaleError();
        }
        if (currentValue == null && value != null && directory.getUserMetadata().size() >= MAX_USER_METADATA_ENTRIES) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the cluster holds at most " + MAX_USER_METADATA_ENTRIES + " metadata entries");
        }
        return writeOnce(pending, 0, key, value);
    }

    boolean resumeNode(PendingCommand pending, AdminCommand.Resume command) {
        requireMember(command.nodeId());
        if (pending.completedWriteCount == 0 && directory.isRemoved(command.nodeId())) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "node " + command.nodeId()
                            + " was removed; it joins again when it starts with an empty data directory");
        }
        return writeFenced(pending, 0, MetadataKeys.getNodeKey(command.nodeId()), null);
    }

    boolean drainNode(PendingCommand pending, AdminCommand.Drain command) {
        String nodeId = command.nodeId();
        String key = MetadataKeys.getNodeKey(nodeId);
        if (directory.isRemoved(nodeId)) {
            // An older removal must not reach a new node of this name.
            fence.tryAdmit(key, pending.request.fencingToken());
            return true;
        }
        requireMember(nodeId);
        if (pending.completedWriteCount == 0 && !writer.isWriting()) {
            requireSpareNodes(nodeId);
        }
        if (!writeFenced(pending, 0, key, MetadataKeys.DRAINING)) {
            return false;
        }
        if (!directory.isDraining(nodeId)) {
            throw new OrthantException(ErrorCode.CONFLICT, "node " + nodeId + " was resumed during the drain");
        }
        MemberRecord member = directory.findMember(nodeId);
        long diskId = member == null ? 0 : member.node().diskId();
        return !ranges.findNodesWithReplicas().contains(nodeId)
                && (!command.removesNode() || writeFenced(pending, 1, key, MetadataKeys.getRemovedValue(diskId)));
    }

    /** A drain never lowers the number of replicas, and takes no node that has yet to receive the missing ones. */
    private void requireSpareNodes(String nodeId) {
        List<String> otherNodeIds = directory.getNodes().stream()
                .map(NodeInfo::nodeId)
                .filter(otherNodeId -> !otherNodeId.equals(nodeId))
                .toList();
        long remainingCount = otherNodeIds.stream().filter(this::isUsable).count();
        // nodeId is a member also if this controller has yet to receive its record.
        int replicaCount = Math.min(ClusterModel.MAX_REPLICAS, otherNodeIds.size() + 1);
        if (remainingCount < replicaCount
                && (isUsable(nodeId) || ranges.findNodesWithReplicas().contains(nodeId))) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "without node " + nodeId + ", " + remainingCount + " nodes would remain for " + replicaCount
                            + " replicas; add a node first");
        }
    }

    private boolean isUsable(String nodeId) {
        return !directory.isDraining(nodeId) && nodes.getCondition(nodeId) != Condition.DEAD;
    }

    private void requireMember(String nodeId) {
        if (directory.findMember(nodeId) == null
                && !directory.getAdmittedNodeIds().contains(nodeId)) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST, "node_id " + nodeId + " is not a member of the cluster");
        }
    }

    /** Only a command that writes at once fences others. Waiting ones would supersede each other without end. */
    private boolean writeFenced(PendingCommand pending, int writeIndex, String key, @Nullable String value) {
        if (pending.completedWriteCount == writeIndex
                && !writer.isWriting()
                && !fence.tryAdmit(key, pending.request.fencingToken())
                && !Objects.equals(value, directory.getMetadata().values().get(key))) {
            throw CommandFence.createStaleError();
        }
        return writeOnce(pending, writeIndex, key, value);
    }

    /** Performs the command's write number {@code writeIndex} and returns whether it is acknowledged. */
    private boolean writeOnce(PendingCommand pending, int writeIndex, String key, @Nullable String value) {
        if (pending.completedWriteCount == writeIndex) {
            writer.tryPut(key, value, () -> pending.completedWriteCount++);
        }
        return pending.completedWriteCount > writeIndex;
    }
}
