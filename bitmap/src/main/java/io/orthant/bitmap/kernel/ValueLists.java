package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.SPECIES;
import static io.orthant.bitmap.kernel.Bitsets.VECTOR_BYTES;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;

import jdk.incubator.vector.LongVector;

/**
 * Operations on lists of 16-bit values, given by address and count. A list need not be sorted. The loops
 * have no branch that depends on the values.
 */
public final class ValueLists {
    public static final int OVERRUN_BYTES = Math.max(64, VECTOR_BYTES);

    private static final int SCATTER_STEP = 8;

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
}
