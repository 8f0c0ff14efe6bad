package io.orthant.bitmap.evaluation;

import org.jspecify.annotations.Nullable;

/**
 * How to evaluate counts.
 *
 * @param partIndex selects one of {@code partCount} equal parts of the range's tiles; the counts of all parts add up
 * @param storedSets only for a version that a replica has published, since any other would displace the sets of that replica
 */
public record CountOptions(
        int partIndex, int partCount, @Nullable StoredSets storedSets) {
    public static final CountOptions DEFAULT = new CountOptions(0, 1, null);

    public CountOptions {
        if (partIndex < 0 || partIndex >= partCount) {
            throw new IllegalArgumentException("partIndex " + partIndex + " is not below partCount " + partCount);
        }
    }
}
