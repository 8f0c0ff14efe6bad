package io.orthant.server.ingest;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;

/**
 * A piece of an import.
 *
 * @param submittedCount the pairs of the input that it stands for, repeated ones included
 * @param endPosition where in the input it ends, such as {@code line 7}
 */
record ImportBatch(UpdateBatch updates, long submittedCount, boolean hasAdds, boolean hasRemoves, String endPosition) {
    /** Its copies are not humongous objects, and the update stream's entries wait about 2 ms behind it. */
    static final int TARGET_BYTES = 384 << 10;

    /** The (tag, chunk) pairs of a batch. Each costs a replica far more time and heap than its few bytes suggest. */
    static final int MAX_CONTAINER_COUNT = 16_384;

    /** A full chunk encodes to a few bytes but takes time to apply; this many pairs equal 8 MiB of bitsets. */
    private static final long MAX_PAIR_COUNT = 1 << 26;

    // What a replica spends on logging, applying and checkpointing.
    private static final long NANOS_PER_BYTE = 8;
    private static final long NANOS_PER_CONTAINER = 600;

    static boolean isFull(long byteCount, int containerCount, long pairCount) {
        return byteCount >= TARGET_BYTES || containerCount >= MAX_CONTAINER_COUNT || pairCount >= MAX_PAIR_COUNT;
    }

    /** Returns an estimate of the CPU time that the batch takes on one replica of each of its ranges. */
    long estimateCostNanos() {
        long costNanos = updates.getBytes().length * NANOS_PER_BYTE;
        for (UpdateBatch.Cursor update = updates.openCursor(); update.next(); ) {
            for (IdSet.Cursor ids = update.getIds(); ids.next(); ) {
                costNanos += NANOS_PER_CONTAINER;
            }
        }
        return costNanos;
    }

    ImportBatch withEndPosition(String otherPosition) {
        return new ImportBatch(updates, submittedCount, hasAdds, hasRemoves, otherPosition);
    }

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
