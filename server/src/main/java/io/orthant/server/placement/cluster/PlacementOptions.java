package io.orthant.server.placement.cluster;

import java.util.List;

/**
 * How a node presents itself to the cluster.
 *
 * @param address the {@code host:port} that other nodes connect to
 * @param zone the failure domain, or an empty string
 * @param seedAddresses nodes to ask for the cluster; may include this node's own address
 * @param rangeBytes the size above which a range splits
 * @param isAutomatic false turns off automatic splits and balancing; repair and admin operations still run
 */
public record PlacementOptions(
        String address, String httpUrl, String zone, List<String> seedAddresses, long rangeBytes, boolean isAutomatic) {
    /** The default on a small node. It holds 2^20 users of the reference workload with room to grow, and moves in about a second. */
    public static final long DEFAULT_RANGE_BYTES = 160L << 20;

    /** Every count pays for each range, and each range for each of its tags. A larger range would take too long to move. */
    public static final long MAX_DEFAULT_RANGE_BYTES = 640L << 20;

    /** Returns the default of {@code rangeBytes} on a node with this memory, and this heap for checkpoints and splits. */
    public static long computeDefaultRangeBytes(long memoryBytes, long heapBytes) {
        return Math.clamp(Math.min(memoryBytes / 48, heapBytes / 3), DEFAULT_RANGE_BYTES, MAX_DEFAULT_RANGE_BYTES);
    }
}
