package io.orthant.server.replica;

import io.orthant.bitmap.ids.UpdateBatch;
import org.jspecify.annotations.Nullable;

/**
 * The producer IDs and sequences of an import's batches. A producer has one write in flight per range, so the batches take turns
 * among a few derived ones, the lanes. The leader orders them against the other requests of the client's producer.
 */
public final class ImportLanes {
    /** Hides the fsync of a batch behind the transfer and application of the others. */
    public static final int LANE_COUNT = 16;

    /** Precedes the lane's number. No client's producer ID contains a control character. */
    private static final char LANE_SEPARATOR = '\u0003';

    private static final Operation EMPTY_UPDATE =
            new Operation.Update(new UpdateBatch.Builder().build().getBytes());

    private ImportLanes() {}

    public static String toLaneProducerId(String producerId, long batchIndex) {
        return producerId + LANE_SEPARATOR + batchIndex % LANE_COUNT;
    }

    /** @param sequence the import's own, below 2^31 */
    public static long toLaneSequence(long sequence, long batchIndex) {
        return (sequence << Integer.SIZE) + batchIndex;
    }

    /** Returns an empty write with the producer and sequence of the import, or null if {@code write} is no batch of one. */
    static @Nullable Write createFence(Write write) {
        int separatorIndex = write.producerId().indexOf(LANE_SEPARATOR);
        return separatorIndex < 0
                ? null
                : new Write(
                        write.interval(),
                        write.producerId().substring(0, separatorIndex),
                        write.sequence() >>> Integer.SIZE,
                        EMPTY_UPDATE);
    }
}
