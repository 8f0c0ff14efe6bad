package io.orthant.server.replica.range;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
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

    /** Precedes the lane's number in the records of releases 0.1.0 and 0.2.0, which wrote a replace to lane 0. */
    private static final String LEGACY_LANE_SEPARATOR = "/import-";

    private static final int LEGACY_LANE_COUNT = 16;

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
    public static @Nullable Write createFence(Write write) {
        int separatorIndex = write.producerId().indexOf(LANE_SEPARATOR);
        return separatorIndex < 0
                ? null
                : new Write(
                        write.interval(),
                        write.producerId().substring(0, separatorIndex),
                        write.sequence() >>> Integer.SIZE,
                        EMPTY_UPDATE);
    }

    /** Returns whether {@code write} stages a replace, and so has the producer and sequence of its import. */
    public static boolean isReplace(Write write) {
        return write.operation() instanceof Operation.ChangeTags(TagStep.Stage stage)
                && stage.operation() instanceof TagOperation.Replace;
    }

    /**
     * Returns whether a legacy lane holds an import of the producer of {@code request} with its sequence or a higher one. An equal
     * sequence counts for every batch, since releases may cut one input into different batches.
     *
     * @param lastSequences gives a producer's last sequence, or -1
     */
    public static boolean hasLegacyImport(Write request, ToLongFunction<String> lastSequences) {
        return IntStream.range(0, LEGACY_LANE_COUNT).anyMatch(lane -> {
            long laneSequence = lastSequences.applyAsLong(request.producerId() + LEGACY_LANE_SEPARATOR + lane);
            // A record with another remainder belongs to a client whose own ID has the suffix.
            return laneSequence % LEGACY_LANE_COUNT == lane && laneSequence >> Integer.SIZE >= request.sequence();
        });
    }
}
