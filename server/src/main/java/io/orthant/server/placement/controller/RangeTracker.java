package io.orthant.server.placement.controller;

import io.orthant.server.placement.agent.DirectiveExecutor;
import io.orthant.server.placement.cluster.PlacementMessages.MemberRecord;
import io.orthant.server.placement.cluster.PlacementMessages.MoveDirective;
import io.orthant.server.placement.cluster.PlacementMessages.RangeReport;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.placement.cluster.RangeLoad;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.policy.Assignment;
import io.orthant.server.placement.policy.Assignment.Reason;
import io.orthant.server.placement.policy.ClusterModel;
import io.orthant.server.placement.policy.NodeFacts;
import io.orthant.server.placement.policy.NodeFacts.Condition;
import io.orthant.server.placement.policy.RangeFacts;
import io.orthant.server.placement.policy.RangeFacts.Mobility;
import io.orthant.server.placement.policy.ReplicaGroups;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.runtime.Environment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The controller's view of the ranges. It drives each assignment by answering every report with a directive. */
final class RangeTracker {
    private static final Logger LOGGER = LoggerFactory.getLogger(RangeTracker.class);

    /** A move takes seconds. One that takes this long is stuck, for example on a full disk, and is planned anew. */
    private static final long MOVE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(3);

    private static final long TRANSFER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** An announced size counts for this long; by then the data has arrived, or the import has failed. */
    private static final long PLAN_NANOS = TimeUnit.SECONDS.toNanos(90);

    /** The time to fill a range, and for that to fade from its write rate. */
    private static final long IMPORT_NANOS = TimeUnit.SECONDS.toNanos(20);

    private final Environment environment;
    private final ControllerRelay relay;
    private final Directory directory;
    private final NodeTracker nodes;
    private final NavigableMap<Long, TrackedRange> rangesById = new TreeMap<>();
    private ReplicaGroups groups = new ReplicaGroups();

    RangeTracker(Environment environment, ControllerRelay relay, Directory directory, NodeTracker nodes) {
        this.environment = environment;
        this.relay = relay;
        this.directory = directory;
        this.nodes = nodes;
    }

    /** Returns the range of {@code route} if its leader has recently reported that generation, and otherwise null. */
    @Nullable
    TrackedRange findCurrent(@Nullable Route route) {
        TrackedRange range = route == null ? null : rangesById.get(route.getRangeId());
        return route != null
                        && range != null
                        && range.info.descriptor().equals(route.descriptor())
                        && environment.loop().getNanoTime() - range.reportedAtNanos < nodes.getDownNanos()
                ? range
                : null;
    }

    /** Returns the ranges whose leaders still report. */
    List<RangeInfo> listRanges() {
        long oldestNanos = environment.loop().getNanoTime() - nodes.getDownNanos();
        return rangesById.values().stream()
                .filter(range -> range.reportedAtNanos - oldestNanos > 0)
                .map(range -> range.info)
                .toList();
    }

    int findMaxTagCount() {
        return rangesById.values().stream()
                .mapToInt(range -> range.info.load().nodeTagCount())
                .max()
                .orElse(0);
    }

    /** Returns the number of ranges that a node leads and that have yet to finish their first placement. */
    long countUnplacedRanges(String leaderNodeId) {
        return rangesById.values().stream()
                .filter(range -> range.awaitsPlacement
                        || (range.assignment != null && range.assignment.reason() == Reason.FIRST_PLACEMENT))
                .filter(range -> range.getLeaderNodeId().equals(leaderNodeId))
                .count();
    }

    /** Returns the nodes that are members of a range, or about to be. */
    Set<String> findNodesWithReplicas() {
        Set<String> nodeIds = new HashSet<>();
        for (Route route : directory.getRoutes().getRoutesWithSystem()) {
            route.descriptor().configuration().members().forEach(member -> nodeIds.add(member.nodeId()));
        }
        for (TrackedRange range : rangesById.values()) {
            if (range.assignment != null) {
                nodeIds.addAll(range.assignment.voterNodeIds());
            }
        }
        return nodeIds;
    }

    /** Returns whether the report shows a new generation or the end of an assignment. */
    boolean recordReport(RangeReport report) {
        RangeInfo info = report.range();
        long now = environment.loop().getNanoTime();
        directory.getRoutes().learnRoute(info.descriptor(), info.leaderNodeId(), info.term());
        TrackedRange known = rangesById.get(info.descriptor().getRangeId());
        if (info.leaderNodeId() == null
                || (known != null
                        && (info.term() < known.info.term()
                                || info.descriptor().getGeneration() < known.getGeneration()))) {
            return false;
        }
        TrackedRange range = known == null ? new TrackedRange(info, now) : known;
        rangesById.put(range.getRangeId(), range);
        boolean isNews =
                known == null || range.getGeneration() != info.descriptor().getGeneration();
        if (!isNews && range.assignment == null && !range.getLeaderNodeId().equals(info.leaderNodeId())) {
            // The old leader paused, or stepped down because of its disk.
            nodes.backOffLeadership(range.getLeaderNodeId());
        }
        range.recordReport(report, now);
        if (range.assignment == null) {
            return isNews;
        }
        advanceAssignment(range, range.assignment);
        return isNews || range.assignment == null;
    }

