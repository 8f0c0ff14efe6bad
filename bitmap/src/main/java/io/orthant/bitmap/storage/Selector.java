package io.orthant.bitmap.storage;

import java.util.function.ObjIntConsumer;

/** Computes a subset of the known users. Compiled expressions implement it, so that storage does not depend on them. */
public interface Selector {
    /** Passes the words and the index of each tile to {@code consumer}. It may omit empty tiles. */
    void selectRows(RangeVersion version, ObjIntConsumer<long[]> consumer);
}
