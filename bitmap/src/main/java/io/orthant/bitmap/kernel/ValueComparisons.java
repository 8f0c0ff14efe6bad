package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;
import static io.orthant.bitmap.kernel.ValueArrays.BYTES;
import static io.orthant.bitmap.kernel.ValueArrays.INTS;
import static io.orthant.bitmap.kernel.ValueArrays.LONGS;
import static io.orthant.bitmap.kernel.ValueArrays.SHORTS;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;

/** Compares {@link ValueArrays} with an interval. Each width has its own loop, since the JIT compiles vectors only of a constant species. */
public final class ValueComparisons {
    private ValueComparisons() {}

    /** Writes whole words to {@code bits}: for each value whether it lies from {@code lowest} through {@code highest}, XOR {@code inversion}. Both bounds must fit the width. */
    public static void compareValues(
            long values, int width, int count, long lowest, long highest, long inversion, long bits) {
        int wordCount = Math.ceilDiv(count, Long.SIZE);
        long span = highest - lowest;
        switch (width) {
            case Byte.BYTES -> compareBytes(values, wordCount, (byte) lowest, (byte) span, inversion, bits);
            case Short.BYTES -> compareShorts(values, wordCount, (short) lowest, (short) span, inversion, bits);
            case Integer.BYTES -> compareInts(values, wordCount, (int) lowest, (int) span, inversion, bits);
            default -> compareLongs(values, wordCount, lowest, span, inversion, bits);
        }
    }

    private static void compareBytes(long values, int wordCount, byte lowest, byte span, long inversion, long bits) {
        for (int index = 0; index < wordCount; index++) {
            long address = (values & ADDRESS_MASK) + (long) index * Long.SIZE;
            long word = 0;
            for (int lane = 0; lane < Long.SIZE; lane += BYTES.length()) {
                word |= ByteVector.fromMemorySegment(BYTES, ADDRESS_SPACE, address + lane, ORDER)
                                .sub(lowest)
                                .compare(VectorOperators.ULE, span)
                                .toLong()
                        << lane;
            }
            ValueArrays.putWord(bits, index, word ^ inversion);
        }
    }

    private static void compareShorts(long values, int wordCount, short lowest, short span, long inversion, long bits) {
        for (int index = 0; index < wordCount; index++) {
            long address = (values & ADDRESS_MASK) + (long) index * Long.SIZE * Short.BYTES;
            long word = 0;
            for (int lane = 0; lane < Long.SIZE; lane += SHORTS.length()) {
                word |= ShortVector.fromMemorySegment(SHORTS, ADDRESS_SPACE, address + (long) lane * Short.BYTES, ORDER)
                                .sub(lowest)
                                .compare(VectorOperators.ULE, span)
                                .toLong()
                        << lane;
            }
            ValueArrays.putWord(bits, index, word ^ inversion);
        }
    }

    private static void compareInts(long values, int wordCount, int lowest, int span, long inversion, long bits) {
        for (int index = 0; index < wordCount; index++) {
            long address = (values & ADDRESS_MASK) + (long) index * Long.SIZE * Integer.BYTES;
            long word = 0;
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                word |= IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, address + (long) lane * Integer.BYTES, ORDER)
                                .sub(lowest)
                                .compare(VectorOperators.ULE, span)
                                .toLong()
                        << lane;
            }
            ValueArrays.putWord(bits, index, word ^ inversion);
        }
    }

    private static void compareLongs(long values, int wordCount, long lowest, long span, long inversion, long bits) {
        for (int index = 0; index < wordCount; index++) {
            long address = (values & ADDRESS_MASK) + (long) index * Long.SIZE * Long.BYTES;
            long word = 0;
            for (int lane = 0; lane < Long.SIZE; lane += LONGS.length()) {
                word |= LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, address + (long) lane * Long.BYTES, ORDER)
                                .sub(lowest)
                                .compare(VectorOperators.ULE, span)
                                .toLong()
                        << lane;
            }
            ValueArrays.putWord(bits, index, word ^ inversion);
        }
    }
}
