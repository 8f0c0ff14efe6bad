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
    /** The bytes that one 16-bit lane may add up. */
    private static final int MAX_BYTES_PER_LANE = 256;

    private static final int BYTE_STEP_WORDS = MAX_BYTES_PER_LANE * SHORTS.length() / Long.SIZE;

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
        int wordCount = Math.ceilDiv(valueCount, Long.SIZE);
        switch (width) {
            case Byte.BYTES -> {
                for (int index = 0; index < wordCount; index += BYTE_STEP_WORDS) {
                    addBytes(
                            values + (long) index * Long.SIZE,
                            Math.min(BYTE_STEP_WORDS, wordCount - index),
                            bits + (long) index * Long.BYTES);
                }
            }
            case Short.BYTES -> addShorts(values, wordCount, bits);
            case Integer.BYTES -> addInts(values, wordCount, bits);
            default -> addLongs(values, wordCount, bits);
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

    private void addBytes(long values, int wordCount, long bits) {
        ByteVector minima = ByteVector.broadcast(BYTES, Byte.MAX_VALUE);
        ByteVector maxima = ByteVector.broadcast(BYTES, Byte.MIN_VALUE);
        ShortVector sums = ShortVector.zero(SHORTS);
        long selectedCount = 0;
        for (int index = 0; index < wordCount; index++) {
            long address = (values + (long) index * Long.SIZE) & ADDRESS_MASK;
            long word = Memory.getLong(bits + (long) index * Long.BYTES);
            selectedCount += Long.bitCount(word);
            for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
                VectorMask<Byte> mask = VectorMask.fromLong(BYTES, word >>> lane);
                ByteVector vector = ByteVector.fromMemorySegment(BYTES, ADDRESS_SPACE, address + lane, ORDER);
                minima = minima.lanewise(VectorOperators.MIN, vector, mask);
                maxima = maxima.lanewise(VectorOperators.MAX, vector, mask);
                ShortVector pairs = ByteVector.zero(BYTES).blend(vector, mask).reinterpretAsShorts();
                sums = sums.add(pairs.lanewise(VectorOperators.LSHL, Byte.SIZE)
                                .lanewise(VectorOperators.ASHR, Byte.SIZE))
                        .add(pairs.lanewise(VectorOperators.ASHR, Byte.SIZE));
            }
        }
        IntVector sumPairs = sums.reinterpretAsInts();
        lowSum += sumPairs.lanewise(VectorOperators.LSHL, Short.SIZE)
                .lanewise(VectorOperators.ASHR, Short.SIZE)
                .add(sumPairs.lanewise(VectorOperators.ASHR, Short.SIZE))
                .reduceLanes(VectorOperators.ADD);
        addExtremes(selectedCount, minima.reduceLanes(VectorOperators.MIN), maxima.reduceLanes(VectorOperators.MAX));
    }

    private void addShorts(long values, int wordCount, long bits) {
        ShortVector minima = ShortVector.broadcast(SHORTS, Short.MAX_VALUE);
        ShortVector maxima = ShortVector.broadcast(SHORTS, Short.MIN_VALUE);
        IntVector sums = IntVector.zero(INTS);
        long selectedCount = 0;
        for (int index = 0; index < wordCount; index++) {
            long address = (values + (long) index * Long.SIZE * Short.BYTES) & ADDRESS_MASK;
            long word = Memory.getLong(bits + (long) index * Long.BYTES);
            selectedCount += Long.bitCount(word);
            for (int lane = 0; lane < Long.SIZE; lane += SHORTS.length()) {
                VectorMask<Short> mask = VectorMask.fromLong(SHORTS, word >>> lane);
                ShortVector vector = ShortVector.fromMemorySegment(
                        SHORTS, ADDRESS_SPACE, address + (long) lane * Short.BYTES, ORDER);
                minima = minima.lanewise(VectorOperators.MIN, vector, mask);
                maxima = maxima.lanewise(VectorOperators.MAX, vector, mask);
                IntVector pairs = ShortVector.zero(SHORTS).blend(vector, mask).reinterpretAsInts();
                sums = sums.add(pairs.lanewise(VectorOperators.LSHL, Short.SIZE)
                                .lanewise(VectorOperators.ASHR, Short.SIZE))
                        .add(pairs.lanewise(VectorOperators.ASHR, Short.SIZE));
            }
        }
        lowSum += sums.reduceLanes(VectorOperators.ADD);
        addExtremes(selectedCount, minima.reduceLanes(VectorOperators.MIN), maxima.reduceLanes(VectorOperators.MAX));
    }

    private void addInts(long values, int wordCount, long bits) {
        IntVector minima = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        IntVector maxima = IntVector.broadcast(INTS, Integer.MIN_VALUE);
        LongVector sums = LongVector.zero(LONGS);
        long selectedCount = 0;
        for (int index = 0; index < wordCount; index++) {
            long address = (values + (long) index * Long.SIZE * Integer.BYTES) & ADDRESS_MASK;
            long word = Memory.getLong(bits + (long) index * Long.BYTES);
            selectedCount += Long.bitCount(word);
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                VectorMask<Integer> mask = VectorMask.fromLong(INTS, word >>> lane);
                IntVector vector =
                        IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, address + (long) lane * Integer.BYTES, ORDER);
                minima = minima.lanewise(VectorOperators.MIN, vector, mask);
                maxima = maxima.lanewise(VectorOperators.MAX, vector, mask);
                LongVector pairs = IntVector.zero(INTS).blend(vector, mask).reinterpretAsLongs();
                sums = sums.add(pairs.lanewise(VectorOperators.LSHL, Integer.SIZE)
                                .lanewise(VectorOperators.ASHR, Integer.SIZE))
                        .add(pairs.lanewise(VectorOperators.ASHR, Integer.SIZE));
            }
        }
        lowSum += sums.reduceLanes(VectorOperators.ADD);
        addExtremes(selectedCount, minima.reduceLanes(VectorOperators.MIN), maxima.reduceLanes(VectorOperators.MAX));
    }

    private void addLongs(long values, int wordCount, long bits) {
        LongVector minima = LongVector.broadcast(LONGS, Long.MAX_VALUE);
        LongVector maxima = LongVector.broadcast(LONGS, Long.MIN_VALUE);
        LongVector lowSums = LongVector.zero(LONGS);
        LongVector highSums = lowSums;
        long selectedCount = 0;
        for (int index = 0; index < wordCount; index++) {
            long address = (values + (long) index * Long.SIZE * Long.BYTES) & ADDRESS_MASK;
            long word = Memory.getLong(bits + (long) index * Long.BYTES);
            selectedCount += Long.bitCount(word);
            for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
                VectorMask<Long> mask = VectorMask.fromLong(LONGS, word >>> lane);
                LongVector vector =
                        LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, address + (long) lane * Long.BYTES, ORDER);
                minima = minima.lanewise(VectorOperators.MIN, vector, mask);
                maxima = maxima.lanewise(VectorOperators.MAX, vector, mask);
                lowSums = lowSums.add(vector.and(0xFFFF_FFFFL), mask);
                highSums = highSums.add(vector.lanewise(VectorOperators.ASHR, Integer.SIZE), mask);
            }
        }
        lowSum += lowSums.reduceLanes(VectorOperators.ADD);
        highSum += highSums.reduceLanes(VectorOperators.ADD);
        addExtremes(selectedCount, minima.reduceLanes(VectorOperators.MIN), maxima.reduceLanes(VectorOperators.MAX));
    }

    private void addExtremes(long selectedCount, long lowest, long highest) {
        if (selectedCount > 0) {
            count += selectedCount;
            minimum = Math.min(minimum, lowest);
            maximum = Math.max(maximum, highest);
        }
    }
}
