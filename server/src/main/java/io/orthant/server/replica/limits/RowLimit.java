package io.orthant.server.replica.limits;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.rows.RowDemand;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.rows.TileMap;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.Write;
import org.jspecify.annotations.Nullable;

/** Keeps a range within the rows that a replica can number, for one leadership term. A committed entry beyond them could never apply. */
public final class RowLimit {
    /** From this many users on, a range counts for placement as four bits per user, since runs take almost no bytes. */
    private static final long MIN_WEIGHED_USER_COUNT = 1 << 29;

    /** A larger demand waits until the entries of earlier terms, whose demands are unknown, are applied. */
    private static final long MAX_EARLY_ROW_COUNT = 1 << 22;

    private long pendingRowCount;

    /** Returns the size that makes placement split a range before it reaches the limit. */
    public static long computeMinStoredBytes(RowDictionary dictionary) {
        return dictionary.getUserCount() < MIN_WEIGHED_USER_COUNT ? 0 : dictionary.getUserCount() / 2;
    }

    /** Replicas renumber at different times, so one may still hold rows that the leader had dropped when it admitted {@code command}. */
    public static boolean needsRenumberingBefore(RowDictionary dictionary, @Nullable Command command) {
        TileMap tiles = dictionary.getTiles();
        if (command == null
                || !RowDemand.isNearLimit(tiles)
                || !(dictionary.hasRowsOutsideInterval() || dictionary.needsRenumbering())) {
            return false;
        }
        long earlierRowCount = 0;
        for (UpdateBatch batch : command.listBatches()) {
            RowDemand demand = RowDemand.estimate(tiles, batch);
            if (!demand.fitsInto(tiles, earlierRowCount)) {
                return true;
            }
            earlierRowCount += demand.rowCount();
        }
        return false;
    }

    /** Returns the rows that {@code write} may add, or null if they do not fit after the reserved ones. */
    public @Nullable RowDemand findAdmissibleDemand(Write write, TileMap tiles, boolean hasAppliedEarlierTerms) {
        byte[] batch = write.operation().findBatch();
        if (batch == null) {
            return new RowDemand(0, 0);
        }
        RowDemand demand = RowDemand.estimate(tiles, UpdateBatch.wrap(batch));
        boolean isTooEarly = !hasAppliedEarlierTerms && demand.rowCount() > MAX_EARLY_ROW_COUNT;
        return !isTooEarly && demand.fitsInto(tiles, pendingRowCount) ? demand : null;
    }

    /** Counts the rows of an admitted write until it is applied. */
    public void reserveRows(long rowCount) {
        pendingRowCount += rowCount;
    }

    public void releaseRows(long rowCount) {
        pendingRowCount -= rowCount;
    }
}
