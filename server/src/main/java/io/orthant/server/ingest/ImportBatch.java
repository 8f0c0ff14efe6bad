package io.orthant.server.ingest;

import io.orthant.bitmap.ids.UpdateBatch;

/**
 * A piece of an import.
 *
 * @param submittedCount the pairs of the input that it stands for, repeated ones included
 * @param endPosition where in the input it ends, such as {@code line 7}
 */
record ImportBatch(UpdateBatch updates, long submittedCount, boolean hasAdds, boolean hasRemoves, String endPosition) {
    /** Large enough that per-range parts amortize their fsync, small enough not to delay the update stream's entries. */
    static final int TARGET_BYTES = 2 << 20;

    /** A full chunk encodes to a few bytes but takes time to apply; this many pairs equal 8 MiB of bitsets. */
    static final long MAX_PAIR_COUNT = 1 << 26;

    ImportBatch withUpdates(UpdateBatch otherUpdates) {
        return new ImportBatch(otherUpdates, submittedCount, hasAdds, hasRemoves, endPosition);
    }

    boolean commutesWith(ImportBatch other) {
        return !(hasAdds && other.hasRemoves) && !(hasRemoves && other.hasAdds);
    }

    /** The consumer of an import's batches, in input order. */
    interface Sink {
        void acceptBatch(ImportBatch batch);
    }
}
