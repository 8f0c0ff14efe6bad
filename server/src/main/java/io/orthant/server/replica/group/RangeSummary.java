package io.orthant.server.replica.group;

import io.orthant.bitmap.rows.TileMap;
import io.orthant.bitmap.segment.SegmentSource;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.server.replica.limits.RowLimit;

/**
 * What the event loop knows about the tags of a range, which a worker may be editing. It is taken with each published version.
 *
 * @param unsavedBytes the Java heap that a checkpoint would release
 * @param fileBytes the part of the files that belongs to this range
 * @param growthBytes an estimate of what the unsaved changes add to the files
 * @param minStoredBytes see {@link RowLimit#computeMinStoredBytes}
 */
public record RangeSummary(long unsavedBytes, long fileBytes, long growthBytes, long minStoredBytes, TileMap tiles) {
    /** The caller has {@code store} exclusively. */
    static RangeSummary of(RangeStore store) {
        return new RangeSummary(
                store.getUnsavedBytes(),
                (long) (store.getVisibleShare() * (double) SegmentSource.countBytes(SegmentSource.listFiles(store))),
                store.estimateUnsavedGrowth(),
                RowLimit.computeMinStoredBytes(store.getVersion().getDictionary()),
                store.getVersion().getDictionary().getTiles());
    }
}