    /** Starts {@code assignment}, in place of any that its range has. */
    void startAssignment(Assignment assignment) {
        TrackedRange range = Objects.requireNonNull(rangesById.get(assignment.rangeId()));
        LOGGER.debug(
                "Range {} on {}: {}",
                assignment.rangeId(),
                range.getConfiguration().listPermanentNodeIds(),
                assignment);
        environment
                .metrics()
                .counter(
                        "orthant.placement.assignments",
                        "reason",
                        assignment.reason().name().toLowerCase(Locale.ROOT))
                .increment();
        if (assignment.reason() == Reason.FIRST_PLACEMENT) {
            range.awaitsPlacement = false;
            range.wasPlaced = true;
        }
        range.assignment = assignment;
        range.stepVoterNodeIds = List.of();
        range.assignmentDeadlineNanos = environment.loop().getNanoTime() + MOVE_TIMEOUT_NANOS;
        advanceAssignment(range, assignment);
    }

    /**
     * Moves the range's leadership from {@code nodeId}, whose link to the controller is cut, to an active voter that is in sync.
     * The old leader could not send a replica to the controller's node, which may be the only target of a repair.
     */
    void transferLeadershipFrom(String nodeId, long rangeId) {
        TrackedRange range = findCurrent(directory.getRoutes().findRouteOfRange(rangeId));
        if (range == null
                || range.assignment != null
                || range.hasExtraMembers()
                || !range.getLeaderNodeId().equals(nodeId)) {
            return;
        }
        startLeadershipTransfer(range);
    }

    /** The leader first removes any learner. Does nothing unless another active voter is in sync. */
    private void startLeadershipTransfer(TrackedRange range) {
        List<String> voters = range.getConfiguration().listPermanentNodeIds();
        voters.stream()
                .filter(voter -> !voter.equals(range.getLeaderNodeId()))
                .filter(range.info.inSyncNodeIds()::contains)
                .filter(voter -> nodes.getCondition(voter) == Condition.ACTIVE
                        && nodes.getFacts(voter, 0).acceptsLeadership())
                .min(Comparator.naturalOrder())
                .ifPresent(voter ->
                        startAssignment(new Assignment(range.getRangeId(), voters, voter, Reason.LEADER_BALANCE)));
    }

    /** Leaves an empty range where it is, so that its import does not wait. Balancing moves it later. */
    void skipFirstPlacement(long rangeId) {
        TrackedRange range = Objects.requireNonNull(rangesById.get(rangeId));
        range.awaitsPlacement = false;
        range.wasPlaced = true;
    }

    /** Gives up the assignments that cannot finish. Repair then removes any learner that they leave. */
    void cancelStalledAssignments() {
        long now = environment.loop().getNanoTime();
        for (TrackedRange range : rangesById.values()) {
            Assignment assignment = range.assignment;
            if (assignment == null) {
                continue;
            }
            List<String> voters = range.getConfiguration().listPermanentNodeIds();
            boolean hasLostTarget = assignment.voterNodeIds().stream()
                    .anyMatch(nodeId -> !voters.contains(nodeId) && nodes.getCondition(nodeId) != Condition.ACTIVE);
            if (hasLostTarget || now - range.assignmentDeadlineNanos > 0) {
                LOGGER.info("Cancelling {}: {}", assignment, hasLostTarget ? "a target is not up" : "timeout");
                nodes.backOffLeadership(assignment.leaderNodeId());
                if (!hasLostTarget) {
                    assignment.voterNodeIds().stream()
                            .filter(nodeId -> !voters.contains(nodeId))
                            .forEach(nodes::recordFailedMove);
                }
                // A range that has reached its group stays there, whichever member leads it.
                range.wasPlaced &= assignment.reason() != Reason.FIRST_PLACEMENT || !range.isMoving();
                range.assignment = null;
                if (!range.hasExtraMembers()) {
                    // The leader may still be about to add the target.
                    sendDirective(range, voters, range.getLeaderNodeId());
                }
                // The leader's link to the only target may be cut. A new controller would forget the failed moves.
                if (!hasLostTarget
                        && assignment.reason() == Reason.REPAIR
                        && !voters.containsAll(assignment.voterNodeIds())
                        && voters.size() <= ClusterModel.MAX_REPLICAS
                        && range.getRangeId() != RangeDescriptor.SYSTEM_RANGE_ID) {
                    startLeadershipTransfer(range);
                }
            }
        }
    }

