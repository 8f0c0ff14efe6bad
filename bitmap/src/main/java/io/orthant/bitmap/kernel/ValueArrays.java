package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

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

    /** The 32-bit words per group in a table of their first indexes. */
    public static final int GROUP_STRIDE = 3;

    static final int GROUP_BYTES = 128;
    static final int GROUP_WORDS = GROUP_BYTES / Long.BYTES;

    /** A group has two cache lines. */
    private static final int LINE_WORDS = GROUP_WORDS / 2;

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

    /** In a loop, this masks the base once instead of each address. */
    static long getWord(long words, int index) {
        return ADDRESS_SPACE.get(JAVA_LONG_UNALIGNED, (words & ADDRESS_MASK) + (long) index * Long.BYTES);
    }

    static void putWord(long words, int index, long word) {
        ADDRESS_SPACE.set(JAVA_LONG_UNALIGNED, (words & ADDRESS_MASK) + (long) index * Long.BYTES, word);
    }

    static void intersectWord(long words, int index, long word) {
        putWord(words, index, getWord(words, index) & word);
    }

    /**
     * Returns the index that the value of {@code row} has or would get, if its group of the bitset {@code members} has the indexes {@code
     * [start, end)}. It counts from the nearer end, and so reads one cache line. It has no branch, which would be mispredicted.
     */
    public static int findIndex(long members, int row, int start, int end) {
        long line = members + (long) (row >>> 6 & -LINE_WORDS) * Long.BYTES;
        int wordIndex = row >>> 6 & (LINE_WORDS - 1);
        int countBefore = Long.bitCount(getWord(line, wordIndex) & ~(-1L << row));
        int lineCount = 0;
        for (int other = 0; other < LINE_WORDS; other++) {
            int wordCount = Long.bitCount(getWord(line, other));
            countBefore += wordCount & (other - wordIndex) >> 31;
            lineCount += wordCount;
        }
        int secondLineMask = -(row >>> 6 & LINE_WORDS) >> 31;
        return start + ((end - lineCount - start) & secondLineMask) + countBefore;
    }

    /** Keeps the n-th set bit of {@code words} if bit n of {@code bits} is set. */
    public static void selectBits(long words, int wordCount, long bits) {
        int position = 0;
        for (int index = 0; index < wordCount; index++) {
            long word = getWord(words, index);
            long selection = getWord(bits, position >>> 6) >>> position
                    | getWord(bits + Long.BYTES, position >>> 6) << 1 << ~position;
            putWord(words, index, Long.expand(selection, word));
            position += Long.bitCount(word);
        }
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
