package io.orthant.server.coordinator.read.fanout;

/**
 * How a count reaches the replicas, by the number of nodes that it involves. See journal/fan-out.md.
 *
 * @param maxDirectNodeCount up to this many, the node that receives the count asks them; above, it forwards the count to
 *     one of a few coordinators, whose number follows the load
 * @param maxSingleLevelNodeCount above this many, such a coordinator uses an aggregator for each slice of the ranges
 */
public record FanOut(int maxDirectNodeCount, int maxSingleLevelNodeCount) {
    /**
     * A direct round over 24 nodes costs under 3 ms, about as much as another hop. At 48 nodes, pacing one coordinator
     * (14 ms) delays a count as much as pacing two levels and another hop.
     */
    public static final FanOut DEFAULT = new FanOut(24, 48);

    /** Lets a test run the path of a large cluster on a small one. */
    public static final FanOut FORWARD_TREE = new FanOut(0, 0);
}
