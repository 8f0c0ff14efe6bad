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
    /**
     * Holds 2^20 users of the reference workload with room to grow, and moves in about a second. With a million tags, {@link
     * #MANY_TAGS_RANGE_BYTES} saves memory and time per count, but it halves the reference workload's count rate (journal/range-size.md).
     */
    public static final long DEFAULT_RANGE_BYTES = 160L << 20;

    /** Holds 2^21 users of the analyst workload. A larger range would take too long to move. */
    public static final long MANY_TAGS_RANGE_BYTES = 640L << 20;
}
