package io.orthant.bitmap.evaluation;

import java.util.Arrays;

/** The distinct tags of a sum, and how often each occurs in it. Its memory is proportional to the distinct tags. */
final class TagWeights {
    private static final int MIN_CAPACITY = 8;

    private final Workspace workspace;

    /** A tag ID above its weight. An ID may repeat until {@link #mergeRepeats}. */
    private long[] entries = {};

    private int entryCount;

    TagWeights(Workspace workspace) {
        this.workspace = workspace;
    }

    /** Adds {@code weight} to each of {@code tagIds}. */
    void addTags(int[] tagIds, int weight) {
        if (entryCount + tagIds.length > entries.length) {
            mergeRepeats();
            // The free half keeps the merges from taking quadratic time.
            int capacity = Math.max(MIN_CAPACITY, entryCount + Math.max(entryCount, tagIds.length));
            if (capacity > entries.length) {
                workspace.reserveHeapBytes((long) (capacity - entries.length) * Long.BYTES);
                entries = Arrays.copyOf(entries, capacity);
            }
        }
        for (int tagId : tagIds) {
            entries[entryCount++] = (long) tagId << Integer.SIZE | weight;
        }
        workspace.cost += tagIds.length * Costs.VALUE;
    }

    /** Must follow the last {@link #addTags}. Returns the number of distinct tags. */
    int mergeRepeats() {
        Arrays.sort(entries, 0, entryCount);
        workspace.cost += entryCount * Costs.SEARCH;
        int distinctCount = 0;
        for (int index = 0; index < entryCount; index++) {
            if (distinctCount > 0 && getTagId(distinctCount - 1) == getTagId(index)) {
                entries[distinctCount - 1] += getWeight(index);
            } else {
                entries[distinctCount++] = entries[index];
            }
        }
        entryCount = distinctCount;
        return distinctCount;
    }

    int getTagId(int index) {
        return (int) (entries[index] >> Integer.SIZE);
    }

    /** A weight is at most the number of the sum's terms. */
    int getWeight(int index) {
        return (int) entries[index];
    }
}
