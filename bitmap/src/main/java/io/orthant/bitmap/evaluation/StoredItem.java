package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.memory.MemoryUnavailableException;
import java.util.function.BooleanSupplier;

/** Something that {@link StoredSets} keeps for one range, and may discard at any time. Thread-safe. */
abstract sealed class StoredItem permits StoredBitsets, ChangeLog {
    final long key;

    /** The sum of the saved costs, as of {@link #scorePeriod}. Readers race on both, which loses at most a use. */
    long score;

    long scorePeriod;

    StoredItem(long key) {
        this.key = key;
    }

    abstract long getByteCount();

    abstract boolean isDiscarded();

    /** Frees the memory, once its readers have finished. */
    abstract void discard();

    /** Returns the result of {@code update}. If that throws, this may be half updated, so it is discarded. */
    final boolean tryUpdate(BooleanSupplier update) {
        try {
            return update.getAsBoolean();
        } catch (MemoryUnavailableException e) {
            // Updates reserve their memory before they change anything.
            throw e;
        } catch (RuntimeException e) {
            discard();
            throw e;
        }
    }
}
