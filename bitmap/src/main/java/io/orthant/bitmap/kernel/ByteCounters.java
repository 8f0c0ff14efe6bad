package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Buffers increments of {@code target} in one byte per row. A carry between the digits of {@link BitCounters} costs a
 * mispredicted branch.
 *
 * @param bytes the address that the byte of row 0 would have
 */
public record ByteCounters(long bytes, BitCounters target) {
    /** A mask must fit a long. */
    private static final VectorSpecies<Byte> BYTES =
            ByteVector.SPECIES_PREFERRED.length() > Long.SIZE ? ByteVector.SPECIES_512 : ByteVector.SPECIES_PREFERRED;

    public void clearTiles(int fromTile, int tileCount) {
        Bitsets.clear(bytes + (long) fromTile * Bitsets.BITS, tileCount * Byte.SIZE);
    }

    /** Increments the counter of each row of a {@link RowLists list}. */
    public void addRows(long rows, int count) {
        for (int index = addUntilWrap(rows, 0, count); index < count; index = addUntilWrap(rows, index + 1, count)) {
            target.incrementDigit(Memory.getInt(rows, index), Byte.SIZE);
        }
    }

    /** Adds the bytes of {@code tile} to the target, and overwrites one bitset at {@code block}. */
    public void flushTile(int tile, long block) {
        for (int digit = 0; digit < Byte.SIZE && digit <= target.digitCount(); digit++) {
            // All bits above the target's digits mean an overflow.
            int mask = (digit == target.digitCount() ? -1 : 1) << digit;
            testBytes(block, bytes + (long) tile * Bitsets.BITS, (byte) mask);
            target.addToDigit(tile, block, digit);
        }
    }

    /** Returns the index of the first row whose byte wraps around, or {@code count}. */
    private int addUntilWrap(long rows, int fromIndex, int count) {
        long base = bytes;
        for (int index = fromIndex; index < count; index++) {
            long address = base + Memory.getInt(rows, index);
            int sum = Memory.getByte(address) + 1;
            Memory.putByte(address, sum);
            if (sum == 0) {
                return index;
            }
        }
        return count;
    }

    /** Writes a bitset of the rows whose byte has a bit of {@code mask}. */
    private static void testBytes(long bitset, long tileBytes, byte mask) {
        for (int row = 0; row < Bitsets.BITS; row += BYTES.length()) {
            long bits = ByteVector.fromMemorySegment(BYTES, ADDRESS_SPACE, (tileBytes & ADDRESS_MASK) + row, ORDER)
                    .and(mask)
                    .compare(VectorOperators.NE, (byte) 0)
                    .toLong();
            Memory.putLong(bitset + (row >>> 3), bits);
        }
    }
}
