package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.SPECIES;
import static io.orthant.bitmap.kernel.Bitsets.VECTOR_BYTES;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.LongVector;

/**
 * One small code per row, stored as one bitset per binary digit. The loops always read {@link #MAX_DIGITS} digits, and repeat the highest
 * one if there are fewer, which changes no comparison.
 *
 * @param digits the lowest of {@code digitCount} digits that lie {@code digitStride} bytes apart
 */
public record BitCodes(long digits, long digitStride, int digitCount) {
    /** A set of codes then fits a {@code long}. */
    public static final int MAX_DIGITS = 6;

    /** The codes that one call of {@link #selectCodes} compares. Their digits fill the registers of AVX-512. */
    public static final int CODES_PER_SCAN = 4;

    /** Without AVX-512, the loops have half as wide vectors, no instruction with three inputs, and too few registers for four codes. */
    public static final boolean HAS_WIDE_VECTORS = VECTOR_BYTES >= 64;

    /** Returns the codes from {@code tileCount} tiles later on. */
    public BitCodes skipTiles(int tileCount) {
        return new BitCodes(digits + (long) tileCount * Bitsets.BYTES, digitStride, digitCount);
    }

    public int getCode(int row) {
        int code = 0;
        for (int digit = 0; digit < digitCount; digit++) {
            code |= Bitsets.getBit(digits + digit * digitStride, row) << digit;
        }
        return code;
    }

    public void setCode(int row, int code) {
        for (int changed = code ^ getCode(row); changed != 0; changed &= changed - 1) {
            Bitsets.flipBit(digits + Integer.numberOfTrailingZeros(changed) * digitStride, row);
        }
    }

    /** Marks the rows whose code has its bit set in {@code codeSet}; see {@link RowLists}. */
    public void selectRows(long rows, long marks, int rowCount, long codeSet) {
        long digit0 = getDigit(0);
        long digit1 = getDigit(1);
        long digit2 = getDigit(2);
        long digit3 = getDigit(3);
        long digit4 = getDigit(4);
        long digit5 = getDigit(5);
        int codeMask = (1 << digitCount) - 1;
        for (int index = 0; index < rowCount; index++) {
            int row = Memory.getInt(rows, index);
            int code = Bitsets.getBit(digit0, row)
                    | Bitsets.getBit(digit1, row) << 1
                    | Bitsets.getBit(digit2, row) << 2
                    | Bitsets.getBit(digit3, row) << 3
                    | Bitsets.getBit(digit4, row) << 4
                    | Bitsets.getBit(digit5, row) << 5;
            Memory.putInt(marks, index, Memory.getInt(marks, index) | ((int) (codeSet >>> (code & codeMask)) & 1));
        }
    }

