package io.orthant.bitmap.evaluation;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The expensive unions that were stored at their first use, from the oldest to the newest. An analyst who edits one filter of an audience
 * counts the same union again. While such uses save less than the copies cost, only a sample of the unions is recorded. Apart from {@link
 * #isWorthRecording}, the caller synchronizes.
 */
final class RecordedSets {
    /** Copying one tile to memory that is in no CPU cache. */
    static final long WRITE_TILE_COST = 800;

    /** A cheaper union saves too little for its memory. */
    private static final long MIN_TILE_COST = 10_000;

    /** A set is kept while the node scans for this long. */
    private static final long LIFETIME_COST = 4_000_000_000L;

    private static final int SAMPLING_BITS = 4;

    /** Each expired set has about this weight in {@link #gain}, inverted. */
    private static final int AVERAGED_SET_COUNT = 256;

    private record Entry(StoredSet set, long byteCount, long writeCost, long expiryCost) {}

    private final ArrayDeque<Entry> entries = new ArrayDeque<>();
    private long byteCount;

    /** The mean by which the uses of a set have exceeded its cost. */
    private volatile long gain;

    /** @param hash selects the sample, the same in every range */
    boolean isWorthRecording(long hash, long scanCost, int tileCount) {
        return scanCost >= tileCount * MIN_TILE_COST && (gain >= 0 || hash >>> (Long.SIZE - SAMPLING_BITS) == 0);
    }

    long getByteCount() {
        return byteCount;
    }

    /** @param totalCost that of the node's scans so far */
    void addSet(StoredSet set, long totalCost) {
        Entry entry = new Entry(
                set, set.getByteCount(), set.getDigits().tileCount * WRITE_TILE_COST, totalCost + LIFETIME_COST);
        entries.add(entry);
        byteCount += entry.byteCount;
    }

    /** Removes and returns the oldest set if it has expired or the sets take over {@code maxBytes}, and otherwise returns null. */
    @Nullable
    StoredSet removeExcessSet(long maxBytes, long totalCost) {
        Entry entry = entries.peek();
        if (entry == null || (byteCount <= maxBytes && totalCost < entry.expiryCost)) {
            return null;
        }
        entries.remove();
        byteCount -= entry.byteCount;
        // A union that many counts use would have been stored anyway.
        gain += (Math.min(entry.set.score, 2 * entry.set.savedCost) - entry.writeCost - gain) / AVERAGED_SET_COUNT;
        return entry.set;
    }
}
