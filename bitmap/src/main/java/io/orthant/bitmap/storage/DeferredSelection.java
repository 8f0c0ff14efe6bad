package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The members of a long save, which are computed on a retained version while the range applies later entries. Any thread may advance it.
 * One that needs the rows runs the remaining slices itself, so none waits for longer than a slice of another. See journal/deferred-saves.md.
 */
final class DeferredSelection {
    private final Selector selector;
    private final long maxByteCount;

    /** Null once the evaluation has ended. */
    private volatile @Nullable RangeVersion version;

    private @Nullable BooleanSupplier evaluation;
    private IdSet.Builder builder = new IdSet.Builder();
    private @Nullable IdSet rows;
    private @Nullable UnreadableTagException failure;

    /** Takes over the reference to {@code version}, which the last slice releases. */
    DeferredSelection(Selector selector, RangeVersion version) {
        this.selector = selector;
        this.version = version;
        maxByteCount = version.getTileCount() * Blocks.TILE_BYTES;
    }

    /** Returns an upper bound of the Java heap of the result. */
    long getMaxByteCount() {
        return maxByteCount;
    }

    /** Does not wait for a running slice. */
    boolean hasEnded() {
        return version == null;
    }

    /** Returns whether the evaluation has ended. */
    synchronized boolean runSlice() {
        RangeVersion retained = version;
        if (retained == null) {
            return true;
        }
        if (evaluation == null) {
            evaluation = selector.startSelection(retained, (words, tile) -> builder.addChunk(tile, words));
        }
        try {
            if (!evaluation.getAsBoolean()) {
                return false;
            }
            rows = builder.build();
        } catch (UnreadableTagException e) {
            failure = e;
        }
        retained.release();
        version = null;
        evaluation = null;
        builder = new IdSet.Builder();
        return true;
    }

    /** Throws {@link UnreadableTagException} if the evaluation has met a damaged file. */
    IdSet computeRows() {
        while (!runSlice()) {
            // Other threads may run slices in between.
        }
        synchronized (this) {
            if (failure != null) {
                throw failure;
            }
            return Objects.requireNonNull(rows);
        }
    }
}
