package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.read.protocol.Tile;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The limits of a save. Once it is in the log, every replica must evaluate it and hold its result on the heap, whatever that
 * costs, so a trial evaluation has to pass them first (journal/memory-budget.md).
 */
public final class SaveCost {
    /** Every replica evaluates a save, its checkpoints wait for that, and clients retry a write for 30 s. */
    public static final int MAX_TRIAL_MILLIS = 10_000;

    /** The audience's rows exist twice while their set is built. */
    private static final int COPY_COUNT = 2;

    /** With the other deltas, this leaves half of the heap free. */
    private static final int HEAP_DIVISOR = 4;

    private SaveCost() {}

    /** @param tiles the results of {@link #estimateHeapBytes} */
    public static void checkHeapLimit(List<Tile> tiles, long heapBytes) {
        for (Tile tile : tiles) {
            long byteCount = tile.evaluation().values()[0];
            if (byteCount > heapBytes / HEAP_DIVISOR) {
                throw new OrthantException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "saving the audience needs about " + byteCount + " bytes in range " + tile.getInterval()
                                + ", and the limit for this heap is " + heapBytes / HEAP_DIVISOR
                                + "; split the range or raise the heap. Nothing was saved");
            }
        }
    }

    static void estimateHeapBytes(
            EvaluationTask task, Plan plan, RangeVersion version, IdInterval interval, LongConsumer listener) {
        task.addStep(
                Evaluator.startRowBytes(plan, version, interval), byteCount -> listener.accept(COPY_COUNT * byteCount));
    }
}
