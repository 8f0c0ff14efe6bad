package io.orthant.server.placement.cluster;

/**
 * A range's size and smoothed load, as its leader measures them.
 *
 * @param evaluationCores CPU seconds per second spent on queries
 * @param nodeTagCount the distinct tags of all replicas on the leader's node
 */
public record RangeLoad(long storedBytes, double writtenPairsPerSecond, double evaluationCores, int nodeTagCount) {
    public static final RangeLoad NONE = new RangeLoad(0, 0, 0, 0);
}
