package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.SPECIES;
import static io.orthant.bitmap.kernel.Bitsets.VECTOR_BYTES;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Operations on lists of 16-bit values, given by address and count. A list need not be sorted unless stated. The loops
 * have no branch that depends on the values.
 */
public final class ValueLists {
    /** The most values that fit a {@link Scratch} block. */
    public static final int MAX_COUNT = Bitsets.BYTES / Character.BYTES;

    public static final int OVERRUN_BYTES = Math.max(64, VECTOR_BYTES);

    private static final int SCATTER_STEP = 8;

    private static final int VECTOR_BITS = VECTOR_BYTES * Byte.SIZE;
    /** The index of each lane's first bit in a vector. */
    private static final long[] LANE_STARTS =
            LongVector.zero(SPECIES).addIndex(Long.SIZE).toArray();

    private ValueLists() {}

    public static char getValue(long values, int index) {
        return Memory.getChar(values, index);
    }

    public static void putValue(long values, int index, int value) {
        Memory.putChar(values, index, value);
    }

    /**
     * Writes {@code count} values to {@code target}, from its index {@code offset} on. It copies whole cache lines, so that
     * short lists cause no mispredicted branch: both lists need {@link #OVERRUN_BYTES} of accessible memory after them.
     */
    public static void copy(long target, int offset, long values, int count) {
        long from = values & ADDRESS_MASK;
        long to = (target + (long) offset * Character.BYTES) & ADDRESS_MASK;
        int position = 0;
        do {
            for (int part = 0; part < OVERRUN_BYTES; part += VECTOR_BYTES) {
                LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, (from + position + part) & ADDRESS_MASK, ORDER)
                        .intoMemorySegment(ADDRESS_SPACE, (to + position + part) & ADDRESS_MASK, ORDER);
            }
            position += OVERRUN_BYTES;
        } while (position < count * Character.BYTES);
    }

    /**
     * Sets the bit of each value. The JIT compiles steps of a constant length to four instructions per value, and a plain
     * loop to ten (journal/evaluator.md).
     */
    public static void scatter(long bitset, long values, int count) {
        if (count < SCATTER_STEP) {
            for (int index = 0; index < count; index++) {
                Bitsets.setBit(bitset, getValue(values, index));
            }
            return;
        }
        // The last step may overlap the one before it.
        long lastStep = values + (long) (count - SCATTER_STEP) * Character.BYTES;
        for (long step = values; ; step = Math.min(step + SCATTER_STEP * Character.BYTES, lastStep)) {
            for (int index = 0; index < SCATTER_STEP; index++) {
                Bitsets.setBit(bitset, getValue(step, index));
            }
            if (step >= lastStep) {
                return;
            }
        }
    }

    /** Sets the bit of each value from index {@code from} to the end. */
    public static void scatter(long bitset, char[] values, int from) {
        for (int index = from; index < values.length; index++) {
            Bitsets.setBit(bitset, values[index]);
        }
    }

    /**
     * Sets the bits of {@code count / 2} runs, each a first and a last value. Each iteration fills one vector of one run,
     * since the end of an inner loop per run would be mispredicted.
     */
    public static void scatterRuns(long bitset, long bounds, int count) {
        LongVector ones = LongVector.broadcast(SPECIES, -1L);
        LongVector zero = LongVector.zero(SPECIES);
        LongVector laneStarts = LongVector.fromArray(SPECIES, LANE_STARTS, 0);
        for (int index = 0, filledBits = 0; index + 1 < count; ) {
            int vectorStart = (getValue(bounds, index) & -VECTOR_BITS) + filledBits;
            long first = getValue(bounds, index) - (long) vectorStart;
            long last = getValue(bounds, index + 1) - (long) vectorStart;
            LongVector lowZeros =
                    LongVector.broadcast(SPECIES, first).sub(laneStarts).max(zero);
            LongVector highZeros = LongVector.broadcast(SPECIES, Long.SIZE - 1 - last)
                    .add(laneStarts)
                    .max(zero);
            long address = (bitset + (vectorStart >>> 3)) & ADDRESS_MASK;
            ones.lanewise(VectorOperators.LSHL, lowZeros)
                    .and(ones.lanewise(VectorOperators.LSHR, highZeros))
                    .blend(zero, lowZeros.or(highZeros).compare(VectorOperators.GT, Long.SIZE - 1L))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, address, ORDER))
                    .intoMemorySegment(ADDRESS_SPACE, address, ORDER);
            int continuationMask = (int) (VECTOR_BITS - 1 - last) >> 31;
            filledBits = (filledBits + VECTOR_BITS) & continuationMask;
            index += 2 & ~continuationMask;
        }
    }

    /** Clears at least the bit of each value; other bits become undefined. */
    public static void clearBits(long bitset, long values, int count) {
        for (int index = 0; index < count; index++) {
            Memory.putInt(bitset, getValue(values, index) >>> 5, 0);
        }
    }

    /** Adds {@code source} to {@code target} at least at each value. */
    public static void gather(long target, long source, long values, int count) {
        for (int index = 0; index < count; index++) {
            int word = getValue(values, index) >>> 5;
            Memory.putInt(target, word, Memory.getInt(target, word) | Memory.getInt(source, word));
        }
    }

    /** Sets the bit of each value that occurs in the sorted, non-empty {@code members}, and maybe of other members. */
    public static void search(long target, long members, int memberCount, long values, int count) {
        for (int index = 0; index < count; index++) {
            Bitsets.setBit(target, getValue(members, findFloor(members, memberCount, getValue(values, index))));
        }
    }

    /** Adds {@code value} to the sorted {@code values}, which have room for it, or removes it; returns the new count. */
    public static int editSorted(long values, int count, int value, boolean isAdd) {
        int index = findFloor(values, count, value);
        index += count > 0 && getValue(values, index) < value ? 1 : 0;
        if (isAdd == (index < count && getValue(values, index) == value)) {
            return count;
        }
        long address = values + (long) index * Character.BYTES;
        long tailBytes = (long) (count - index) * Character.BYTES;
        if (isAdd) {
            Memory.move(address + Character.BYTES, address, tailBytes);
            putValue(values, index, value);
            return count + 1;
        }
        Memory.move(address, address + Character.BYTES, tailBytes - Character.BYTES);
        return count - 1;
    }

    /** Returns the index of the last of the sorted {@code values} that is at most {@code value}, or else 0. */
    private static int findFloor(long values, int count, int value) {
        int index = 0;
        for (int length = count; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            index += half & ~((value - getValue(values, index + half)) >> 31);
        }
        return index;
    }

    /** Keeps the values whose bit equals {@code expectedBit}, and returns their count. */
    public static int retain(long values, int count, long bitset, int expectedBit) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int value = getValue(values, index);
            putValue(values, keptCount, value);
            keptCount += Bitsets.getBit(bitset, value) ^ expectedBit ^ 1;
        }
        return keptCount;
    }

    /** Keeps one copy of each value whose bit is set, clears these bits, and returns their count. */
    public static int retainOnce(long values, int count, long bitset) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int value = getValue(values, index);
            putValue(values, keptCount, value);
            keptCount += Bitsets.getBit(bitset, value);
            Bitsets.putBit(bitset, value, 0);
        }
        return keptCount;
    }

    /** Returns how many values have their bit set in {@code words}. */
    public static int countMembers(long values, int count, long[] words) {
        int memberCount = 0;
        for (int index = 0; index < count; index++) {
            int value = getValue(values, index);
            memberCount += (int) (words[value >>> 6] >>> value) & 1;
        }
        return memberCount;
    }
}
