package io.orthant.benchmarks.values;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RangeBitmap;
import org.roaringbitmap.RoaringBitmap;

/** Bit-sliced indexes: the library's {@link RangeBitmap} for a comparison, and one {@link RoaringBitmap} per binary digit for sums. */
final class RoaringValues implements ValueEngine {
    private final Data data;
    private final RoaringBitmap audience;

    /** By column, from the lowest digit on. */
    private final List<List<RoaringBitmap>> slices;

    RoaringValues(Data data) {
        this.data = data;
        audience = createSlices(data.audience()).getFirst();
        slices = data.columns().stream().map(this::createSlices).toList();
    }

    @Override
    public Map<String, LongSupplier> prepareCounts(long threshold) {
        LongSupplier slicedCount = () -> countAtLeast(addColumns(slices), threshold);
        if (slices.size() > 1) {
            return Map.of("Roaring, slices", slicedCount);
        }
        Column column = data.columns().getFirst();
        RangeBitmap.Appender appender = RangeBitmap.appender((long) column.lowest() + column.span());
        for (int user = 0; user < data.userCount(); user++) {
            appender.add(column.getUnits(user));
        }
        RangeBitmap index = appender.build();
        return Map.of("Roaring, slices", slicedCount, "Roaring, RangeBitmap", () -> index.gteCardinality(threshold));
    }

    @Override
    public Map<String, LongSupplier> prepareSums() {
        return Map.of("Roaring, slices", () -> {
            long sum = 0;
            for (RoaringBitmap slice : slices.getFirst().reversed()) {
                sum = 2 * sum + RoaringBitmap.andCardinality(slice, audience);
            }
            return sum;
        });
    }

    @Override
    public void close() {}

    private List<RoaringBitmap> createSlices(Column column) {
        int digitCount = Integer.SIZE - Integer.numberOfLeadingZeros(column.lowest() + column.span() - 1);
        long[][] words = new long[digitCount][Math.ceilDiv(data.userCount(), Long.SIZE)];
        for (int user = 0; user < data.userCount(); user++) {
            for (int units = column.getUnits(user); units != 0; units &= units - 1) {
                words[Integer.numberOfTrailingZeros(units)][user >>> 6] |= 1L << user;
            }
        }
        return Arrays.stream(words).map(BitSetUtil::bitmapOf).toList();
    }

    /** Adds in a balanced tree, which needs the fewest full adders. */
    private static List<RoaringBitmap> addColumns(List<List<RoaringBitmap>> columns) {
        if (columns.size() == 1) {
            return columns.getFirst();
        }
        List<RoaringBitmap> left = addColumns(columns.subList(0, columns.size() / 2));
        List<RoaringBitmap> right = addColumns(columns.subList(columns.size() / 2, columns.size()));
        List<RoaringBitmap> sum = new ArrayList<>();
        RoaringBitmap carry = new RoaringBitmap();
        for (int digit = 0; digit < Math.max(left.size(), right.size()); digit++) {
            RoaringBitmap halfSum = RoaringBitmap.xor(getSlice(left, digit), getSlice(right, digit));
            RoaringBitmap nextCarry = RoaringBitmap.and(getSlice(left, digit), getSlice(right, digit));
            nextCarry.or(RoaringBitmap.and(halfSum, carry));
            halfSum.xor(carry);
            sum.add(halfSum);
            carry = nextCarry;
        }
        if (!carry.isEmpty()) {
            sum.add(carry);
        }
        return sum;
    }

    private static long countAtLeast(List<RoaringBitmap> slices, long threshold) {
        int lowestDigit = Long.numberOfTrailingZeros(threshold);
        RoaringBitmap users = getSlice(slices, lowestDigit).clone();
        for (int digit = lowestDigit + 1; digit < slices.size() || threshold >>> digit != 0; digit++) {
            if ((threshold >>> digit & 1) == 0) {
                users.or(getSlice(slices, digit));
            } else {
                users.and(getSlice(slices, digit));
            }
        }
        return users.getLongCardinality();
    }

    private static RoaringBitmap getSlice(List<RoaringBitmap> slices, int digit) {
        return digit < slices.size() ? slices.get(digit) : new RoaringBitmap();
    }
}
