package io.orthant.server.placement.controller;

import io.orthant.raft.Configuration;
import io.orthant.server.placement.agent.DirectiveExecutor;
import io.orthant.server.placement.agent.LoadMeter;
import io.orthant.server.placement.cluster.PlacementMessages.RangeReport;
import io.orthant.server.placement.cluster.PlacementMessages.SplitRefusal;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.placement.policy.Assignment;
import io.orthant.server.placement.policy.ClusterModel;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the controller remembers of one range. */
final class TrackedRange {
    /** The last report of its leader. */
    RangeInfo info;

    long reportedAtNanos;
    boolean isWriteRateMeasured;

    /** The last measured rate, which may be an earlier leader's. */
    double writtenPairsPerSecond;

    /** Kept across a change of leader, since the new one needs seconds to measure it. NaN until measured. */
    double evaluationCores = Double.NaN;

    /** The move or leadership transfer in progress. */
    @Nullable
    Assignment assignment;

    long assignmentDeadlineNanos;

    /** The voters after the current step of the assignment; empty before the first. */
    List<String> stepVoterNodeIds = List.of();

    /** Balancing moves no replica before this time. */
    long pinnedUntilNanos;

    /** The size that an import announced at {@code announcedAtNanos}, or 0. */
    long plannedBytes;

    long announcedAtNanos;

    /** The range is empty and expects data; its replicas have not been chosen for that yet. */
    boolean awaitsPlacement;

    boolean wasPlaced;

    /** The last of a series of refusals, which lasted from {@code firstRefusalNanos} to {@code lastRefusalNanos}. */
    @Nullable
    SplitRefusal splitRefusal;

    long firstRefusalNanos;
    long lastRefusalNanos;

    TrackedRange(RangeInfo info, long nowNanos) {
        this.info = info;
        this.pinnedUntilNanos = nowNanos;
    }

    long getRangeId() {
        return info.descriptor().getRangeId();
    }

    long getGeneration() {
        return info.descriptor().getGeneration();
    }

    Configuration getConfiguration() {
        return info.descriptor().configuration();
    }

    String getLeaderNodeId() {
        return Objects.requireNonNull(info.leaderNodeId());
    }

    /** Returns whether an assignment has more left to do than a leadership transfer. */
    boolean isMoving() {
        return assignment != null && !DirectiveExecutor.hasExactVoters(getConfiguration(), assignment.voterNodeIds());
    }

    /** Returns whether the range has a learner or a fourth voter. */
    boolean hasExtraMembers() {
        return getConfiguration().members().size()
                > Math.min(getConfiguration().getVoterCount(), ClusterModel.MAX_REPLICAS);
    }

    void recordReport(RangeReport report, long nowNanos) {
        if (!report.range().descriptor().interval().equals(info.descriptor().interval())) {
            evaluationCores = Double.NaN;
            writtenPairsPerSecond = 0;
            plannedBytes = 0;
            awaitsPlacement = false;
            wasPlaced = false;
        }
        info = report.range();
        reportedAtNanos = nowNanos;
        isWriteRateMeasured = report.isWriteRateMeasured();
        if (isWriteRateMeasured) {
            writtenPairsPerSecond = info.load().writtenPairsPerSecond();
        }
        if (report.isEvaluationMeasured()) {
            evaluationCores = info.load().evaluationCores();
        } else if (evaluationCores < LoadMeter.IDLE_EVALUATION_CORES) {
            evaluationCores = Double.NaN;
        }
    }
}
