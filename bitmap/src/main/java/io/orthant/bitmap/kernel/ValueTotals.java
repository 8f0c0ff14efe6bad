package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;
import static io.orthant.bitmap.kernel.ValueArrays.BYTES;
import static io.orthant.bitmap.kernel.ValueArrays.INTS;
import static io.orthant.bitmap.kernel.ValueArrays.LONGS;
import static io.orthant.bitmap.kernel.ValueArrays.SHORTS;

import java.math.BigInteger;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** Accumulates the count, sum, minimum and maximum of selected values in {@link ValueArrays}. Neighboring lanes are added in a lane of twice their width. */
public final class ValueTotals {
    /** A 16-bit lane may add up 256 bytes. */
    private static final int SUMMED_BYTES = 256 * SHORTS.length();

    final short[] laneSums = new short[SHORTS.length()];

    private long count;
    private long lowSum;
    private long highSum;
    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;

    /** Returns {@code high * 2^32 + low}. */
    public static BigInteger joinHalves(long high, long low) {
        return BigInteger.valueOf(high).shiftLeft(Integer.SIZE).add(BigInteger.valueOf(low));
    }

    /** Adds those of up to 65,536 values whose bit is set. The bits after {@code valueCount} in the last word must be clear. */
    public void addValues(long values, int width, int valueCount, long bits) {
        switch (width) {
            case Byte.BYTES -> {
                for (int index = 0; index < valueCount; index += SUMMED_BYTES) {
                    addBytes(values + index, Math.min(SUMMED_BYTES, valueCount - index), bits + index / Byte.SIZE);
                }
            }
            case Short.BYTES -> addShorts(values, valueCount, bits);
            case Integer.BYTES -> addInts(values, valueCount, bits);
            default -> addLongs(values, valueCount, bits);
        }
    }

    public long getCount() {
        return count;
    }

    public BigInteger getSum() {
        return joinHalves(highSum, lowSum);
    }

    public long getMinimum() {
        return minimum;
    }

    public long getMaximum() {
        return maximum;
    }

    void addLaneSums() {
        for (short sum : laneSums) {
            lowSum += sum;
        }
    }

    private void addBytes(long values, int valueCount, long bits) {
        ByteVector minima = ByteVector.broadcast(BYTES, Byte.MAX_VALUE);
        ByteVector maxima = ByteVector.broadcast(BYTES, Byte.MIN_VALUE);
        ByteVector zeros = ByteVector.zero(BYTES);
        ShortVector sums = ShortVector.zero(SHORTS);
        for (int index = 0; index < valueCount; index += BYTES.length()) {
            VectorMask<Byte> mask = VectorMask.fromLong(BYTES, ValueArrays.getWord(bits, index >>> 6) >>> index);
            ByteVector vector =
                    ByteVector.fromMemorySegment(BYTES, ADDRESS_SPACE, (values & ADDRESS_MASK) + index, ORDER);
            minima = minima.lanewise(VectorOperators.MIN, vector, mask);
            maxima = maxima.lanewise(VectorOperators.MAX, vector, mask);
            ShortVector pairs = zeros.blend(vector, mask).reinterpretAsShorts();
            sums = sums.add(pairs.lanewise(VectorOperators.LSHL, Byte.SIZE)
                    .lanewise(VectorOperators.ASHR, Byte.SIZE)
                    .add(pairs.lanewise(VectorOperators.ASHR, Byte.SIZE)));
        }
        sums.intoArray(laneSums, 0);
        addLaneSums();
        addExtremes(
                countBits(bits, valueCount),
                minima.reduceLanes(VectorOperators.MIN),
                maxima.reduceLanes(VectorOperators.MAX));
    }

