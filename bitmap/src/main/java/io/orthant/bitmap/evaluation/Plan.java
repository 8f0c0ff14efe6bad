package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.Selector;

/** A compiled expression. It is immutable and independent of any range, so threads and ranges share it. */
public final class Plan implements Selector {
    public static Plan compile(Expression expression) {
        throw new UnsupportedOperationException();
    }
    /** Returns whether the plan contains a prefix pattern, whose cost is unbounded. */
    public boolean hasPatterns() {
        throw new UnsupportedOperationException();
    }
    /** Returns whether {@code version} knows every tag that the plan names, and a tag for each pattern. */
    public boolean hasAllOperands(RangeVersion version) {
        throw new UnsupportedOperationException();
    }
}
