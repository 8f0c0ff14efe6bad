package io.orthant.bitmap.values;

import io.orthant.bitmap.kernel.ValueComparisons;
import io.orthant.bitmap.kernel.ValueTile;
import io.orthant.bitmap.kernel.ValueTotals;
import java.math.BigDecimal;

/** Connects predicates and totals with the kernels. */
final class Scans {
    private Scans() {}

    /** Keeps those rows of {@code rows} that are members of {@code tile}, and whose value satisfies {@code predicate}. */
    static void filterRows(long rows, ValueTile tile, ValuePredicate predicate) {
        if (predicate.isEmpty()) {
            ValueComparisons.filterRows(rows, tile, 0, -1, !predicate.isNegated());
        } else {
            ValueComparisons.filterRows(
                    rows,
                    tile,
                    predicate.lowest().longValue(),
                    predicate.highest().longValue(),
                    predicate.isNegated());
        }
    }

    /** Returns the totals of the members of {@code tile} in {@code rows}, whose units have {@code scale} places. */
    static Totals computeTotals(long rows, ValueTile tile, int scale) {
        ValueTotals totals = new ValueTotals();
        totals.addValues(rows, tile);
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
