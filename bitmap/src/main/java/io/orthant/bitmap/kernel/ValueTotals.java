package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.OFFSET_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;
import static io.orthant.bitmap.kernel.ValueArrays.BYTES;
import static io.orthant.bitmap.kernel.ValueArrays.INTS;
import static io.orthant.bitmap.kernel.ValueArrays.LONGS;
import static io.orthant.bitmap.kernel.ValueArrays.SHORTS;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;

import java.math.BigInteger;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;

/**
 * Accumulates the count, sum, minimum and maximum of selected values of a {@link ValueTile}, in one pass like {@link ValueComparisons}.
 * Neighboring lanes are added in a lane of twice their width.
 */
public final class ValueTotals {
    /** A 16-bit lane may add up 256 bytes. */
    private static final int SUMMED_BYTE_WORDS = 256 * SHORTS.length() / Long.SIZE;

    private long count;
    private long lowSum;
    private long highSum;
    private long minimum = Long.MAX_VALUE;
    private long maximum = Long.MIN_VALUE;

    /** Returns {@code high * 2^32 + low}. */
    public static BigInteger joinHalves(long high, long low) {
        return BigInteger.valueOf(high).shiftLeft(Integer.SIZE).add(BigInteger.valueOf(low));
    }

    /** Adds the values of the members in the bitset {@code rows}. */
    public void addValues(long rows, ValueTile tile) {
        switch (tile.width()) {
            case Byte.BYTES -> {
                for (int index = 0; index < tile.wordCount(); index += SUMMED_BYTE_WORDS) {
                    addBytes(rows, tile, index, Math.min(tile.wordCount(), index + SUMMED_BYTE_WORDS));
                }
            }
            case Short.BYTES -> addShorts(rows, tile);
            case Integer.BYTES -> addInts(rows, tile);
            default -> addLongs(rows, tile);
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

    /** {@code fromWord} must start a group. */
    private void addBytes(long rows, ValueTile tile, int fromWord, int toWord) {
        ByteVector minima = ByteVector.broadcast(BYTES, Byte.MAX_VALUE);
        ByteVector maxima = ByteVector.broadcast(BYTES, Byte.MIN_VALUE);
        ByteVector zeros = ByteVector.zero(BYTES);
        ShortVector sums = ShortVector.zero(SHORTS);
        long selectedCount = 0;
        long address = 0;
        for (int index = fromWord; index < toWord; index = (index + 1) & OFFSET_MASK) {
            address = tile.locateWord(index, address);
            long members = ValueArrays.getWord(tile.members(), index);
            long bits = Long.compress(ValueArrays.getWord(rows, index), members);
            int lane = 0;
            do {
                VectorMask<Byte> mask = VectorMask.fromLong(BYTES, bits >>> lane);
                ByteVector vector = ByteVector.fromMemorySegment(
                        BYTES, ADDRESS_SPACE, (address + (long) lane * Byte.BYTES) & ADDRESS_MASK, ORDER);
                minima = minima.lanewise(MIN, vector, mask);
                maxima = maxima.lanewise(MAX, vector, mask);
                ShortVector pairs = zeros.blend(vector, mask).reinterpretAsShorts();
                sums = sums.add(pairs.lanewise(LSHL, Byte.SIZE)
                        .lanewise(ASHR, Byte.SIZE)
                        .add(pairs.lanewise(ASHR, Byte.SIZE)));
                lane = (lane + BYTES.length()) & OFFSET_MASK;
            } while (lane < Long.bitCount(members));
            selectedCount += Long.bitCount(bits);
            address += (long) Long.bitCount(members) * Byte.BYTES;
        }
        IntVector sumPairs = sums.reinterpretAsInts();
        lowSum += sumPairs.lanewise(LSHL, Short.SIZE)
                .lanewise(ASHR, Short.SIZE)
                .add(sumPairs.lanewise(ASHR, Short.SIZE))
                .reduceLanes(ADD);
        addExtremes(selectedCount, minima.reduceLanes(MIN), maxima.reduceLanes(MAX));
    }

    private void addShorts(long rows, ValueTile tile) {
        ShortVector minima = ShortVector.broadcast(SHORTS, Short.MAX_VALUE);
        ShortVector maxima = ShortVector.broadcast(SHORTS, Short.MIN_VALUE);
        ShortVector zeros = ShortVector.zero(SHORTS);
        IntVector sums = IntVector.zero(INTS);
        long selectedCount = 0;
        long address = 0;
        for (int index = 0; index < tile.wordCount(); index = (index + 1) & OFFSET_MASK) {
            address = tile.locateWord(index, address);
            long members = ValueArrays.getWord(tile.members(), index);
            long bits = Long.compress(ValueArrays.getWord(rows, index), members);
            int lane = 0;
            do {
                VectorMask<Short> mask = VectorMask.fromLong(SHORTS, bits >>> lane);
                ShortVector vector = ShortVector.fromMemorySegment(
                        SHORTS, ADDRESS_SPACE, (address + (long) lane * Short.BYTES) & ADDRESS_MASK, ORDER);
                minima = minima.lanewise(MIN, vector, mask);
                maxima = maxima.lanewise(MAX, vector, mask);
                IntVector pairs = zeros.blend(vector, mask).reinterpretAsInts();
                sums = sums.add(pairs.lanewise(LSHL, Short.SIZE)
                        .lanewise(ASHR, Short.SIZE)
                        .add(pairs.lanewise(ASHR, Short.SIZE)));
                lane = (lane + SHORTS.length()) & OFFSET_MASK;
            } while (lane < Long.bitCount(members));
            selectedCount += Long.bitCount(bits);
            address += (long) Long.bitCount(members) * Short.BYTES;
        }
        lowSum += sums.reduceLanes(ADD);
        addExtremes(selectedCount, minima.reduceLanes(MIN), maxima.reduceLanes(MAX));
    }

    private void addInts(long rows, ValueTile tile) {
        IntVector minima = IntVector.broadcast(INTS, Integer.MAX_VALUE);
        IntVector maxima = IntVector.broadcast(INTS, Integer.MIN_VALUE);
        IntVector zeros = IntVector.zero(INTS);
        LongVector sums = LongVector.zero(LONGS);
        long selectedCount = 0;
        long address = 0;
        for (int index = 0; index < tile.wordCount(); index = (index + 1) & OFFSET_MASK) {
            address = tile.locateWord(index, address);
            long members = ValueArrays.getWord(tile.members(), index);
            long bits = Long.compress(ValueArrays.getWord(rows, index), members);
            int lane = 0;
            do {
                VectorMask<Integer> mask = VectorMask.fromLong(INTS, bits >>> lane);
                IntVector vector = IntVector.fromMemorySegment(
                        INTS, ADDRESS_SPACE, (address + (long) lane * Integer.BYTES) & ADDRESS_MASK, ORDER);
                minima = minima.lanewise(MIN, vector, mask);
                maxima = maxima.lanewise(MAX, vector, mask);
                LongVector pairs = zeros.blend(vector, mask).reinterpretAsLongs();
                sums = sums.add(pairs.lanewise(LSHL, Integer.SIZE)
                        .lanewise(ASHR, Integer.SIZE)
                        .add(pairs.lanewise(ASHR, Integer.SIZE)));
                lane = (lane + INTS.length()) & OFFSET_MASK;
            } while (lane < Long.bitCount(members));
            selectedCount += Long.bitCount(bits);
            address += (long) Long.bitCount(members) * Integer.BYTES;
        }
        lowSum += sums.reduceLanes(ADD);
        addExtremes(selectedCount, minima.reduceLanes(MIN), maxima.reduceLanes(MAX));
    }

    private void addLongs(long rows, ValueTile tile) {
        LongVector minima = LongVector.broadcast(LONGS, Long.MAX_VALUE);
        LongVector maxima = LongVector.broadcast(LONGS, Long.MIN_VALUE);
        LongVector lowSums = LongVector.zero(LONGS);
        LongVector highSums = lowSums;
        long selectedCount = 0;
        long address = 0;
        for (int index = 0; index < tile.wordCount(); index = (index + 1) & OFFSET_MASK) {
            address = tile.locateWord(index, address);
            long members = ValueArrays.getWord(tile.members(), index);
            long bits = Long.compress(ValueArrays.getWord(rows, index), members);
            int lane = 0;
            do {
                VectorMask<Long> mask = VectorMask.fromLong(LONGS, bits >>> lane);
                LongVector vector = LongVector.fromMemorySegment(
                        LONGS, ADDRESS_SPACE, (address + (long) lane * Long.BYTES) & ADDRESS_MASK, ORDER);
                minima = minima.lanewise(MIN, vector, mask);
                maxima = maxima.lanewise(MAX, vector, mask);
                lowSums = lowSums.add(vector.and(0xFFFF_FFFFL), mask);
                highSums = highSums.add(vector.lanewise(ASHR, Integer.SIZE), mask);
                lane = (lane + LONGS.length()) & OFFSET_MASK;
            } while (lane < Long.bitCount(members));
            selectedCount += Long.bitCount(bits);
            address += (long) Long.bitCount(members) * Long.BYTES;
        }
        lowSum += lowSums.reduceLanes(ADD);
        highSum += highSums.reduceLanes(ADD);
        addExtremes(selectedCount, minima.reduceLanes(MIN), maxima.reduceLanes(MAX));
    }

    private void addExtremes(long selectedCount, long lowest, long highest) {
        if (selectedCount > 0) {
            count += selectedCount;
            minimum = Math.min(minimum, lowest);
            maximum = Math.max(maximum, highest);
        }
    }
}
