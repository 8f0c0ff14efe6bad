package io.orthant.bitmap.values;

import io.orthant.bitmap.expression.Operator;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

/** A comparison with a constant, as a test of integer units: they lie from {@code lowest} through {@code highest}, or outside if {@code isNegated}. */
public record ValuePredicate(BigInteger lowest, BigInteger highest, boolean isNegated) {
    public static final ValuePredicate NONE = new ValuePredicate(BigInteger.ZERO, BigInteger.ZERO.not(), false);

    /** Returns the test for units of {@code scale} places, whose absolute value is at most {@code magnitude}. Its bounds are too, unless it {@link #isEmpty}. */
    public static ValuePredicate create(Operator operator, BigDecimal constant, int scale, BigInteger magnitude) {
        BigDecimal units = constant.movePointRight(scale);
        BigInteger floor = units.setScale(0, RoundingMode.FLOOR).toBigIntegerExact();
        BigInteger ceiling = units.setScale(0, RoundingMode.CEILING).toBigIntegerExact();
        BigInteger lowest = switch (operator) {
            case LESS, LESS_OR_EQUAL -> magnitude.negate();
            case GREATER -> floor.add(BigInteger.ONE);
            case GREATER_OR_EQUAL, EQUAL, NOT_EQUAL -> ceiling;
        };
        BigInteger highest = switch (operator) {
            case GREATER, GREATER_OR_EQUAL -> magnitude;
            case LESS -> ceiling.subtract(BigInteger.ONE);
            case LESS_OR_EQUAL, EQUAL, NOT_EQUAL -> floor;
        };
        return new ValuePredicate(
                lowest.max(magnitude.negate()), highest.min(magnitude), operator == Operator.NOT_EQUAL);
    }

    public boolean isEmpty() {
        return lowest.compareTo(highest) > 0;
    }

    public boolean acceptsUnits(BigInteger units) {
        return (units.compareTo(lowest) >= 0 && units.compareTo(highest) <= 0) != isNegated;
    }
}
