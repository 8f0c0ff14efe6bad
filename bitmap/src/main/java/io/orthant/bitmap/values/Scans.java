package io.orthant.bitmap.values;

import io.orthant.bitmap.kernel.ValueComparisons;
import io.orthant.bitmap.kernel.ValueTotals;
import io.orthant.bitmap.memory.Native;
import java.math.BigDecimal;

/** Connects predicates and totals with the kernels. */
final class Scans {
    private Scans() {}

    /** Writes one bit per value to {@code bits}, in whole words. */
    static void compareValues(long values, int width, int count, ValuePredicate predicate, long bits) {
        long inversion = predicate.isNegated() ? -1L : 0;
        if (predicate.isEmpty()) {
            Native.fill(bits, (long) Math.ceilDiv(count, Long.SIZE) * Long.BYTES, (int) inversion);
            return;
        }
        ValueComparisons.compareValues(
                values,
                width,
                count,
                predicate.lowest().longValue(),
                predicate.highest().longValue(),
                inversion,
                bits);
    }

    static Totals convertTotals(ValueTotals totals, int scale) {
        if (totals.getCount() == 0) {
            return Totals.EMPTY;
        }
        return new Totals(
                totals.getCount(),
                new BigDecimal(totals.getSum(), scale),
                BigDecimal.valueOf(totals.getMinimum(), scale),
                BigDecimal.valueOf(totals.getMaximum(), scale));
    }
}