    /** Returns the policies' input. The ranges in {@code reservedRangeIds} are about to be split or moved by a command. */
    ClusterModel createModel(Set<Long> reservedRangeIds) {
        Map<String, Integer> moveSlotsByNodeId = new LinkedHashMap<>();
        directory.getNodes().forEach(node -> moveSlotsByNodeId.put(node.nodeId(), 0));
        List<RangeFacts> rangeFacts = new ArrayList<>();
        for (Route route : directory.getRoutes().getRoutesWithSystem()) {
            TrackedRange range = rangesById.get(route.getRangeId());
            if (range == null) {
                continue;
            }
            boolean isBusy = findCurrent(route) == null || reservedRangeIds.contains(range.getRangeId());
            RangeFacts facts = createFacts(range, isBusy);
            rangeFacts.add(facts);
            moveSlotsByNodeId.putIfAbsent(facts.leaderNodeId(), 0);
            int slotCount = ClusterModel.getMoveSlots(facts.storedBytes());
            boolean isSending = false;
            for (String nodeId : facts.voterNodeIds()) {
                boolean isReceiving = range.assignment != null
                        && !range.getConfiguration().listPermanentNodeIds().contains(nodeId);
                moveSlotsByNodeId.merge(nodeId, isReceiving ? slotCount : 0, Integer::sum);
                isSending |= isReceiving;
            }
            if (isSending) {
                moveSlotsByNodeId.merge(range.getLeaderNodeId(), slotCount, Integer::sum);
            }
        }
        List<NodeFacts> nodeFacts = new ArrayList<>();
        moveSlotsByNodeId.forEach((nodeId, slotCount) -> nodeFacts.add(nodes.getFacts(nodeId, slotCount)));
        return new ClusterModel(nodeFacts, rangeFacts, groups);
    }

    /** Makes the next model derive the groups from the ranges again. */
    void resetGroups() {
        groups = new ReplicaGroups();
    }

    private RangeFacts createFacts(TrackedRange range, boolean isBusy) {
        long now = environment.loop().getNanoTime();
        Assignment assignment = range.assignment;
        Mobility mobility = Mobility.FREE;
        if (isBusy || assignment != null || range.getConfiguration().hasDemotedMember()) {
            mobility = Mobility.BUSY;
        } else if (range.hasExtraMembers()) {
            mobility = Mobility.INTERRUPTED;
        } else if (range.awaitsPlacement) {
            mobility = Mobility.UNPLACED;
        } else if (now - range.pinnedUntilNanos < 0 || !range.isWriteRateMeasured) {
            mobility = Mobility.PINNED;
        }
        RangeLoad load = range.info.load();
        // The last batch of an import can be small enough to be measured as part of the update stream.
        boolean isImporting = range.plannedBytes > 0 && now - range.announcedAtNanos < IMPORT_NANOS;
        return new RangeFacts(
                range.getRangeId(),
                range.info.descriptor().interval().getToId() == null,
                assignment == null ? range.getConfiguration().listPermanentNodeIds() : assignment.voterNodeIds(),
                assignment == null ? range.getLeaderNodeId() : assignment.leaderNodeId(),
                range.info.inSyncNodeIds(),
                mobility,
                load.storedBytes(),
                now - range.announcedAtNanos < PLAN_NANOS ? range.plannedBytes : 0,
                isImporting ? 0 : range.writtenPairsPerSecond,
                range.evaluationCores);
    }

    private void advanceAssignment(TrackedRange range, Assignment assignment) {
        if (!range.isMoving()) {
            if (range.getLeaderNodeId().equals(assignment.leaderNodeId())) {
                range.assignment = null;
                return;
            }
            long transferDeadlineNanos = environment.loop().getNanoTime() + TRANSFER_TIMEOUT_NANOS;
            if (range.assignmentDeadlineNanos - transferDeadlineNanos > 0) {
                range.assignmentDeadlineNanos = transferDeadlineNanos;
            }
        }
        if (range.stepVoterNodeIds.isEmpty()
                || !range.isMoving()
                || DirectiveExecutor.hasExactVoters(range.getConfiguration(), range.stepVoterNodeIds)) {
            range.stepVoterNodeIds = assignment.selectNextVoters(
                    range.getConfiguration().listPermanentNodeIds(),
                    range.getLeaderNodeId(),
                    nodeId -> nodes.getFacts(nodeId, 0).zone());
        }
        sendDirective(range, range.stepVoterNodeIds, assignment.leaderNodeId());
    }

    private void sendDirective(TrackedRange range, List<String> voterNodeIds, String leaderNodeId) {
        List<MemberRecord> members = new ArrayList<>();
        for (String nodeId : voterNodeIds) {
            MemberRecord member = directory.findMember(nodeId);
            if (member != null && range.getConfiguration().findMember(nodeId) == null) {
                members.add(member);
            }
        }
        relay.sendMessage(
                range.getLeaderNodeId(),
                new MoveDirective(range.getRangeId(), range.getGeneration(), voterNodeIds, leaderNodeId, members));
    }
}
