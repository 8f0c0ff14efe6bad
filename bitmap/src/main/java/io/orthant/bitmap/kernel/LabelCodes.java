package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.OFFSET_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;
import static io.orthant.bitmap.kernel.ValueArrays.BYTES;
import static io.orthant.bitmap.kernel.ValueArrays.LONGS;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Turns disjoint bitsets of a span into an 8-bit code per row, without a branch that depends on the rows. Step n, counted down to 1, adds a
 * bitset to the union of the earlier ones, and flips that union in one binary digit. So the rows of step n get the Gray code of n.
 */
public final class LabelCodes {
    public static final int DIGIT_COUNT = Byte.SIZE;

    /** With so many bitsets at once, the loop has few instructions per cache miss, and more misses overlap. */
    public static final int BLOCK_STEPS = 8;

    public static final int MAX_STEP = (1 << DIGIT_COUNT) - BLOCK_STEPS;

    /** Keeps the digits in different sets of the L1 cache. */
    public static final int DIGIT_STRIDE = Bitsets.MAX_SPAN_TILES * Bitsets.BYTES + 5 * Bitsets.ALIGNMENT;

    private LabelCodes() {}

    public static int getCode(int step) {
        return step ^ step >>> 1;
    }

    /**
     * Runs {@link #BLOCK_STEPS} steps from {@code firstStep} down, which is a multiple of that number, with {@code bitsets} in this order.
     * Returns whether a row of {@code audience} was in the union already.
     */
    public static boolean addBitsets(
            long union, long digits, int firstStep, long[] bitsets, long audience, int tileCount) {
        long bitset0 = bitsets[0] & ADDRESS_MASK;
        long bitset1 = bitsets[1] & ADDRESS_MASK;
        long bitset2 = bitsets[2] & ADDRESS_MASK;
        long bitset3 = bitsets[3] & ADDRESS_MASK;
        long bitset4 = bitsets[4] & ADDRESS_MASK;
        long bitset5 = bitsets[5] & ADDRESS_MASK;
        long bitset6 = bitsets[6] & ADDRESS_MASK;
        long bitset7 = bitsets[7] & ADDRESS_MASK;
        long lowDigits = digits & ADDRESS_MASK;
        long highDigit = (digits + (long) Integer.numberOfTrailingZeros(firstStep) * DIGIT_STRIDE) & ADDRESS_MASK;
        LongVector overlaps = LongVector.zero(LONGS);
        for (int offset = 0;
                offset < (tileCount & Bitsets.SPAN_MASK) * Bitsets.BYTES;
                offset = (offset + LONGS.vectorByteSize()) & OFFSET_MASK) {
            LongVector earlierRows =
                    LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, (union & ADDRESS_MASK) + offset, ORDER);
            LongVector rows = LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, bitset0 + offset, ORDER);
            LongVector sharedRows = rows.and(earlierRows);
            LongVector union0 = rows.or(earlierRows);
            rows = LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, bitset1 + offset, ORDER);
            sharedRows = rows.and(union0).or(sharedRows);
            LongVector union1 = rows.or(union0);
            rows = LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, bitset2 + offset, ORDER);
            sharedRows = rows.and(union1).or(sharedRows);
            LongVector union2 = rows.or(union1);
            rows = LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, bitset3 + offset, ORDER);
            sharedRows = rows.and(union2).or(sharedRows);
            LongVector union3 = rows.or(union2);
            rows = LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, bitset4 + offset, ORDER);
            sharedRows = rows.and(union3).or(sharedRows);
            LongVector union4 = rows.or(union3);
            rows = LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, bitset5 + offset, ORDER);
            sharedRows = rows.and(union4).or(sharedRows);
            LongVector union5 = rows.or(union4);
            rows = LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, bitset6 + offset, ORDER);
            sharedRows = rows.and(union5).or(sharedRows);
            LongVector union6 = rows.or(union5);
            rows = LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, bitset7 + offset, ORDER);
            sharedRows = rows.and(union6).or(sharedRows);
            LongVector union7 = rows.or(union6);
            overlaps = sharedRows
                    .and(LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, (audience & ADDRESS_MASK) + offset, ORDER))
                    .or(overlaps);
            union7.intoMemorySegment(ADDRESS_SPACE, (union & ADDRESS_MASK) + offset, ORDER);
            LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, highDigit + offset, ORDER)
                    .lanewise(XOR, union0)
                    .intoMemorySegment(ADDRESS_SPACE, highDigit + offset, ORDER);
            LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, lowDigits + offset, ORDER)
                    .lanewise(XOR, union1)
                    .lanewise(XOR, union3)
                    .lanewise(XOR, union5)
                    .lanewise(XOR, union7)
                    .intoMemorySegment(ADDRESS_SPACE, lowDigits + offset, ORDER);
            LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, lowDigits + DIGIT_STRIDE + offset, ORDER)
                    .lanewise(XOR, union2)
                    .lanewise(XOR, union6)
                    .intoMemorySegment(ADDRESS_SPACE, lowDigits + DIGIT_STRIDE + offset, ORDER);
            LongVector.fromMemorySegment(LONGS, ADDRESS_SPACE, lowDigits + 2L * DIGIT_STRIDE + offset, ORDER)
                    .lanewise(XOR, union4)
                    .intoMemorySegment(ADDRESS_SPACE, lowDigits + 2L * DIGIT_STRIDE + offset, ORDER);
        }
        return overlaps.reduceLanes(VectorOperators.OR) != 0;
    }

    /** Increments the 32-bit count of the code of each listed row. The first two of a row's {@code rowBytes} are its row in the tile. */
    public static void countRows(long counts, long codes, long rows, int rowCount, int rowBytes) {
        for (long row = rows, end = rows + (long) rowCount * rowBytes; row != end; row += rowBytes) {
            int code = Byte.toUnsignedInt(Memory.getByte(codes + Memory.getChar(row)));
            Memory.putInt(counts, code, Memory.getInt(counts, code) + 1);
        }
    }

    /** Writes the code of each row of a tile to {@code codes}. {@code digits} is that tile of the lowest digit. */
    public static void writeCodes(long codes, long digits) {
        for (int row = 0; row < Bitsets.BITS; row = (row + BYTES.length()) & OFFSET_MASK) {
            long words = digits + (row >>> 3);
            ByteVector rowCodes = ByteVector.zero(BYTES);
            for (int digit = 0; digit < DIGIT_COUNT; digit++) {
                long word = ValueArrays.getWord(words, digit * (DIGIT_STRIDE / Long.BYTES));
                rowCodes = rowCodes.add((byte) (1 << digit), VectorMask.fromLong(BYTES, word));
            }
            rowCodes.intoMemorySegment(ADDRESS_SPACE, (codes & ADDRESS_MASK) + row, ORDER);
        }
    }
}
