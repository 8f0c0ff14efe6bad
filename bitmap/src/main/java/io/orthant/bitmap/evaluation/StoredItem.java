package io.orthant.bitmap.evaluation;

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
}
