package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.placement.NodeRows;

/**
 * How a count reaches the replicas. See journal/fan-out.md.
 *
 * @param maxDirectNodeCount if a count involves up to this many nodes, the node that receives it asks them; otherwise it
 *     forwards the count to one of a few roots, which uses an aggregator in each cell
 * @param minCellSize as in {@link NodeRows}
 */
public record FanOut(int maxDirectNodeCount, int minCellSize) {
    /** A direct round over 24 nodes costs under 3 ms, about as much as another hop. */
    public static final FanOut DEFAULT = new FanOut(24, NodeRows.DEFAULT_MIN_SIZE);

    /** Lets a test run the path of a large cluster on a small one. */
    public static final FanOut FORWARD_TREE = new FanOut(0, 1);
}
