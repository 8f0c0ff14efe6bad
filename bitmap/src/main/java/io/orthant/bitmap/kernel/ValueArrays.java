package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Arrays of signed values with a width of 1, 2, 4 or 8 bytes, which belong to the members of a bitset in row order. A <em>group</em> is
 * 1,024 bits of that bitset.
 */
public final class ValueArrays {
    /** A kernel may read this many values after an array. */
    public static final int OVERRUN_COUNT = Long.SIZE;

    /** The readable bytes after any block of the native heap. */
    public static final int HEAP_OVERRUN_BYTES = 256;

    static final int GROUP_BYTES = 128;

    /** A mask must fit a long. */
    static final VectorShape SHAPE =
            ByteVector.SPECIES_PREFERRED.length() > Long.SIZE ? VectorShape.S_512_BIT : VectorShape.preferredShape();

    static final VectorSpecies<Byte> BYTES = SHAPE.withLanes(byte.class);
    static final VectorSpecies<Short> SHORTS = SHAPE.withLanes(short.class);
    static final VectorSpecies<Integer> INTS = SHAPE.withLanes(int.class);
    static final VectorSpecies<Long> LONGS = SHAPE.withLanes(long.class);

    private ValueArrays() {}

    public static long getValue(long address, int width) {
        int unusedBits = Long.SIZE - width * Byte.SIZE;
        return Memory.getLong(address) << unusedBits >> unusedBits;
    }

    public static void putValue(long address, int width, long value) {
        switch (width) {
            case Byte.BYTES -> Memory.putByte(address, (int) value);
            case Short.BYTES -> Memory.putChar(address, 0, (int) value);
            case Integer.BYTES -> Memory.putInt(address, 0, (int) value);
            default -> Memory.putLong(address, value);
        }
    }

    /** Counts the members of a group below its bit {@code index}. It reads all words, since the end of a loop would be mispredicted. */
    public static int countBitsBefore(long group, int index) {
        int wordOffset = index / Long.SIZE * Long.BYTES;
        int count = Long.bitCount(Memory.getLong(group + wordOffset) & ~(-1L << index));
        for (int offset = 0; offset < GROUP_BYTES - Long.BYTES; offset += Long.BYTES) {
            count += Long.bitCount(Memory.getLong(group + offset)) & (offset - wordOffset) >> 31;
        }
        return count;
    }

    /** Keeps those rows of the group {@code target} that are members, and whose value has a set bit in {@code bits} from {@code firstBit} on. */
    public static void spreadBits(long target, long members, long bits, int firstBit) {
        int position = firstBit;
        for (int offset = 0; offset < GROUP_BYTES; offset += Long.BYTES) {
            long word = Memory.getLong(members + offset);
            long address = bits + (long) (position >>> 6) * Long.BYTES;
            long valueBits =
                    Memory.getLong(address) >>> position | Memory.getLong(address + Long.BYTES) << 1 << ~position;
            Memory.putLong(target + offset, Memory.getLong(target + offset) & Long.expand(valueBits, word));
            position += Long.bitCount(word);
        }
    }

    /** The inverse of {@link #spreadBits}: sets the bits of the values of the members in {@code source}. Later bits must be clear. */
    public static void gatherBits(long source, long members, long bits, int firstBit) {
        int position = firstBit;
        long pendingBits = Memory.getLong(bits + (long) (position >>> 6) * Long.BYTES);
        for (int offset = 0; offset < GROUP_BYTES; offset += Long.BYTES) {
            long word = Memory.getLong(members + offset);
            long valueBits = Long.compress(Memory.getLong(source + offset), word);
            pendingBits |= valueBits << position;
            Memory.putLong(bits + (long) (position >>> 6) * Long.BYTES, pendingBits);
            int nextPosition = position + Long.bitCount(word);
            long keptBits = (long) ((nextPosition >>> 6) - (position >>> 6)) - 1;
            pendingBits = (pendingBits & keptBits) | valueBits >>> 1 >>> ~position;
            position = nextPosition;
        }
        Memory.putLong(bits + (long) (position >>> 6) * Long.BYTES, pendingBits);
    }

    /** Keeps the bits of the bitset {@code target} that {@code source} has too. */
    public static void intersectBits(long target, long source) {
        for (int offset = 0; offset < Bitsets.BYTES; offset += LONGS.vectorByteSize()) {
            LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, (target & ADDRESS_MASK) + offset, ORDER)
                    .and(LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, (source & ADDRESS_MASK) + offset, ORDER))
                    .intoMemorySegment(ADDRESS_SPACE, (target & ADDRESS_MASK) + offset, ORDER);
        }
    }
}
