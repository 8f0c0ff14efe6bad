package io.orthant.bitmap.values;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The number and the sum of some values. Their minimum and maximum are null if there are none. */
public record Totals(
        long count,
        BigDecimal sum,
        @Nullable BigDecimal minimum,
        @Nullable BigDecimal maximum) {
    public static final Totals EMPTY = new Totals(0, BigDecimal.ZERO, null, null);

    public static Totals ofValue(BigDecimal value) {
        return new Totals(1, value, value, value);
    }

    public Totals add(Totals other) {
        if (minimum == null || maximum == null) {
            return other;
        }
        if (other.minimum == null || other.maximum == null) {
            return this;
        }
        return new Totals(
                count + other.count, sum.add(other.sum), minimum.min(other.minimum), maximum.max(other.maximum));
    }
}
