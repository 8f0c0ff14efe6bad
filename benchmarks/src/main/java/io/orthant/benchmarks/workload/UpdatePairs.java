package io.orthant.benchmarks.workload;

/** The pairs of one update request, as parallel arrays in no particular order. */
public record UpdatePairs(int[] ranks, long[] userIds, boolean[] isRemove) {
    public int getPairCount() {
        return ranks.length;
    }
}
