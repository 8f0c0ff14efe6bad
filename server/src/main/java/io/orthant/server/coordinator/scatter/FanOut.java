package io.orthant.server.coordinator.scatter;

import io.orthant.server.placement.policy.NodeCells;

/**
 * When requests use the {@link Grid}.
 *
 * @param maxDirectNodeCount a request that involves up to this many nodes goes straight to them
 * @param minRowSize the minimum number of nodes in a row
 * @param maxUnmergedCountRate above this many counts per second in the cluster, entry nodes pass theirs to a few roots
 */
public record FanOut(int maxDirectNodeCount, int minRowSize, int maxUnmergedCountRate) {
    /**
     * A direct round over 24 nodes costs under 3 ms, about as much as another hop. An unmerged count costs every node four
     * messages, so 200 per second take a sixth of a small core.
     */
    public static final FanOut DEFAULT = new FanOut(24, NodeCells.DEFAULT_MIN_SIZE, 200);

    /** Lets a test run all paths of a large cluster on a small one. */
    public static final FanOut ALWAYS_GRID = new FanOut(0, 1, 20);
}
