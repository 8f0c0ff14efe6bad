package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;
import static io.orthant.bitmap.kernel.ValueArrays.INTS;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** Adds {@link ValueArrays} to one 32-bit sum per row. */
public final class ValueAdditions {
    public static final boolean IS_SUPPORTED = Bitsets.COMPRESSES_VECTORS;

    private static final long LANE_MASK = (1L << INTS.length()) - 1;

    // As many lanes as the sums have.
    private static final VectorSpecies<Byte> BYTES = VectorShape.forBitSize(
                    Math.max(Long.SIZE, INTS.length() * Byte.SIZE))
            .withLanes(byte.class);
    private static final VectorSpecies<Short> SHORTS = VectorShape.forBitSize(
                    Math.max(Long.SIZE, INTS.length() * Short.SIZE))
            .withLanes(short.class);

    private ValueAdditions() {}

    /** Adds {@code factor} times the values of one group's members, which have at most 4 bytes, to the group's sums. */
    public static void addValues(long sums, long members, long values, int width, int factor) {
        long value = values;
        for (int offset = 0; offset < ValueArrays.GROUP_BYTES; offset += Long.BYTES) {
            long word = Memory.getLong(members + offset);
            long sum = (sums + (long) offset * Byte.SIZE * Integer.BYTES) & ADDRESS_MASK;
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                long laneBits = word >>> lane & LANE_MASK;
                long address = value & ADDRESS_MASK;
                IntVector addends = width == Byte.BYTES
                        ? (IntVector) ByteVector.fromMemorySegment(BYTES, ADDRESS_SPACE, address, ORDER)
                                .convertShape(VectorOperators.B2I, INTS, 0)
                        : width == Short.BYTES
                                ? (IntVector) ShortVector.fromMemorySegment(SHORTS, ADDRESS_SPACE, address, ORDER)
                                        .convertShape(VectorOperators.S2I, INTS, 0)
                                : IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, address, ORDER);
                addends.mul(factor)
                        .expand(VectorMask.fromLong(INTS, laneBits))
                        .add(IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, sum + (long) lane * Integer.BYTES, ORDER))
                        .intoMemorySegment(ADDRESS_SPACE, sum + (long) lane * Integer.BYTES, ORDER);
                value += (long) Long.bitCount(laneBits) * width;
            }
        }
    }

    /** Adds {@code factor} times the values, which have at most 4 bytes, to the sums of a {@linkplain ValueLists list} of rows. */
    public static void addListedValues(long sums, long rows, int rowCount, long values, int width, int factor) {
        int unusedBits = Integer.SIZE - width * Byte.SIZE;
        long value = values;
        for (long row = rows, end = rows + (long) rowCount * Character.BYTES; row != end; row += Character.BYTES) {
            int index = Memory.getChar(row);
            Memory.putInt(
                    sums,
                    index,
                    Memory.getInt(sums, index) + (Memory.getInt(value) << unusedBits >> unusedBits) * factor);
            value += width;
        }
    }

    /** Adds {@code constant} to the sums of the members of a tile's bitset. */
    public static void addConstant(long sums, long bitset, int constant) {
        for (int offset = 0; offset < Bitsets.BYTES; offset += Long.BYTES) {
            long word = Memory.getLong(bitset + offset);
            long sum = (sums + (long) offset * Byte.SIZE * Integer.BYTES) & ADDRESS_MASK;
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, sum + (long) lane * Integer.BYTES, ORDER)
                        .add(constant, VectorMask.fromLong(INTS, word >>> lane))
                        .intoMemorySegment(ADDRESS_SPACE, sum + (long) lane * Integer.BYTES, ORDER);
            }
        }
    }
}
