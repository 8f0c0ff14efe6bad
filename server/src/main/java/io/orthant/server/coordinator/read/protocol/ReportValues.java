package io.orthant.server.coordinator.read.protocol;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.evaluation.Aggregation;
import io.orthant.bitmap.evaluation.Crosstab;
import io.orthant.bitmap.evaluation.UserLookup;
import io.orthant.bitmap.values.Totals;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;

/** Writes the result of a report on one range as a job's values. A decimal takes two values, which can be summed over 2^15 ranges. */
public final class ReportValues {
    public static final int DECIMAL_LENGTH = 2;

    // The values of an aggregate. The sums of the extremes are meaningless, so they are read from each range.
    public static final int COUNT_INDEX = 0;
    public static final int SUM_INDEX = 1;
    public static final int MINIMUM_INDEX = SUM_INDEX + DECIMAL_LENGTH;
    public static final int MAXIMUM_INDEX = MINIMUM_INDEX + DECIMAL_LENGTH;
    public static final int BOUNDS_INDEX = MAXIMUM_INDEX + DECIMAL_LENGTH;

    // The values of a lookup.
    public static final int SUPPRESSED_INDEX = 0;
    public static final int MATCHES_INDEX = 1;

    private static final int LOW_BITS = 48;

    private ReportValues() {}

    public static void writeAggregate(Aggregation.Result result, long[] values, int offset) {
        Totals totals = result.totals();
        values[offset + COUNT_INDEX] = totals.count();
        writeDecimal(totals.sum(), values, offset + SUM_INDEX);
        if (totals.minimum() != null && totals.maximum() != null) {
            writeDecimal(totals.minimum(), values, offset + MINIMUM_INDEX);
            writeDecimal(totals.maximum(), values, offset + MAXIMUM_INDEX);
        }
        System.arraycopy(result.countsFromBounds(), 0, values, offset + BOUNDS_INDEX, result.countsFromBounds().length);
    }

    /** The sums follow all counts. */
    public static void writeCells(Crosstab.Cells cells, long[] values, int offset) {
        int cellCount = cells.counts().length;
        System.arraycopy(cells.counts(), 0, values, offset, cellCount);
        for (int index = 0; index < cells.sums().length; index++) {
            writeDecimal(cells.sums()[index], values, offset + cellCount + index * DECIMAL_LENGTH);
        }
    }

    /** Appends the name and then the value of each tag to {@code texts}. */
    public static void writeUser(UserLookup.Result result, long[] values, int offset, List<String> texts) {
        values[offset + SUPPRESSED_INDEX] = result.isSuppressed() ? 1 : 0;
        for (int index = 0; index < result.matches().length; index++) {
            values[offset + MATCHES_INDEX + index] = result.matches()[index] ? 1 : 0;
        }
        for (UserLookup.Membership membership : result.memberships()) {
            texts.add(membership.tag());
            texts.add(Decimals.format(membership.millionths()));
        }
    }

    public static BigInteger readMillionths(long[] values, int index) {
        return BigInteger.valueOf(values[index]).shiftLeft(LOW_BITS).add(BigInteger.valueOf(values[index + 1]));
    }

    private static void writeDecimal(BigDecimal value, long[] values, int index) {
        BigInteger millionths = value.movePointRight(Decimals.MAX_SCALE).toBigIntegerExact();
        values[index] = millionths.shiftRight(LOW_BITS).longValueExact();
        values[index + 1] = millionths.longValue() & ((1L << LOW_BITS) - 1);
    }
}