    private void addShorts(long values, int valueCount, long bits) {
        ShortVector minima = ShortVector.broadcast(SHORTS, Short.MAX_VALUE);
        ShortVector maxima = ShortVector.broadcast(SHORTS, Short.MIN_VALUE);
        ShortVector zeros = ShortVector.zero(SHORTS);
        IntVector sums = IntVector.zero(INTS);
        for (int index = 0; index < valueCount; index += SHORTS.length()) {
            VectorMask<Short> mask = VectorMask.fromLong(SHORTS, ValueArrays.getWord(bits, index >>> 6) >>> index);
            ShortVector vector = ShortVector.fromMemorySegment(
                    SHORTS, ADDRESS_SPACE, (values & ADDRESS_MASK) + (long) index * Short.BYTES, ORDER);
            minima = minima.lanewise(VectorOperators.MIN, vector, mask);
            maxima = maxima.lanewise(VectorOperators.MAX, vector, mask);
            IntVector pairs = zeros.blend(vector, mask).reinterpretAsInts();
            sums = sums.add(pairs.lanewise(VectorOperators.LSHL, Short.SIZE)
                    .lanewise(VectorOperators.ASHR, Short.SIZE)
                    .add(pairs.lanewise(VectorOperators.ASHR, Short.SIZE)));
        }
        lowSum += sums.reduceLanes(VectorOperators.ADD);
        addExtremes(
                countBits(bits, valueCount),
                minima.reduceLanes(VectorOperators.MIN),
                maxima.reduceLanes(VectorOperators.MAX));
    }

    private void addInts(long values, int valueCount, long bits) {
        IntVector minima = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        IntVector maxima = IntVector.broadcast(INTS, Integer.MIN_VALUE);
        IntVector zeros = IntVector.zero(INTS);
        LongVector sums = LongVector.zero(LONGS);
        for (int index = 0; index < valueCount; index += INTS.length()) {
            VectorMask<Integer> mask = VectorMask.fromLong(INTS, ValueArrays.getWord(bits, index >>> 6) >>> index);
            IntVector vector = IntVector.fromMemorySegment(
                    INTS, ADDRESS_SPACE, (values & ADDRESS_MASK) + (long) index * Integer.BYTES, ORDER);
            minima = minima.lanewise(VectorOperators.MIN, vector, mask);
            maxima = maxima.lanewise(VectorOperators.MAX, vector, mask);
            LongVector pairs = zeros.blend(vector, mask).reinterpretAsLongs();
            sums = sums.add(pairs.lanewise(VectorOperators.LSHL, Integer.SIZE)
                    .lanewise(VectorOperators.ASHR, Integer.SIZE)
                    .add(pairs.lanewise(VectorOperators.ASHR, Integer.SIZE)));
        }
        lowSum += sums.reduceLanes(VectorOperators.ADD);
        addExtremes(
                countBits(bits, valueCount),
                minima.reduceLanes(VectorOperators.MIN),
                maxima.reduceLanes(VectorOperators.MAX));
    }

    private void addLongs(long values, int valueCount, long bits) {
        LongVector minima = LongVector.broadcast(LONGS, Long.MAX_VALUE);
        LongVector maxima = LongVector.broadcast(LONGS, Long.MIN_VALUE);
        LongVector lowSums = LongVector.zero(LONGS);
        LongVector highSums = lowSums;
        for (int index = 0; index < valueCount; index += LONGS.length()) {
            VectorMask<Long> mask = VectorMask.fromLong(LONGS, ValueArrays.getWord(bits, index >>> 6) >>> index);
            LongVector vector = LongVector.fromMemorySegment(
                    LONGS, ADDRESS_SPACE, (values & ADDRESS_MASK) + (long) index * Long.BYTES, ORDER);
            minima = minima.lanewise(VectorOperators.MIN, vector, mask);
            maxima = maxima.lanewise(VectorOperators.MAX, vector, mask);
            lowSums = lowSums.add(vector.and(0xFFFF_FFFFL), mask);
            highSums = highSums.add(vector.lanewise(VectorOperators.ASHR, Integer.SIZE), mask);
        }
        lowSum += lowSums.reduceLanes(VectorOperators.ADD);
        highSum += highSums.reduceLanes(VectorOperators.ADD);
        addExtremes(
                countBits(bits, valueCount),
                minima.reduceLanes(VectorOperators.MIN),
                maxima.reduceLanes(VectorOperators.MAX));
    }

    private static long countBits(long bits, int bitCount) {
        long count = 0;
        for (int index = 0; index < Math.ceilDiv(bitCount, Long.SIZE); index++) {
            count += Long.bitCount(ValueArrays.getWord(bits, index));
        }
        return count;
    }

    void addExtremes(long selectedCount, long lowest, long highest) {
        if (selectedCount > 0) {
            count += selectedCount;
            minimum = Math.min(minimum, lowest);
            maximum = Math.max(maximum, highest);
        }
    }
}
