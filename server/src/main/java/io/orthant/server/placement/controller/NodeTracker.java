package io.orthant.server.placement.controller;

import io.orthant.server.placement.agent.DirectorySync;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.PlacementMessages.DuplicateNodeNotice;
import io.orthant.server.placement.cluster.PlacementMessages.MemberRecord;
import io.orthant.server.placement.cluster.PlacementMessages.NodeReport;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.directory.MetadataKeys;
import io.orthant.server.placement.directory.TermVersions;
import io.orthant.server.placement.policy.ClusterModel;
import io.orthant.server.placement.policy.NodeFacts;
import io.orthant.server.placement.policy.NodeFacts.Condition;
import io.orthant.server.replica.range.DiskLevel;
import io.orthant.server.replica.range.NodeHealth;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The controller's view of which nodes are alive. It publishes their states through the directory. */
final class NodeTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeTracker.class);

    /** Longer than a garbage collection or a short pause. */
    private static final long MIN_DOWN_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int DOWN_REPORT_PERIODS = 4;

    /** Longer than a restart, so that a rolling restart copies no data. */
    private static final long DEAD_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** How long a node that has started or lost a leadership gets no new one. Each recurrence doubles it. */
    private static final long MIN_LEADER_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final long MAX_LEADER_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(80);

    /** How long repair prefers other targets after a move has timed out. */
    private static final long FAILED_MOVE_NANOS = TimeUnit.MINUTES.toNanos(30);

    private static final class NodeEntry {
        long bootId;
        long lastReportNanos;
        NodeHealth health = NodeHealth.HEALTHY;
        long leaderBackoffNanos;
        long leaderBackoffEndNanos;
        int failedMoveCount;
        long lastFailedMoveNanos;

        /** A report with this node's ID from another address, while this node still counts as running. */
        @Nullable
        NodeReport conflictingReport;
    }

    private final Environment environment;
    private final Transport transport;
    private final Directory directory;
    private final Map<String, NodeEntry> entries = new HashMap<>();

    /** The nodes whose first record waits for their ID in the system range's log, so that every later controller knows of them. */
    private final Map<String, NodeInfo> joinersByNodeId = new TreeMap<>();

    private final long startNanos;
    private long lastMemberVersion;

    /** Whether enough nodes have ample disk space to hold a range. Otherwise placement ignores disk space. */
    private boolean hasSpareDisks;

    NodeTracker(Environment environment, Transport transport, Directory directory, long term) {
        this.environment = environment;
        this.transport = transport;
        this.directory = directory;
        startNanos = environment.loop().getNanoTime();
        lastMemberVersion = TermVersions.getFirstVersion(term);
        // New versions replace whatever the previous controller published after this node last heard from it.
        publishNodes(directory.getNodes());
    }

    long getDownNanos() {
        return Math.max(
                MIN_DOWN_NANOS,
                DOWN_REPORT_PERIODS
                        * DirectorySync.getReportPeriodNanos(
                                directory.getNodes().size()));
    }

    /** Returns false if the report comes from a second process with the ID of a running node. */
    boolean acceptReport(NodeReport report) {
        NodeInfo node = report.node();
        NodeEntry entry = getEntry(node.nodeId());
        NodeInfo known = directory.findNode(node.nodeId());
        if (known != null && known.state().isRunning() && !known.address().equals(node.address())) {
            entry.conflictingReport = report;
            return false;
        }
        NodeReport conflicting = entry.conflictingReport;
        entry.conflictingReport = null;
        if (conflicting != null && !conflicting.node().address().equals(node.address())) {
            LOGGER.warn(
                    "Refusing a second node {} at {}",
                    node.nodeId(),
                    conflicting.node().address());
            transport.sendToAddress(
                    conflicting.node().address(),
                    new DuplicateNodeNotice(
                            conflicting.bootId(), node.address(), directory.getMemberVersion(node.nodeId())));
            transport.setAddress(node.nodeId(), node.address());
        }
        boolean isBack = known != null && !known.state().isRunning();
        if (isBack || (entry.bootId != 0 && entry.bootId != report.bootId())) {
            backOffLeadership(node.nodeId());
        }
        entry.bootId = report.bootId();
        entry.health = report.health();
        entry.lastReportNanos = environment.loop().getNanoTime();
        NodeInfo current = node.withState(known == null || isBack ? NodeState.UP : known.state());
        if (needsAdmission(node.nodeId())) {
            joinersByNodeId.put(node.nodeId(), current);
            transport.setAddress(node.nodeId(), node.address());
        } else if ((!current.equals(known) || directory.getMemberVersion(node.nodeId()) == 0)
                && !directory.isRemoved(node.nodeId())) {
            LOGGER.info("Node {} is up at {}", node.nodeId(), node.address());
            publishNodes(List.of(current));
        }
        return true;
    }

    /** Ends the removal of the node's ID if it has another disk than the removed one, which is retired first. Each report advances that. */
    void admitIfIdIsReused(NodeReport report, MetadataWriter writer) {
        NodeInfo node = report.node();
        Long removedDiskId = directory.findRemovedDiskId(node.nodeId());
        if (removedDiskId == null || directory.isRemovedDisk(node, report.wasListed())) {
            return;
        }
        if (!directory.isRetired(node.withDiskId(removedDiskId))) {
            writer.tryPut(MetadataKeys.getRetiredKey(node.nodeId(), removedDiskId), "", () -> {});
            return;
        }
        // Otherwise the end of the removal would list the old address as running.
        MemberRecord known = directory.findMember(node.nodeId());
        if (known != null && !known.node().equals(node)) {
            LOGGER.info("Node {} is up at {}", node.nodeId(), node.address());
            publishNodes(List.of(node));
        }
        writer.tryPut(MetadataKeys.getNodeKey(node.nodeId()), null, () -> {});
    }

    /** Every member must support the new version, also one that is down, or whose record this controller has yet to receive. */
    void raiseFeatureVersion(MetadataWriter writer) {
        if (directory.getSelf().release().featureVersion() <= directory.getFeatureVersion()) {
            return;
        }
        int supportedVersion = Stream.of(
                        directory.getAdmittedNodeIds(), joinersByNodeId.keySet(), Set.of(environment.nodeId()))
                .flatMap(Set::stream)
                .filter(nodeId -> !directory.isRemoved(nodeId))
                .map(directory::findNode)
                .mapToInt(node -> node == null ? 0 : node.release().featureVersion())
                .min()
                .orElse(0);
        if (supportedVersion > directory.getFeatureVersion()) {
            writer.tryPut(
                    MetadataKeys.FEATURE_VERSION,
                    Integer.toString(supportedVersion),
                    () -> LOGGER.info("The cluster now uses feature version {}", supportedVersion));
        }
    }

    boolean hasJoiners() {
        return !joinersByNodeId.isEmpty();
    }

    /** Publishes the joiners that {@link MetadataKeys#MEMBERS} lists, and adds all missing nodes to it in one write. */
    void admitNodes(MetadataWriter writer) {
        for (NodeInfo joiner : List.copyOf(joinersByNodeId.values())) {
            if (!needsAdmission(joiner.nodeId())) {
                joinersByNodeId.remove(joiner.nodeId());
                // A report since the write may have published it, from another address too.
                if (directory.getMemberVersion(joiner.nodeId()) == 0) {
                    LOGGER.info("Node {} is up at {}", joiner.nodeId(), joiner.address());
                    publishNodes(List.of(joiner));
                }
            }
        }
        Set<String> admittedNodeIds = directory.getAdmittedNodeIds();
        List<String> missingNodeIds = Stream.concat(joinersByNodeId.values().stream(), directory.getNodes().stream())
                .map(NodeInfo::nodeId)
                .filter(nodeId -> !admittedNodeIds.contains(nodeId))
                .toList();
        if (!missingNodeIds.isEmpty()) {
            Set<String> nodeIds = new TreeSet<>(admittedNodeIds);
            nodeIds.addAll(missingNodeIds);
            writer.tryPut(MetadataKeys.MEMBERS, MetadataKeys.getMembersValue(nodeIds), () -> {});
        }
    }

    /** A record with a positive version makes its node ready; see {@link Directory#isSelfListed}. */
    private boolean needsAdmission(String nodeId) {
        return directory.getMemberVersion(nodeId) == 0
                && !directory.getAdmittedNodeIds().contains(nodeId)
                && !nodeId.equals(environment.nodeId());
    }

    void backOffLeadership(String nodeId) {
        NodeEntry entry = getEntry(nodeId);
        long now = environment.loop().getNanoTime();
        long sinceEndNanos = now - entry.leaderBackoffEndNanos;
        if (sinceEndNanos >= 0) {
            boolean hasRecurred = sinceEndNanos < 2 * entry.leaderBackoffNanos;
            entry.leaderBackoffNanos = hasRecurred
                    ? Math.min(2 * entry.leaderBackoffNanos, MAX_LEADER_BACKOFF_NANOS)
                    : MIN_LEADER_BACKOFF_NANOS;
        }
        entry.leaderBackoffEndNanos = now + entry.leaderBackoffNanos;
    }

    /** Time in which the controller itself did not run is no evidence against other nodes. */
    void discountPause(long pauseNanos) {
        long now = environment.loop().getNanoTime();
        entries.values().forEach(entry -> entry.lastReportNanos += Math.min(pauseNanos, now - entry.lastReportNanos));
    }

    /** Publishes every state that has changed; {@code hasReplicas} tells a draining node from a drained one. */
    void updateStates(Predicate<String> hasReplicas) {
        List<NodeInfo> changed = new ArrayList<>();
        long now = environment.loop().getNanoTime();
        long downNanos = getDownNanos();
        for (NodeInfo node : directory.getNodes()) {
            long silenceNanos = now - getEntry(node.nodeId()).lastReportNanos;
            NodeState state = node.state();
            if (silenceNanos > DEAD_NANOS) {
                state = NodeState.DEAD;
            } else if (state.isRunning() && silenceNanos > downNanos) {
                state = NodeState.DOWN;
            } else if (state.isRunning() && directory.isDraining(node.nodeId())) {
                state = hasReplicas.test(node.nodeId()) ? NodeState.DRAINING : NodeState.DRAINED;
            } else if (state.isRunning()) {
                state = NodeState.UP;
            }
            if (state != node.state()) {
                LOGGER.info("Node {} is {}", node.nodeId(), state);
                changed.add(node.withState(state));
            }
        }
        publishNodes(changed);
        hasSpareDisks = directory.getNodes().stream()
                        .filter(node -> node.state() == NodeState.UP
                                && getEntry(node.nodeId()).bootId != 0
                                && getEntry(node.nodeId()).health.diskLevel() == DiskLevel.AMPLE)
                        .count()
                >= ClusterModel.MAX_REPLICAS;
    }

    Condition getCondition(String nodeId) {
        if (directory.isRemoved(nodeId)) {
            // A delayed directive can give it a replica, which must leave also while it is in sync.
            return Condition.DRAINING;
        }
        NodeInfo node = directory.findNode(nodeId);
        if (node == null) {
            boolean isOverdue = environment.loop().getNanoTime() - startNanos > DEAD_NANOS;
            return isOverdue ? Condition.DEAD : Condition.DOWN;
        }
        // Also if it is dead: the operator has explained its silence, which must not hold up any repair.
        if (directory.isDraining(nodeId)) {
            return Condition.DRAINING;
        }
        if (node.state() == NodeState.DEAD) {
            return Condition.DEAD;
        }
        if (!node.state().isRunning()) {
            return Condition.DOWN;
        }
        return hasReachedDiskLevel(nodeId, DiskLevel.LOW) ? Condition.DRAINING : Condition.ACTIVE;
    }

    private boolean hasReachedDiskLevel(String nodeId, DiskLevel level) {
        return hasSpareDisks && getEntry(nodeId).health.diskLevel().hasReached(level);
    }

    NodeFacts getFacts(String nodeId, int usedMoveSlots) {
        NodeInfo node = directory.findNode(nodeId);
        NodeEntry entry = getEntry(nodeId);
        boolean acceptsLeadership =
                environment.loop().getNanoTime() - entry.leaderBackoffEndNanos >= 0 && !entry.health.isDegraded();
        return new NodeFacts(
                nodeId,
                node == null ? "" : node.zone(),
                getCondition(nodeId),
                acceptsLeadership,
                !hasReachedDiskLevel(nodeId, DiskLevel.TIGHT),
                usedMoveSlots,
                countFailedMoves(nodeId));
    }

    /** A node can report, and still be unable to store a replica or to reach its sender. */
    void recordFailedMove(String targetNodeId) {
        NodeEntry entry = getEntry(targetNodeId);
        entry.failedMoveCount = countFailedMoves(targetNodeId) + 1;
        entry.lastFailedMoveNanos = environment.loop().getNanoTime();
    }

    private int countFailedMoves(String nodeId) {
        NodeEntry entry = getEntry(nodeId);
        return environment.loop().getNanoTime() - entry.lastFailedMoveNanos < FAILED_MOVE_NANOS
                ? entry.failedMoveCount
                : 0;
    }

    int countActiveNodes() {
        return (int) directory.getNodes().stream()
                .filter(node -> getCondition(node.nodeId()) == Condition.ACTIVE)
                .count();
    }

    private NodeEntry getEntry(String nodeId) {
        return entries.computeIfAbsent(nodeId, ignored -> {
            NodeEntry entry = new NodeEntry();
            entry.lastReportNanos = environment.loop().getNanoTime();
            entry.leaderBackoffEndNanos = entry.lastReportNanos;
            return entry;
        });
    }

    private void publishNodes(List<NodeInfo> nodes) {
        List<MemberRecord> records = new ArrayList<>();
        for (NodeInfo node : nodes) {
            if (needsAdmission(node.nodeId())) {
                continue;
            }
            MemberRecord known = directory.findMember(node.nodeId());
            // A node that has changed its address may have given its own record a higher version.
            records.add(new MemberRecord(node, Math.max(++lastMemberVersion, known == null ? 0 : known.version() + 1)));
        }
        directory.mergeMembers(records);
    }
}
