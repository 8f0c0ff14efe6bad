package io.orthant.server.ingest.batch;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;

/**
 * A piece of an import.
 *
 * @param submittedCount the pairs of the input that it stands for, repeated ones included
 * @param endPosition where in the input it ends, such as {@code line 7}
 */
public record ImportBatch(
        UpdateBatch updates, long submittedCount, boolean hasAdds, boolean hasRemoves, String endPosition) {
    // What a replica spends on logging, applying and checkpointing.
    private static final long NANOS_PER_BYTE = 8;
    private static final long NANOS_PER_CONTAINER = 600;

    /** Each sparse ID is a container in a batch, but not in a replica's rows. */
    private static final long MAX_CONTAINER_NANOS_PER_ID = 100;

    /** Returns an estimate of the CPU time that the batch takes on one replica of each of its ranges. */
    public long estimateCostNanos() {
        long costNanos = updates.getBytes().length * NANOS_PER_BYTE;
        for (UpdateBatch.Cursor update = updates.openCursor(); update.next(); ) {
            for (IdSet.Cursor ids = update.getIds(); ids.next(); ) {
                costNanos += Math.min(NANOS_PER_CONTAINER, ids.getCardinality() * MAX_CONTAINER_NANOS_PER_ID);
            }
        }
        return costNanos;
    }

    public ImportBatch withEndPosition(String otherPosition) {
        return new ImportBatch(updates, submittedCount, hasAdds, hasRemoves, otherPosition);
    }

    public ImportBatch withUpdates(UpdateBatch otherUpdates) {
        return new ImportBatch(otherUpdates, submittedCount, hasAdds, hasRemoves, endPosition);
    }

    public boolean commutesWith(ImportBatch other) {
        return !(hasAdds && other.hasRemoves) && !(hasRemoves && other.hasAdds);
    }

    /** The consumer of an import's batches, in input order. */
    public interface Sink {
        void acceptBatch(ImportBatch batch);
    }
}
