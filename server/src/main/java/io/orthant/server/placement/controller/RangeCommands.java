package io.orthant.server.placement.controller;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.placement.agent.DirectiveExecutor;
import io.orthant.server.placement.cluster.AdminCommand;
import io.orthant.server.placement.cluster.PlacementMessages.SplitDirective;
import io.orthant.server.placement.cluster.PlacementMessages.SplitRefusal;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.controller.CommandQueue.PendingCommand;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.policy.Assignment;
import io.orthant.server.placement.policy.Assignment.Reason;
import io.orthant.server.placement.policy.ClusterModel;
import io.orthant.server.placement.policy.ImportGrid;
import io.orthant.server.placement.policy.NodeFacts.Condition;
import io.orthant.server.runtime.Environment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The admin commands that split or move ranges. Each method advances one and returns whether it has ended. A split waits
 * for an automatic move, and a move takes over from one.
 */
final class RangeCommands {
    /** Balancing leaves a moved range alone for this long; long enough for whatever the operator has in mind. */
    private static final long PIN_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** Operators choose a move from a listing, so balancing moves no replica for this long after a command. */
    private static final long OPERATOR_QUIET_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** The parts of a first load follow each other within this time. */
    private static final long IMPORT_QUIET_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Cutting and placing a range take about a second. If no import's ranges get ready for this long, imports stop waiting. */
    private static final long IMPORT_STALL_NANOS = TimeUnit.SECONDS.toNanos(45);

    /** A command gives up a split that a limit has refused for this long. A drop of tags frees their space sooner. */
    private static final long REFUSAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** Each round repeats the split, so a longer time without a refusal ends a series of them. */
    private static final long MAX_REFUSAL_GAP_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** From this size on, an empty range moves before it is cut into many, so that no node holds and places them all. */
    private static final int MIN_SPREADING_NODE_COUNT = 64;

    private static final int MAX_UNPLACED_RANGES_PER_LEADER = 8;

    /** A range of up to this size, which tag names alone can reach, moves in a few milliseconds. */
    static final long MAX_EMPTY_BYTES = 4 << 20;

    private final Environment environment;
    private final ControllerRelay relay;
    private final Directory directory;
    private final NodeTracker nodes;
    private final RangeTracker ranges;
    private final CommandFence fence;

    /** What the pending commands need; collected anew in each round. */
    private final Map<Long, NavigableSet<Long>> boundsByRangeId = new TreeMap<>();

    private final Set<Long> reservedRangeIds = new HashSet<>();
    private final Set<Long> importedRangeIds = new HashSet<>();
    private long lastPreparedNanos;
    private long operatorQuietEndNanos;
    private long importQuietEndNanos;

    RangeCommands(
            Environment environment,
            ControllerRelay relay,
            Directory directory,
            NodeTracker nodes,
            RangeTracker ranges,
            CommandFence fence) {
        this.environment = environment;
        this.relay = relay;
        this.directory = directory;
        this.nodes = nodes;
        this.ranges = ranges;
        this.fence = fence;
        operatorQuietEndNanos = environment.loop().getNanoTime();
        importQuietEndNanos = operatorQuietEndNanos;
        lastPreparedNanos = operatorQuietEndNanos;
    }

    boolean isOperatorActive() {
        return environment.loop().getNanoTime() - operatorQuietEndNanos < 0;
    }

    boolean isFirstLoadActive() {
        return environment.loop().getNanoTime() - importQuietEndNanos < 0;
    }

    /**
     * Ends a round: requests the splits that its commands need, the median of each range first, so that n bounds take
     * log n steps. Returns the ranges that the policies must leave alone.
     */
    Set<Long> finishRound() {
        boundsByRangeId.forEach((rangeId, bounds) -> {
            TrackedRange range = ranges.findCurrent(directory.getRoutes().findRouteOfRange(rangeId));
            // A range in an interrupted move cannot split, and stays unreserved so that repair can end the move.
            if (range == null || range.assignment != null || range.hasExtraMembers()) {
                return;
            }
            if (importedRangeIds.contains(rangeId) && shouldMoveBeforeSplit(range, bounds.size())) {
                range.awaitsPlacement = true;
            } else {
                // A leader at a memory limit refuses the split for as long as the command lasts.
                if (!needsRepair(range)) {
                    reservedRangeIds.add(rangeId);
                }
                long atId = List.copyOf(bounds).get(bounds.size() / 2);
                relay.sendMessage(range.getLeaderNodeId(), new SplitDirective(rangeId, range.getGeneration(), atId));
            }
        });
        Set<Long> reserved = new HashSet<>(reservedRangeIds);
        boundsByRangeId.clear();
        reservedRangeIds.clear();
        importedRangeIds.clear();
        return reserved;
    }

