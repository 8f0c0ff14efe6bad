package io.orthant.server.coordinator.read.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The size of a window of {@link ClientQueues}: the completions of a target latency, plus an allowance.
 *
 * @param targetNanos the mean latency of an overloaded cluster, without the allowance. Until then the window follows {@link #TARGET_NANOS}
 * @param allowance lets this node's part of a burst start at once
 * @param overloadAllowance replaces {@code allowance} for a client that overloads the cluster. The difference is left to the others
 * @param clusterShare this node's part of {@link #MIN_CLUSTER_QUERY_COUNT}
 */
public record WindowLimits(long targetNanos, int allowance, int overloadAllowance, int clusterShare) {
    /** So that 300 analysts who share a token, with one query each, are not refused unless they would time out. */
    private static final int MIN_CLUSTER_QUERY_COUNT = 384;

    /** Passes are then large enough to reach the peak throughput. */
    static final long TARGET_NANOS = MILLISECONDS.toNanos(150);

    /** With delegates, a count may spend the whole {@link #TARGET_NANOS} in batches and event loops before any worker has a queue. */
    private static final long DELEGATED_TARGET_NANOS = MILLISECONDS.toNanos(250);

    private static final int ENTRY_ALLOWANCE = 64;
    private static final int ENTRY_OVERLOAD_ALLOWANCE = 8;

    /** Of all roots together. One full batch, since smaller ones would not lower a latency that consists of fixed costs. */
    private static final int ROOT_OVERLOAD_ALLOWANCE = 128;

    /** @param usesRoots whether the entry nodes pass their counts to roots */
    public static WindowLimits ofEntryNode(int nodeCount, boolean usesRoots) {
        return new WindowLimits(
                usesRoots ? DELEGATED_TARGET_NANOS : TARGET_NANOS,
                ENTRY_ALLOWANCE,
                ENTRY_OVERLOAD_ALLOWANCE,
                divideAmongNodes(MIN_CLUSTER_QUERY_COUNT, nodeCount));
    }

    /** Unlike those of the entry nodes, the allowances of the roots add up to a constant. */
    static WindowLimits ofRoot(int rootCount) {
        int clusterShare = divideAmongNodes(MIN_CLUSTER_QUERY_COUNT, rootCount);
        return new WindowLimits(
                DELEGATED_TARGET_NANOS,
                clusterShare,
                divideAmongNodes(ROOT_OVERLOAD_ALLOWANCE, rootCount),
                clusterShare);
    }

    private static int divideAmongNodes(int queryCount, int nodeCount) {
        return Math.ceilDiv(queryCount, Math.max(1, nodeCount));
    }
}