    /**
     * Writes the rows with a code from {@code first} through {@code last} to the {@code tileCount} contiguous bitsets at {@code target}.
     *
     * @param isWritten whether {@code target} keeps its earlier rows
     */
    public void selectInterval(long target, boolean isWritten, int tileCount, int first, int last) {
        long digit0 = getDigit(0) & ADDRESS_MASK;
        long digit1 = getDigit(1) & ADDRESS_MASK;
        long digit2 = getDigit(2) & ADDRESS_MASK;
        long digit3 = getDigit(3) & ADDRESS_MASK;
        long digit4 = getDigit(4) & ADDRESS_MASK;
        long digit5 = getDigit(5) & ADDRESS_MASK;
        long output = target & ADDRESS_MASK;
        LongVector first0 = LongVector.broadcast(SPECIES, invertDigit(first, 0));
        LongVector first1 = LongVector.broadcast(SPECIES, invertDigit(first, 1));
        LongVector first2 = LongVector.broadcast(SPECIES, invertDigit(first, 2));
        LongVector first3 = LongVector.broadcast(SPECIES, invertDigit(first, 3));
        LongVector first4 = LongVector.broadcast(SPECIES, invertDigit(first, 4));
        LongVector first5 = LongVector.broadcast(SPECIES, invertDigit(first, 5));
        LongVector last0 = LongVector.broadcast(SPECIES, invertDigit(last, 0));
        LongVector last1 = LongVector.broadcast(SPECIES, invertDigit(last, 1));
        LongVector last2 = LongVector.broadcast(SPECIES, invertDigit(last, 2));
        LongVector last3 = LongVector.broadcast(SPECIES, invertDigit(last, 3));
        LongVector last4 = LongVector.broadcast(SPECIES, invertDigit(last, 4));
        LongVector last5 = LongVector.broadcast(SPECIES, invertDigit(last, 5));
        for (int offset = 0; offset < (tileCount & Bitsets.SPAN_MASK) * Bitsets.BYTES; offset += VECTOR_BYTES) {
            LongVector bits0 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit0 + offset, ORDER);
            LongVector bits1 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit1 + offset, ORDER);
            LongVector bits2 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit2 + offset, ORDER);
            LongVector bits3 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit3 + offset, ORDER);
            LongVector bits4 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit4 + offset, ORDER);
            LongVector bits5 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit5 + offset, ORDER);
            // From the lowest digit up, each step is the majority of three inputs, and so one instruction of AVX-512.
            LongVector isAtLeast = bits0.or(first0);
            LongVector isAbove = bits0.and(last0);
            isAtLeast = bits1.or(isAtLeast).and(first1).or(bits1.and(isAtLeast));
            isAbove = bits1.or(isAbove).and(last1).or(bits1.and(isAbove));
            isAtLeast = bits2.or(isAtLeast).and(first2).or(bits2.and(isAtLeast));
            isAbove = bits2.or(isAbove).and(last2).or(bits2.and(isAbove));
            isAtLeast = bits3.or(isAtLeast).and(first3).or(bits3.and(isAtLeast));
            isAbove = bits3.or(isAbove).and(last3).or(bits3.and(isAbove));
            isAtLeast = bits4.or(isAtLeast).and(first4).or(bits4.and(isAtLeast));
            isAbove = bits4.or(isAbove).and(last4).or(bits4.and(isAbove));
            isAtLeast = bits5.or(isAtLeast).and(first5).or(bits5.and(isAtLeast));
            isAbove = bits5.or(isAbove).and(last5).or(bits5.and(isAbove));
            LongVector result = isAbove.not().and(isAtLeast);
            if (isWritten) {
                result = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, output + offset, ORDER)
                        .or(result);
            }
            result.intoMemorySegment(ADDRESS_SPACE, output + offset, ORDER);
        }
    }

    /** Like {@link #selectInterval}, for the one to {@link #CODES_PER_SCAN} codes whose bits are set in {@code codeSet}. */
    public void selectCodes(long target, boolean isWritten, int tileCount, long codeSet) {
        long digit0 = getDigit(0) & ADDRESS_MASK;
        long digit1 = getDigit(1) & ADDRESS_MASK;
        long digit2 = getDigit(2) & ADDRESS_MASK;
        long digit3 = getDigit(3) & ADDRESS_MASK;
        long digit4 = getDigit(4) & ADDRESS_MASK;
        long digit5 = getDigit(5) & ADDRESS_MASK;
        long output = target & ADDRESS_MASK;
        int codeCount = Long.bitCount(codeSet);
        int codeA = findCode(codeSet, 0);
        LongVector a0 = LongVector.broadcast(SPECIES, invertDigit(codeA, 0));
        LongVector a1 = LongVector.broadcast(SPECIES, invertDigit(codeA, 1));
        LongVector a2 = LongVector.broadcast(SPECIES, invertDigit(codeA, 2));
        LongVector a3 = LongVector.broadcast(SPECIES, invertDigit(codeA, 3));
        LongVector a4 = LongVector.broadcast(SPECIES, invertDigit(codeA, 4));
        LongVector a5 = LongVector.broadcast(SPECIES, invertDigit(codeA, 5));
        int codeB = findCode(codeSet, 1);
        LongVector b0 = LongVector.broadcast(SPECIES, invertDigit(codeB, 0));
        LongVector b1 = LongVector.broadcast(SPECIES, invertDigit(codeB, 1));
        LongVector b2 = LongVector.broadcast(SPECIES, invertDigit(codeB, 2));
        LongVector b3 = LongVector.broadcast(SPECIES, invertDigit(codeB, 3));
        LongVector b4 = LongVector.broadcast(SPECIES, invertDigit(codeB, 4));
        LongVector b5 = LongVector.broadcast(SPECIES, invertDigit(codeB, 5));
        int codeC = findCode(codeSet, 2);
        LongVector c0 = LongVector.broadcast(SPECIES, invertDigit(codeC, 0));
        LongVector c1 = LongVector.broadcast(SPECIES, invertDigit(codeC, 1));
        LongVector c2 = LongVector.broadcast(SPECIES, invertDigit(codeC, 2));
        LongVector c3 = LongVector.broadcast(SPECIES, invertDigit(codeC, 3));
        LongVector c4 = LongVector.broadcast(SPECIES, invertDigit(codeC, 4));
        LongVector c5 = LongVector.broadcast(SPECIES, invertDigit(codeC, 5));
        int codeD = findCode(codeSet, 3);
        LongVector d0 = LongVector.broadcast(SPECIES, invertDigit(codeD, 0));
        LongVector d1 = LongVector.broadcast(SPECIES, invertDigit(codeD, 1));
        LongVector d2 = LongVector.broadcast(SPECIES, invertDigit(codeD, 2));
        LongVector d3 = LongVector.broadcast(SPECIES, invertDigit(codeD, 3));
        LongVector d4 = LongVector.broadcast(SPECIES, invertDigit(codeD, 4));
        LongVector d5 = LongVector.broadcast(SPECIES, invertDigit(codeD, 5));
        for (int offset = 0;
                offset < (tileCount & Bitsets.SPAN_MASK) * Bitsets.BYTES;
                offset = (offset + VECTOR_BYTES) & Bitsets.OFFSET_MASK) {
            LongVector bits0 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit0 + offset, ORDER);
            LongVector bits1 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit1 + offset, ORDER);
            LongVector bits2 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit2 + offset, ORDER);
            LongVector bits3 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit3 + offset, ORDER);
            LongVector bits4 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit4 + offset, ORDER);
            LongVector bits5 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit5 + offset, ORDER);
            LongVector result = bits0.lanewise(XOR, a0)
                    .and(bits1.lanewise(XOR, a1))
                    .and(bits2.lanewise(XOR, a2))
                    .and(bits3.lanewise(XOR, a3))
                    .and(bits4.lanewise(XOR, a4))
                    .and(bits5.lanewise(XOR, a5));
            if (codeCount > 1) {
                result = bits0.lanewise(XOR, b0)
                        .and(bits1.lanewise(XOR, b1))
                        .and(bits2.lanewise(XOR, b2))
                        .and(bits3.lanewise(XOR, b3))
                        .and(bits4.lanewise(XOR, b4))
                        .and(bits5.lanewise(XOR, b5))
                        .or(result);
            }
            if (codeCount > 2) {
                result = bits0.lanewise(XOR, c0)
                        .and(bits1.lanewise(XOR, c1))
                        .and(bits2.lanewise(XOR, c2))
                        .and(bits3.lanewise(XOR, c3))
                        .and(bits4.lanewise(XOR, c4))
                        .and(bits5.lanewise(XOR, c5))
                        .or(result);
            }
            if (codeCount > 3) {
                result = bits0.lanewise(XOR, d0)
                        .and(bits1.lanewise(XOR, d1))
                        .and(bits2.lanewise(XOR, d2))
                        .and(bits3.lanewise(XOR, d3))
                        .and(bits4.lanewise(XOR, d4))
                        .and(bits5.lanewise(XOR, d5))
                        .or(result);
            }
            if (isWritten) {
                result = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, output + offset, ORDER)
                        .or(result);
            }
            result.intoMemorySegment(ADDRESS_SPACE, output + offset, ORDER);
        }
    }

    private long getDigit(int digit) {
        return digits + Math.min(digit, digitCount - 1) * digitStride;
    }

    /** Returns all ones if the digit of {@code code} is 0, and otherwise 0. */
    private long invertDigit(int code, int digit) {
        return (code >>> Math.min(digit, digitCount - 1) & 1) - 1L;
    }

    /** Returns the code with {@code rank} lower ones in {@code codeSet}, or the highest if there are fewer. */
    private static int findCode(long codeSet, int rank) {
        return Long.numberOfTrailingZeros(Long.expand(1L << Math.min(rank, Long.bitCount(codeSet) - 1), codeSet));
    }
}