    private boolean needsRepair(TrackedRange range) {
        return range.info.getVoterNodeIds().stream()
                .map(nodes::getCondition)
                .anyMatch(condition -> condition == Condition.DEAD || condition == Condition.DRAINING);
    }

    private boolean shouldMoveBeforeSplit(TrackedRange range, int boundCount) {
        return directory.getNodes().size() >= MIN_SPREADING_NODE_COUNT
                && range.info.load().storedBytes() <= MAX_EMPTY_BYTES
                && mayBePlaced(range)
                && (range.info.getVoterNodeIds().contains(environment.nodeId())
                        || boundCount + ranges.countUnplacedRanges(range.getLeaderNodeId())
                                > MAX_UNPLACED_RANGES_PER_LEADER);
    }

    private boolean mayBePlaced(TrackedRange range) {
        return !range.wasPlaced && environment.loop().getNanoTime() - range.pinnedUntilNanos >= 0;
    }

    void recordRefusal(SplitRefusal refusal) {
        TrackedRange range = ranges.findCurrent(directory.getRoutes().findRouteOfRange(refusal.rangeId()));
        if (range == null || range.getGeneration() != refusal.generation()) {
            return;
        }
        long now = environment.loop().getNanoTime();
        if (!refusal.equals(range.splitRefusal) || now - range.lastRefusalNanos > MAX_REFUSAL_GAP_NANOS) {
            range.firstRefusalNanos = now;
        }
        range.splitRefusal = refusal;
        range.lastRefusalNanos = now;
    }

    /** Returns the range's refusal if it is current, and has been repeated for {@link #REFUSAL_TIMEOUT_NANOS} during {@code pending}. */
    private @Nullable SplitRefusal findLastingRefusal(PendingCommand pending, @Nullable TrackedRange range) {
        if (range == null || range.splitRefusal == null || range.splitRefusal.generation() != range.getGeneration()) {
            return null;
        }
        long durationNanos =
                Math.min(range.lastRefusalNanos - range.firstRefusalNanos, range.lastRefusalNanos - pending.startNanos);
        return durationNanos >= REFUSAL_TIMEOUT_NANOS
                        && environment.loop().getNanoTime() - range.lastRefusalNanos <= MAX_REFUSAL_GAP_NANOS
                ? range.splitRefusal
                : null;
    }

