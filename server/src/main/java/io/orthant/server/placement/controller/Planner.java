package io.orthant.server.placement.controller;

import io.orthant.server.placement.cluster.PlacementMessages.FindSplitDirective;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.policy.ClusterModel;
import io.orthant.server.placement.policy.FirstPlacementPolicy;
import io.orthant.server.placement.policy.GroupBalancer;
import io.orthant.server.placement.policy.LeadershipPolicy;
import io.orthant.server.placement.policy.RepairPolicy;
import io.orthant.server.placement.policy.SplitPolicy;
import io.orthant.server.placement.policy.SplitReason;
import io.orthant.server.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/** Runs the policies on the controller's view, each when it is due, and starts what they decide. */
final class Planner {
    /** One periodic round in this many requests splits; the others balance, so that the two do not block each other. */
    private static final int ROUNDS_PER_SPLIT_ROUND = 3;

    /** The data counts as growing fast if its size has risen by this factor over the last few split rounds. */
    private static final double FAST_GROWTH_FACTOR = 1.1;

    private static final int GROWTH_SAMPLE_COUNT = 3;

    /** Balancing needs nearly the whole picture, but must not stop for a few ranges that have lost their majority. */
    private static final double MIN_REPORTED_FRACTION = 0.9;

    /** New ranges have no measured load yet and may split again, so balancing waits this many rounds after one appears. */
    private static final int QUIET_ROUNDS_AFTER_NEW_RANGE = 8;

    /** Splits that never end delay balancing by no more than this many rounds at a time. */
    private static final int MAX_ROUNDS_WITHOUT_BALANCING = 40;

    private final Environment environment;
    private final ControllerRelay relay;
    private final Directory directory;
    private final RangeTracker ranges;
    private final RangeCommands commands;
    private final long configuredRangeBytes;
    private final Deque<Long> recentTotalBytes = new ArrayDeque<>();
    private long roundCount;
    private long lastNewRangeRound;
    private long lastBalancingRound;
    private int lastRangeCount;
    private double maxReportedFraction;

    /** The ID of the last range when a split of it was requested; its successor is placed while it is empty. */
    private long splittingTailRangeId = Long.MAX_VALUE;

    Planner(
            Environment environment,
            ControllerRelay relay,
            Directory directory,
            RangeTracker ranges,
            RangeCommands commands,
            long configuredRangeBytes) {
        this.environment = environment;
        this.relay = relay;
        this.directory = directory;
        this.ranges = ranges;
        this.commands = commands;
        this.configuredRangeBytes = configuredRangeBytes;
    }

    /** Plans repairs and first placements, and with {@code optimizes} also splits or balancing. */
    void runRound(Set<Long> reservedRangeIds, boolean optimizes) {
        markNewTail();
        resetGroupsIfUninformed();
        ClusterModel model = ranges.createModel(reservedRangeIds);
        RepairPolicy.planRepairs(model);
        FirstPlacementPolicy.listUnplaceableRanges(model).forEach(ranges::skipFirstPlacement);
        FirstPlacementPolicy.planPlacements(model);
        if (optimizes) {
            List<RangeInfo> reported = ranges.listRanges();
            int rangeCount = directory.getRoutes().getRoutesWithSystem().size();
            if (rangeCount != lastRangeCount) {
                lastRangeCount = rangeCount;
                lastNewRangeRound = roundCount;
            }
            boolean isIncomplete = commands.isFirstLoadActive() || reported.size() < MIN_REPORTED_FRACTION * rangeCount;
            boolean isSplitting = roundCount - lastNewRangeRound < QUIET_ROUNDS_AFTER_NEW_RANGE
                    && roundCount - lastBalancingRound < MAX_ROUNDS_WITHOUT_BALANCING;
            if (roundCount++ % ROUNDS_PER_SPLIT_ROUND == 0) {
                SplitPolicy splitPolicy = createSplitPolicy(0);
                List<SplitPolicy.Split> splits = splitPolicy.planSplits(model, sampleGrowth(reported) || isIncomplete);
                splitPolicy
                        .paceSplits(model, splits, roundCount / ROUNDS_PER_SPLIT_ROUND)
                        .forEach(this::requestSplit);
            } else if (!isIncomplete && !isSplitting) {
                lastBalancingRound = roundCount;
                LeadershipPolicy.planTransfers(model);
                if (!commands.isOperatorActive()) {
                    GroupBalancer.planMoves(model);
                }
            }
        }
        model.getAssignments().forEach(ranges::startAssignment);
    }

    /**
     * Returns the policy for the tags that the leaders report, or {@code importedTagCount} if that is more. Each range's size comes with
     * the count of its own node, so a new controller cannot split a range for lack of other reports.
     */
    SplitPolicy createSplitPolicy(int importedTagCount) {
        return SplitPolicy.create(configuredRangeBytes, Math.max(importedTagCount, ranges.findMaxTagCount()));
    }

    /** A new controller forms groups before the ranges have reported. If it kept those, it would move the ranges onto them. */
    private void resetGroupsIfUninformed() {
        if (maxReportedFraction >= 1) {
            return;
        }
        double fraction = (double) ranges.listRanges().size()
                / directory.getRoutes().getRoutesWithSystem().size();
        if (fraction >= MIN_REPORTED_FRACTION && fraction > maxReportedFraction) {
            maxReportedFraction = fraction;
            ranges.resetGroups();
            // The remaining ranges are likely to report soon, and until then their nodes look underloaded.
            if (fraction < 1) {
                lastNewRangeRound = roundCount;
            }
        }
    }

    private boolean sampleGrowth(List<RangeInfo> reported) {
        long totalBytes =
                reported.stream().mapToLong(range -> range.load().storedBytes()).sum();
        recentTotalBytes.add(totalBytes);
        return recentTotalBytes.size() <= GROWTH_SAMPLE_COUNT
                || totalBytes > FAST_GROWTH_FACTOR * recentTotalBytes.remove();
    }

    private void requestSplit(SplitPolicy.Split split) {
        TrackedRange range = ranges.findCurrent(directory.getRoutes().findRouteOfRange(split.rangeId()));
        if (range == null) {
            return;
        }
        if (range.info.descriptor().interval().getToId() == null && split.reason() != SplitReason.SIZE) {
            splittingTailRangeId = split.rangeId();
        }
        relay.sendMessage(
                range.getLeaderNodeId(),
                new FindSplitDirective(split.rangeId(), range.getGeneration(), split.reason()));
    }

    private void markNewTail() {
        TrackedRange tail = ranges.findCurrent(directory.getRoutes().findRoute(Long.MAX_VALUE));
        if (tail != null && tail.getRangeId() > splittingTailRangeId) {
            splittingTailRangeId = Long.MAX_VALUE;
            tail.awaitsPlacement = tail.info.load().storedBytes() <= RangeCommands.MAX_EMPTY_BYTES
                    && environment.loop().getNanoTime() - tail.pinnedUntilNanos >= 0
                    && !commands.isOperatorActive();
        }
    }
}
