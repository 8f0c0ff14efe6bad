package io.orthant.bitmap.rows;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Counts the chunks of one range that need a direct tile, without assigning rows. */
public final class DenseChunks {
    public static final int MAX_COUNT = DensityPolicy.MAX_DENSE_TILE_COUNT;

    private final NavigableSet<Long> chunkIndexes = new TreeSet<>();
    private int peakCount;

    public void addUsers(IdSet.Cursor chunk) {
        while (chunk.next()) {
            if (DensityPolicy.isDense(chunk, false)) {
                chunkIndexes.add(chunk.getChunkIndex());
            }
        }
        peakCount = Math.max(peakCount, chunkIndexes.size());
    }

    public void addBatch(UpdateBatch batch) {
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            if (BatchMapper.assignsRows(update)) {
                addUsers(update.getIds());
            }
        }
    }

    /** Removes the right half of a split at {@code atId}. */
    public void removeFrom(long atId) {
        chunkIndexes.tailSet(atId >>> IdInterval.CHUNK_BITS, true).clear();
    }

    public int getPeakCount() {
        return peakCount;
    }
}