    boolean splitRange(PendingCommand pending, AdminCommand.Split command) {
        operatorQuietEndNanos = environment.loop().getNanoTime() + OPERATOR_QUIET_NANOS;
        Route route = directory.getRoutes().findRoute(command.atId());
        if (route != null && route.getInterval().firstId() != command.atId()) {
            SplitRefusal refusal = findLastingRefusal(pending, ranges.findCurrent(route));
            if (refusal != null) {
                throw new OrthantException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "range " + refusal.rangeId() + " cannot split, because one of its nodes is at its limit of "
                                + "producers; wait until unused producer IDs expire, or raise the heap of all nodes");
            }
            requireBounds(route, List.of(command.atId()));
            return false;
        }
        // Waiting for the new range's leader makes the range appear complete in the caller's next listing.
        return ranges.findCurrent(route) != null;
    }

    boolean moveRange(PendingCommand pending, AdminCommand.Move command) {
        long now = environment.loop().getNanoTime();
        operatorQuietEndNanos = now + OPERATOR_QUIET_NANOS;
        Route route = directory.getRoutes().findRouteOfRange(command.rangeId());
        if (route == null) {
            throw new OrthantException(ErrorCode.INVALID_REQUEST, "range_id " + command.rangeId() + " does not exist");
        }
        requireMember("from_node", command.fromNodeId());
        requireMember("to_node", command.toNodeId());
        TrackedRange range = ranges.findCurrent(route);
        if (range == null) {
            return false;
        }
        reservedRangeIds.add(command.rangeId());
        Assignment running = range.assignment;
        if (running != null && running.reason() == Reason.ADMIN) {
            return false;
        }
        String subject = "range/" + command.rangeId();
        if (pending.targetVoters == null) {
            fence.admit(subject, pending.request.fencingToken());
            pending.targetVoters = selectVoters(range, command);
        }
        List<String> voters = pending.targetVoters;
        range.pinnedUntilNanos = now + PIN_NANOS;
        range.awaitsPlacement = false;
        if (running == null && DirectiveExecutor.hasExactVoters(range.getConfiguration(), voters)) {
            return true;
        }
        if (nodes.getCondition(command.toNodeId()) != Condition.ACTIVE) {
            throw new OrthantException(ErrorCode.CONFLICT, "to_node " + command.toNodeId() + " is down or draining");
        }
        fence.admit(subject, pending.request.fencingToken());
        String leaderNodeId = voters.contains(range.getLeaderNodeId()) ? range.getLeaderNodeId() : command.toNodeId();
        ranges.startAssignment(new Assignment(command.rangeId(), voters, leaderNodeId, Reason.ADMIN));
        return false;
    }

    boolean prepareImport(PendingCommand pending, ImportGrid grid) {
        long now = environment.loop().getNanoTime();
        boolean isPrepared = true;
        for (Route route : directory.getRoutes().getRoutes(grid.interval())) {
            List<Long> bounds = grid.getBoundsInside(route.getInterval());
            TrackedRange range = ranges.findCurrent(route);
            if (!bounds.isEmpty() || range == null) {
                requireBounds(route, bounds);
                importedRangeIds.add(route.getRangeId());
                isPrepared &= findLastingRefusal(pending, range) != null;
            } else if (range.info.load().storedBytes() <= MAX_EMPTY_BYTES) {
                range.plannedBytes = grid.getPlannedBytes(route.getInterval());
                range.announcedAtNanos = now;
                range.awaitsPlacement = mayBePlaced(range);
                isPrepared &= !range.awaitsPlacement && range.assignment == null;
            }
        }
        if (isPrepared) {
            lastPreparedNanos = now;
            return true;
        }
        importQuietEndNanos = now + IMPORT_QUIET_NANOS;
        return Math.min(now - pending.startNanos, now - lastPreparedNanos) > IMPORT_STALL_NANOS;
    }

    private void requireBounds(Route route, List<Long> bounds) {
        if (!bounds.isEmpty()) {
            boundsByRangeId
                    .computeIfAbsent(route.getRangeId(), id -> new TreeSet<>())
                    .addAll(bounds);
        }
    }

    /** The range may be in the middle of another move, with four voters, or this move may have been done already. */
    private static List<String> selectVoters(TrackedRange range, AdminCommand.Move command) {
        List<String> voters = new ArrayList<>(range.info.getVoterNodeIds());
        int voterCount = Math.min(ClusterModel.MAX_REPLICAS, voters.size());
        boolean hasSource = voters.remove(command.fromNodeId());
        boolean hasTarget = voters.remove(command.toNodeId());
        if (!hasSource && !hasTarget) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "from_node " + command.fromNodeId() + " has no replica of range " + command.rangeId()
                            + ", which is on " + voters);
        }
        if (voters.size() < voterCount - 1) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "to_node " + command.toNodeId() + " already has a replica of range " + command.rangeId());
        }
        // The removed one of two voters never learns of it for sure, and could elect itself with an empty disk of the
        // other.
        if (voterCount == 1 && !command.fromNodeId().equals(command.toNodeId())) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "range " + command.rangeId()
                            + " has only one replica; move it once the controller has added another");
        }
        voters.sort(Comparator.comparing(nodeId -> !range.info.inSyncNodeIds().contains(nodeId)));
        List<String> selected = new ArrayList<>(voters.subList(0, voterCount - 1));
        selected.add(command.toNodeId());
        return selected;
    }

    private void requireMember(String field, String nodeId) {
        if (directory.findMember(nodeId) == null) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST, field + " " + nodeId + " is not a member of the cluster");
        }
    }
}
