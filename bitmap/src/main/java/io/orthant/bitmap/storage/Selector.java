package io.orthant.bitmap.storage;

import java.util.function.BooleanSupplier;
import java.util.function.ObjIntConsumer;

/** Computes a subset of the known users. Compiled expressions implement it, so that storage does not depend on them. */
public interface Selector {
    /** Returns an estimate of the CPU time of a selection, without opening a tag. */
    long estimateCostNanos(RangeVersion version);

    /**
     * Returns a function that runs the next slice, on any thread, and returns whether that was the last. It must be called until then, or until it
     * throws. The slices pass the words and the index of each tile to {@code consumer}, in ascending order, and may omit empty tiles.
     */
    BooleanSupplier startSelection(RangeVersion version, ObjIntConsumer<long[]> consumer);
}
