package io.orthant.server.placement.agent;

import io.orthant.raft.Member;
import io.orthant.server.placement.cluster.PlacementMessages.RangeReport;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.placement.cluster.RangeLoad;
import io.orthant.server.replica.range.ReplicaStatus;
import java.util.List;

/** Turns one replica's counters into smoothed rates. */
public final class LoadMeter {
    /** Long enough to average out a stall and the burst after it, which would otherwise move replicas. */
    private static final double WRITE_WINDOW_SECONDS = 8;

    /** Short, so that the halves of a hot range can split again within seconds. */
    private static final double MIN_WRITE_SECONDS = 1.5;

    /** Long, because evaluation time also varies with the queries and with the node's other work. */
    private static final double EVALUATION_WINDOW_SECONDS = 15;

    private static final double MIN_EVALUATION_SECONDS = 7.5;

    /** Below these rates a range is idle, and load that starts is measured from its start. */
    private static final double IDLE_WRITE_RATE = 50;

    public static final double IDLE_EVALUATION_CORES = 0.0005;

    /** A sample of this many times the idle rate ends an idle period. */
    private static final double LOAD_START_FACTOR = 10;

    /** An exponentially weighted rate that is unbiased from its first sample on. */
    private static final class Rate {
        private final double windowSeconds;
        private final double idleRate;
        private double amount;
        private double weightedSeconds;
        private double totalSeconds;

        Rate(double windowSeconds, double idleRate) {
            this.idleRate = idleRate;
            this.windowSeconds = windowSeconds;
        }

        void addSample(double sampleAmount, double seconds) {
            if (getPerSecond() < idleRate && sampleAmount > LOAD_START_FACTOR * idleRate * seconds) {
                clear();
            }
            double decay = StrictMath.exp(-seconds / windowSeconds);
            amount = amount * decay + Math.max(0, sampleAmount);
            weightedSeconds = weightedSeconds * decay + seconds;
            totalSeconds += seconds;
        }

        double getPerSecond() {
            return weightedSeconds == 0 ? 0 : amount / weightedSeconds;
        }

        void clear() {
            amount = 0;
            weightedSeconds = 0;
            totalSeconds = 0;
        }
    }

    private final Rate writeRate = new Rate(WRITE_WINDOW_SECONDS, IDLE_WRITE_RATE);
    private final Rate evaluationRate = new Rate(EVALUATION_WINDOW_SECONDS, IDLE_EVALUATION_CORES);
    private ReplicaStatus lastStatus;
    private long lastSampleNanos;
    private long lastLeaderTerm;

    LoadMeter(ReplicaStatus status, long nowNanos) {
        lastStatus = status;
        lastSampleNanos = nowNanos;
    }

    /** Returns false after a split, which needs a new meter. */
    boolean hasSameBounds(ReplicaStatus status) {
        return lastStatus.descriptor().interval().equals(status.descriptor().interval());
    }

    /**
     * Only a leader's counters show the current load. Any other replica may be replaying its log or catching up, at many times
     * the rate of the writes.
     *
     * @param leaderTerm the term that the replica leads, once it has applied an entry of it; otherwise 0
     */
    void addSample(ReplicaStatus status, long leaderTerm, long nowNanos) {
        double seconds = (nowNanos - lastSampleNanos) / 1e9;
        if (leaderTerm != 0 && leaderTerm == lastLeaderTerm) {
            writeRate.addSample((double) (status.writtenPairCount() - lastStatus.writtenPairCount()), seconds);
            evaluationRate.addSample((status.evaluationNanos() - lastStatus.evaluationNanos()) / 1e9, seconds);
        } else {
            writeRate.clear();
            evaluationRate.clear();
        }
        lastLeaderTerm = leaderTerm;
        lastStatus = status;
        lastSampleNanos = nowNanos;
    }

    RangeReport createReport(ReplicaStatus status, int nodeTagCount) {
        List<String> inSyncVoters = status.descriptor().configuration().getVoters().stream()
                .map(Member::nodeId)
                .filter(status.inSyncNodeIds()::contains)
                .toList();
        RangeLoad load = new RangeLoad(
                status.storedBytes(), writeRate.getPerSecond(), evaluationRate.getPerSecond(), nodeTagCount);
        RangeInfo range = new RangeInfo(status.descriptor(), status.leaderNodeId(), status.term(), inSyncVoters, load);
        return new RangeReport(
                range,
                writeRate.totalSeconds >= MIN_WRITE_SECONDS,
                evaluationRate.totalSeconds >= MIN_EVALUATION_SECONDS);
    }
}
