package io.orthant.server.placement.policy;

import java.util.List;

/**
 * What the policies know of a range. During a move, {@code voterNodeIds} and {@code leaderNodeId} are its target.
 *
 * @param plannedBytes the size that an announced import will give the range, or 0
 * @param evaluationCores NaN until it has been measured
 */
public record RangeFacts(
        long rangeId,
        boolean isLast,
        List<String> voterNodeIds,
        String leaderNodeId,
        List<String> inSyncNodeIds,
        Mobility mobility,
        long storedBytes,
        long plannedBytes,
        double writtenPairsPerSecond,
        double evaluationCores) {
    public enum Mobility {
        FREE,
        /** Placed by an operator, or not measured yet: balancing may transfer its leadership, but moves no replica. */
        PINNED,
        /** Empty and about to be filled, so that all its replicas can move at no cost. */
        UNPLACED,
        /** Has a learner or a fourth voter that no known move accounts for. */
        INTERRUPTED,
        /** Moving, splitting or without a leader. */
        BUSY
    }
}
