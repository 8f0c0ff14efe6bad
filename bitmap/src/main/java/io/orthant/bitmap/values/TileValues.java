package io.orthant.bitmap.values;

import java.math.BigInteger;

/** The numbers of the rows of one tile, as units of {@link #getScale} places. A bitset is given by its address. */
public interface TileValues {
    int getScale();

    /** Returns a bound of the absolute units. */
    BigInteger getMagnitude();

    /** Clears the bits of the rows that have no number, or whose number fails {@code predicate}. */
    void filterRows(long bitset, ValuePredicate predicate);

    /** Returns the totals of those rows of {@code bitset} that have a number. */
    Totals computeTotals(long bitset);
}
