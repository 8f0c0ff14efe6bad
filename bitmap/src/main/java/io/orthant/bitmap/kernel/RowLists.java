package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;

import java.util.function.LongUnaryOperator;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Operations on unsorted lists of 32-bit rows in scratch memory, given by address and count. The sign bit
 * <em>marks</em> a row. Marking neither branches on a match nor moves rows, so the cache misses of many rows overlap.
 */
public final class RowLists {
    private static final int MARK = Integer.MIN_VALUE;

    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Short> HALF_SHORTS =
            SHORTS.withShape(VectorShape.forBitSize(INTS.vectorBitSize() / 2));
    private static final int COMPARED_VALUES = Math.min(SHORTS.length(), Integer.SIZE);

    private RowLists() {}

    /** Writes the rows of the tiles {@code [fromTile, toTile)} of a list of 16-bit values, which {@code starts} indexes by tile. */
    public static void expandList(long rows, long starts, long values, int fromTile, int toTile) {
        long base = rows - (long) Memory.getInt(starts, fromTile) * Integer.BYTES;
        for (int tile = fromTile; tile < toTile; tile++) {
            IntVector firstRow = IntVector.broadcast(INTS, tile * Bitsets.BITS);
            long index = Memory.getInt(starts, tile);
            long end = Memory.getInt(starts, tile + 1);
            do {
                firstRow.or(ShortVector.fromMemorySegment(
                                        HALF_SHORTS,
                                        ADDRESS_SPACE,
                                        (values + index * Character.BYTES) & ADDRESS_MASK,
                                        ORDER)
                                .convertShape(VectorOperators.ZERO_EXTEND_S2I, INTS, 0))
                        .intoMemorySegment(ADDRESS_SPACE, (base + index * Integer.BYTES) & ADDRESS_MASK, ORDER);
                index += INTS.length();
            } while (index < end);
        }
    }

    public static void markInBitset(long rows, int count, long bitset, int tileCount) {
        for (int index = 0; index < count; index++) {
            int row = Memory.getInt(rows, index);
            if ((row & ~MARK) / Bitsets.BITS < tileCount) {
                Memory.putInt(rows, index, row | Bitsets.getBit(bitset, row & ~MARK) << 31);
            }
        }
    }

    /** Halves the sorted values of the row's tile until one vector compares the rest. */
    public static void markInList(long rows, int count, long starts, long values, int tileCount) {
        for (int index = 0; index < count; index++) {
            int row = Memory.getInt(rows, index);
            int tile = (row & ~MARK) / Bitsets.BITS;
            if (tile < tileCount) {
                int from = Memory.getInt(starts, tile);
                int length = Memory.getInt(starts, tile + 1) - from;
                for (; length > COMPARED_VALUES; length -= length >>> 1) {
                    int half = length >>> 1;
                    from += half & ~(((char) row - Memory.getChar(values, from + half)) >> 31);
                }
                long address = (values + (long) from * Character.BYTES) & ADDRESS_MASK;
                int lane = ShortVector.fromMemorySegment(SHORTS, ADDRESS_SPACE, address, ORDER)
                        .eq((short) row)
                        .firstTrue();
                Memory.putInt(rows, index, row | ((lane - length) & MARK));
            }
        }
    }

    /**
     * Searches at least one sorted run.
     *
     * @param stride 2 if {@code bounds} has the first and last row of each run, and 1 for runs of a single row
     */
    public static void markInRuns(long rows, int count, long bounds, int runCount, int stride) {
        for (int index = 0; index < count; index++) {
            int row = Memory.getInt(rows, index) & ~MARK;
            int floor = 0;
            for (int length = runCount; length > 1; length -= length >>> 1) {
                int half = (length >>> 1) * stride;
                floor += half & ~((row - Memory.getInt(bounds, floor + half)) >> 31);
            }
            int distances = (row - Memory.getInt(bounds, floor)) | (Memory.getInt(bounds, floor + stride - 1) - row);
            Memory.putInt(rows, index, Memory.getInt(rows, index) | (~distances & MARK));
        }
    }

    /** Compares every row with each of a few unsorted {@code members}. */
    public static void markEqualRows(long rows, int count, long members, int memberCount) {
        for (long offset = 0; offset < (long) count * Integer.BYTES; offset += INTS.vectorByteSize()) {
            long address = (rows + offset) & ADDRESS_MASK;
            IntVector vector = IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, address, ORDER);
            IntVector marked = vector.or(MARK);
            for (int index = 0; index < memberCount; index++) {
                vector = vector.blend(marked, vector.eq(Memory.getInt(members, index)));
            }
            vector.intoMemorySegment(ADDRESS_SPACE, address, ORDER);
        }
    }

    /** Keeps the marked or the unmarked rows, clears the marks, and returns the new count. */
    public static int retainRows(long rows, int count, boolean isMarked) {
        int inversion = isMarked ? 0 : MARK;
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int row = Memory.getInt(rows, index);
            Memory.putInt(rows, keptCount & ~MARK, row & ~MARK);
            keptCount += (row ^ inversion) >>> 31;
        }
        return keptCount;
    }

    /** Keeps the rows whose offset in their tile has its bit set in {@code bitset}, and returns the new count. */
    public static int retainOffsets(long rows, int count, long bitset) {
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int row = Memory.getInt(rows, index);
            Memory.putInt(rows, keptCount & ~MARK, row);
            keptCount += Bitsets.getBit(bitset, (char) row);
        }
        return keptCount;
    }

    /** Keeps one copy of each row, and returns the new count. {@code allocator} returns the address of that many bytes, for a hash table. */
    public static int removeDuplicates(long rows, int count, LongUnaryOperator allocator) {
        int shift = Integer.numberOfLeadingZeros(4 * count);
        int slotMask = -1 >>> shift;
        long table = allocator.applyAsLong((slotMask + 1L) * Integer.BYTES);
        for (int slot = 0; slot <= slotMask; slot++) {
            Memory.putInt(table, slot, MARK);
        }
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int row = Memory.getInt(rows, index);
            int slot = (row * 0x9E3779B9) >>> shift;
            while (Memory.getInt(table, slot) != MARK && Memory.getInt(table, slot) != row) {
                slot = (slot + 1) & slotMask;
            }
            Memory.putInt(rows, keptCount, row);
            keptCount += Memory.getInt(table, slot) >>> 31;
            Memory.putInt(table, slot, row);
        }
        return keptCount;
    }

    public static void setBits(long bitset, long rows, int count) {
        for (int index = 0; index < count; index++) {
            Bitsets.setBit(bitset, Memory.getInt(rows, index));
        }
    }

    /** Returns how many rows have their bit set in {@code words}. */
    public static int countMembers(long rows, int count, long bitset) {
        int memberCount = 0;
        for (int index = 0; index < count; index++) {
            int row = Memory.getInt(rows, index);
            memberCount += Bitsets.getBit(bitset, row);
        }
        return memberCount;
    }
}
