package io.orthant.bitmap.ids;

import io.orthant.bitmap.Decimals;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;

/** A set of IDs with one value for each, in millionths and in the order of the set. */
public final class IdValues {
    private final IdSet ids;
    private final long[] values;

    /** Takes {@code values} without copying it. It may be longer than the set. */
    public IdValues(IdSet ids, long[] values) {
        if (values.length < ids.getCardinality()) {
            throw new IllegalArgumentException(ids.getCardinality() + " IDs have only " + values.length + " values");
        }
        this.ids = ids;
        this.values = values;
    }

    /**
     * Sorts pairs of an ID and the value at its index. A repeated ID gets its last value, or their sum if {@code addsRepeats}.
     *
     * @throws IllegalArgumentException with a message for users, if such a sum is out of range
     */
    public static IdValues ofIntegers(long[] userIds, long[] values, boolean addsRepeats) {
        IdSet ids = IdSet.of(userIds);
        long[] sorted = ids.toArray();
        return mergeValues(
                ids,
                values,
                addsRepeats,
                index -> Arrays.binarySearch(sorted, userIds[index]),
                index -> userIds[index]);
    }

    /** Like {@link #ofIntegers}. */
    public static IdValues ofStrings(List<StringId> userIds, long[] values, boolean addsRepeats) {
        IdSet ids = IdSet.ofStrings(userIds);
        List<StringId> sorted = ids.listStrings();
        return mergeValues(
                ids, values, addsRepeats, index -> Collections.binarySearch(sorted, userIds.get(index)), userIds::get);
    }

    public IdSet getIds() {
        return ids;
    }

    /** Returns the array, not a copy. */
    public long[] getValues() {
        return values;
    }

    private static IdValues mergeValues(
            IdSet ids, long[] values, boolean addsRepeats, IntUnaryOperator findRank, IntFunction<Object> getId) {
        long[] merged = new long[Math.toIntExact(ids.getCardinality())];
        for (int index = 0; index < values.length; index++) {
            int rank = findRank.applyAsInt(index);
            merged[rank] = values[index] + (addsRepeats ? merged[rank] : 0);
            if (!Decimals.isValid(merged[rank])) {
                throw new IllegalArgumentException("the values of user " + getId.apply(index) + " add up to "
                        + Decimals.format(merged[rank]) + ", but the absolute value must be below 10^12");
            }
        }
        return new IdValues(ids, merged);
    }
}
