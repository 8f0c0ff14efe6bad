package io.orthant.server.placement;

import io.orthant.raft.Member;
import io.orthant.server.placement.PlacementMessages.RangeReport;
import io.orthant.server.replica.ReplicaStatus;
import java.util.List;

/** Turns one replica's counters into smoothed rates. */
final class LoadMeter {
    /** Short, so that a hot range splits within seconds. */
    private static final double WRITE_WINDOW_SECONDS = 3;

    /** Long, because evaluation time also varies with the queries and with the node's other work. */
    private static final double EVALUATION_WINDOW_SECONDS = 15;

    /** A rate counts as measured after this fraction of its window. */
    private static final double MIN_WINDOW_FRACTION = 0.5;

    /** An exponentially weighted rate that is unbiased from its first sample on. */
    private static final class Rate {
        private final double windowSeconds;
        private double amount;
        private double weightedSeconds;
        private double totalSeconds;

        Rate(double windowSeconds) {
            this.windowSeconds = windowSeconds;
        }

        void addSample(double sampleAmount, double seconds) {
            double decay = StrictMath.exp(-seconds / windowSeconds);
            amount = amount * decay + Math.max(0, sampleAmount);
            weightedSeconds = weightedSeconds * decay + seconds;
            totalSeconds += seconds;
        }

        double getPerSecond() {
            return weightedSeconds == 0 ? 0 : amount / weightedSeconds;
        }

        boolean isMeasured() {
            return totalSeconds >= windowSeconds * MIN_WINDOW_FRACTION;
        }
    }

    private final Rate writeRate = new Rate(WRITE_WINDOW_SECONDS);
    private Rate evaluationRate = new Rate(EVALUATION_WINDOW_SECONDS);
    private ReplicaStatus lastStatus;
    private long lastSampleNanos;

    LoadMeter(ReplicaStatus status, long nowNanos) {
        lastStatus = status;
        lastSampleNanos = nowNanos;
    }

    /** Returns false after a split, which needs a new meter. */
    boolean hasSameBounds(ReplicaStatus status) {
        return lastStatus.descriptor().interval().equals(status.descriptor().interval());
    }

    void addSample(ReplicaStatus status, boolean isLeader, long nowNanos) {
        double seconds = (nowNanos - lastSampleNanos) / 1e9;
        writeRate.addSample((double) (status.writtenPairCount() - lastStatus.writtenPairCount()), seconds);
        if (isLeader && status.term() == lastStatus.term()) {
            evaluationRate.addSample((status.evaluationNanos() - lastStatus.evaluationNanos()) / 1e9, seconds);
        } else {
            evaluationRate = new Rate(EVALUATION_WINDOW_SECONDS);
        }
        lastStatus = status;
        lastSampleNanos = nowNanos;
    }

    RangeReport createReport(ReplicaStatus status) {
        List<String> inSyncVoters = status.descriptor().configuration().getVoters().stream()
                .map(Member::nodeId)
                .filter(status.inSyncNodeIds()::contains)
                .toList();
        RangeLoad load = new RangeLoad(status.storedBytes(), writeRate.getPerSecond(), evaluationRate.getPerSecond());
        RangeInfo range = new RangeInfo(status.descriptor(), status.leaderNodeId(), status.term(), inSyncVoters, load);
        return new RangeReport(range, writeRate.isMeasured(), evaluationRate.isMeasured());
    }
}
