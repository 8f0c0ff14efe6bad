package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.SPECIES;
import static io.orthant.bitmap.kernel.Bitsets.VECTOR_BYTES;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.LongVector;

/**
 * One counter per row, stored as one bitset per binary digit. All addresses are those of the first row.
 *
 * @param digits the lowest of {@code digitCount} digits, at least two, that lie {@code digitStride} bytes apart
 * @param overflow has a bit for each counter that has ever overflowed
 */
public record BitCounters(long digits, long digitStride, int digitCount, long overflow) {
    public static final int ADDEND_COUNT = 4;

    private static final int MAX_SHORT_DIGITS = 4;

    /**
     * Adds {@link #ADDEND_COUNT} addends, each {@code tileCount} contiguous bitsets. Carry-save adders leave one carry for the
     * higher digits.
     */
    public void addBitsets(long[] addends, int tileCount) {
        long addend0 = addends[0] & ADDRESS_MASK;
        long addend1 = addends[1] & ADDRESS_MASK;
        long addend2 = addends[2] & ADDRESS_MASK;
        long addend3 = addends[3] & ADDRESS_MASK;
        long onesAddress = digits & ADDRESS_MASK;
        long twosAddress = (onesAddress + digitStride) & ADDRESS_MASK;
        long overflowAddress = overflow & ADDRESS_MASK;
        for (int offset = 0; offset < (tileCount & Bitsets.SPAN_MASK) * Bitsets.BYTES; offset += VECTOR_BYTES) {
            LongVector bits0 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, addend0 + offset, ORDER);
            LongVector bits1 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, addend1 + offset, ORDER);
            LongVector bits2 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, addend2 + offset, ORDER);
            LongVector bits3 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, addend3 + offset, ORDER);
            LongVector ones = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, onesAddress + offset, ORDER);
            LongVector twos = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, twosAddress + offset, ORDER);
            LongVector sum = bits0.lanewise(XOR, bits1);
            LongVector carry0 = bits0.and(bits1).or(sum.and(ones));
            ones = sum.lanewise(XOR, ones);
            sum = bits2.lanewise(XOR, bits3);
            LongVector carry1 = bits2.and(bits3).or(sum.and(ones));
            sum.lanewise(XOR, ones).intoMemorySegment(ADDRESS_SPACE, onesAddress + offset, ORDER);
            sum = carry0.lanewise(XOR, carry1);
            LongVector carry = carry0.and(carry1).or(sum.and(twos));
            sum.lanewise(XOR, twos).intoMemorySegment(ADDRESS_SPACE, twosAddress + offset, ORDER);
            long address = twosAddress + offset;
            for (int index = 2; index < digitCount; index++) {
                address = (address + digitStride) & ADDRESS_MASK;
                LongVector digit = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, address, ORDER);
                digit.lanewise(XOR, carry).intoMemorySegment(ADDRESS_SPACE, address, ORDER);
                carry = digit.and(carry);
            }
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, overflowAddress + offset, ORDER)
                    .or(carry)
                    .intoMemorySegment(ADDRESS_SPACE, overflowAddress + offset, ORDER);
        }
    }

    /** Adds a number to each counter of {@code tileCount} tiles. The numbers are stored like the counters, with their own stride. */
    public void addNumbers(long addend, long addendStride, int addendDigitCount, int tileCount) {
        if (Math.max(digitCount, addendDigitCount) <= MAX_SHORT_DIGITS) {
            addShortNumbers(addend, addendStride, addendDigitCount, tileCount);
        } else {
            addLongNumbers(addend, addendStride, addendDigitCount, tileCount);
        }
    }

    /** Each digit has a load instruction of its own, since inner loops over the digits keep few cache lines in flight. */
    private void addShortNumbers(long addend, long addendStride, int addendDigitCount, int tileCount) {
        long addend0 = addend & ADDRESS_MASK;
        long addend1 = (addendDigitCount > 1 ? addend + addendStride : Bitsets.EMPTY) & ADDRESS_MASK;
        long addend2 = (addendDigitCount > 2 ? addend + 2 * addendStride : Bitsets.EMPTY) & ADDRESS_MASK;
        long addend3 = (addendDigitCount > 3 ? addend + 3 * addendStride : Bitsets.EMPTY) & ADDRESS_MASK;
        long digit0 = digits & ADDRESS_MASK;
        long digit1 = (digits + digitStride) & ADDRESS_MASK;
        long digit2 = (digits + 2 * digitStride) & ADDRESS_MASK;
        long digit3 = (digits + 3 * digitStride) & ADDRESS_MASK;
        long overflowAddress = overflow & ADDRESS_MASK;
        int counterDigitCount = digitCount;
        for (int offset = 0;
                offset < (tileCount & Bitsets.SPAN_MASK) * Bitsets.BYTES;
                offset = (offset + VECTOR_BYTES) & Bitsets.OFFSET_MASK) {
            LongVector bits = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, addend0 + offset, ORDER);
            LongVector digit = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit0 + offset, ORDER);
            digit.lanewise(XOR, bits).intoMemorySegment(ADDRESS_SPACE, digit0 + offset, ORDER);
            LongVector carry = digit.and(bits);
            bits = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, addend1 + offset, ORDER);
            digit = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit1 + offset, ORDER);
            LongVector sum = digit.lanewise(XOR, bits);
            sum.lanewise(XOR, carry).intoMemorySegment(ADDRESS_SPACE, digit1 + offset, ORDER);
            carry = digit.and(bits).or(sum.and(carry));
            bits = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, addend2 + offset, ORDER);
            if (counterDigitCount > 2) {
                digit = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit2 + offset, ORDER);
                sum = digit.lanewise(XOR, bits);
                sum.lanewise(XOR, carry).intoMemorySegment(ADDRESS_SPACE, digit2 + offset, ORDER);
                carry = digit.and(bits).or(sum.and(carry));
            } else {
                carry = carry.or(bits);
            }
            bits = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, addend3 + offset, ORDER);
            if (counterDigitCount > 3) {
                digit = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digit3 + offset, ORDER);
                sum = digit.lanewise(XOR, bits);
                sum.lanewise(XOR, carry).intoMemorySegment(ADDRESS_SPACE, digit3 + offset, ORDER);
                carry = digit.and(bits).or(sum.and(carry));
            } else {
                carry = carry.or(bits);
            }
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, overflowAddress + offset, ORDER)
                    .or(carry)
                    .intoMemorySegment(ADDRESS_SPACE, overflowAddress + offset, ORDER);
        }
    }

    private void addLongNumbers(long addend, long addendStride, int addendDigitCount, int tileCount) {
        int commonCount = Math.min(digitCount, addendDigitCount);
        for (int offset = 0; offset < (tileCount & Bitsets.SPAN_MASK) * Bitsets.BYTES; offset += VECTOR_BYTES) {
            long address = (digits + offset) & ADDRESS_MASK;
            long addendAddress = (addend + offset) & ADDRESS_MASK;
            LongVector carry = LongVector.zero(SPECIES);
            for (int index = 0; index < commonCount; index++) {
                LongVector digit = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, address, ORDER);
                LongVector bits = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, addendAddress, ORDER);
                LongVector sum = digit.lanewise(XOR, bits);
                sum.lanewise(XOR, carry).intoMemorySegment(ADDRESS_SPACE, address, ORDER);
                carry = digit.and(bits).or(sum.and(carry));
                address = (address + digitStride) & ADDRESS_MASK;
                addendAddress = (addendAddress + addendStride) & ADDRESS_MASK;
            }
            for (int index = commonCount; index < digitCount; index++) {
                LongVector digit = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, address, ORDER);
                digit.lanewise(XOR, carry).intoMemorySegment(ADDRESS_SPACE, address, ORDER);
                carry = digit.and(carry);
                address = (address + digitStride) & ADDRESS_MASK;
            }
            for (int index = commonCount; index < addendDigitCount; index++) {
                carry = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, addendAddress, ORDER)
                        .or(carry);
                addendAddress = (addendAddress + addendStride) & ADDRESS_MASK;
            }
            long overflowAddress = (overflow + offset) & ADDRESS_MASK;
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, overflowAddress, ORDER)
                    .or(carry)
                    .intoMemorySegment(ADDRESS_SPACE, overflowAddress, ORDER);
        }
    }

    /** Increments the counter of each value of a {@link ValueLists list} in the first tile. Few carries pass the second digit. */
    public void addValues(long values, int count) {
        long ones = digits;
        long twos = digits + digitStride;
        for (int index = 0; index < count; index++) {
            int value = ValueLists.getValue(values, index);
            int wordIndex = value >>> 5;
            int carry = 1 << value;
            int word = Memory.getInt(ones, wordIndex);
            Memory.putInt(ones, wordIndex, word ^ carry);
            carry &= word;
            word = Memory.getInt(twos, wordIndex);
            Memory.putInt(twos, wordIndex, word ^ carry);
            carry &= word;
            if (carry != 0) {
                addCarry(wordIndex, carry);
            }
        }
    }

    private void addCarry(int wordIndex, int firstCarry) {
        int carry = firstCarry;
        for (int digit = 2; digit < digitCount; digit++) {
            int word = Memory.getInt(digits + digit * digitStride, wordIndex);
            Memory.putInt(digits + digit * digitStride, wordIndex, word ^ carry);
            carry &= word;
        }
        Memory.putInt(overflow, wordIndex, Memory.getInt(overflow, wordIndex) | carry);
    }

    /** Sets the counters of {@code tileCount} tiles to {@code value}, without an overflow. */
    public void resetTiles(long value, int tileCount) {
        Bitsets.clear(overflow, tileCount);
        for (int digit = 0; digit < digitCount; digit++) {
            for (int tile = 0; tile < tileCount; tile++) {
                Bitsets.fill(digits + digit * digitStride + (long) tile * Bitsets.BYTES, -(value >>> digit & 1));
            }
        }
    }

    /** Returns the counters that start {@code tileCount} tiles later. */
    public BitCounters skipTiles(int tileCount) {
        long offset = (long) tileCount * Bitsets.BYTES;
        return new BitCounters(digits + offset, digitStride, digitCount, overflow + offset);
    }
}
