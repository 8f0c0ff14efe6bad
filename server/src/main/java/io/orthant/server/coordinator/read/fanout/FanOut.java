package io.orthant.server.coordinator.read.fanout;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.policy.NodeCells;

/**
 * How a count reaches the replicas. See journal/fan-out.md.
 *
 * @param maxDirectNodeCount if a count involves up to this many nodes and few ranges, the node that receives it asks them; otherwise it
 *     forwards the count to one of a few roots, which uses an aggregator in each cell
 * @param minCellSize as in {@link NodeCells}
 */
public record FanOut(int maxDirectNodeCount, int minCellSize) {
    /** A direct round over 24 nodes costs under 3 ms, about as much as another hop. */
    public static final FanOut DEFAULT = new FanOut(24, NodeCells.DEFAULT_MIN_SIZE);

    /** Lets a test run the path of a large cluster on a small one. */
    public static final FanOut FORWARD_TREE = new FanOut(0, 1);

    /** A direct round over this many ranges costs its event loop about 3 ms too. See journal/replica-groups.md. */
    private static final int MAX_DIRECT_RANGE_COUNT = 200;

    /** Returns whether every node coordinates its own counts. */
    public boolean isDirect(ClusterView view) {
        int nodeCount = view.getNodes().size();
        return nodeCount <= maxDirectNodeCount
                && (nodeCount == 1 || view.getRoutes(IdInterval.ALL).size() <= MAX_DIRECT_RANGE_COUNT);
    }
}
