package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;

/** Computes a subset of the known users. Compiled expressions implement it, so that storage does not depend on them. */
public interface Selector {
    IdSet selectRows(RangeVersion version);
}
