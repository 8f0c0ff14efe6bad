package io.orthant.server.placement.cluster;

import java.util.List;

/**
 * How a node presents itself to the cluster.
 *
 * @param address the {@code host:port} that other nodes connect to
 * @param zone the failure domain, or an empty string
 * @param seedAddresses nodes to ask for the cluster; may include this node's own address
 * @param rangeBytes the size above which a range splits, or {@link #DEFAULT_RANGE_BYTES}
 * @param isAutomatic false turns off automatic splits and balancing; repair and admin operations still run
 */
public record PlacementOptions(
        String address, String httpUrl, String zone, List<String> seedAddresses, long rangeBytes, boolean isAutomatic) {
    /** Selects a limit that grows with the number of tags. */
    public static final long DEFAULT_RANGE_BYTES = 0;
}
