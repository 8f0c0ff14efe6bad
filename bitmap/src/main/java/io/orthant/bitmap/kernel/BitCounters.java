package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.SPECIES;
import static io.orthant.bitmap.kernel.Bitsets.VECTOR_BYTES;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;
import static jdk.incubator.vector.VectorOperators.XOR;

import jdk.incubator.vector.LongVector;

/**
 * One counter per row, stored as one bitset per binary digit. All addresses are those of row 0.
 *
 * @param digits the lowest of {@code digitCount} digits, at least two, that lie {@code digitStride} bytes apart
 * @param overflow has a bit for each counter that has ever overflowed
 */
public record BitCounters(long digits, long digitStride, int digitCount, long overflow) {
    public static final int ADDEND_COUNT = 4;

    /** Adds {@link #ADDEND_COUNT} bitsets to a tile. Carry-save adders leave one carry for the higher digits. */
    public void addBitsets(int tile, long[] addends) {
        long addend0 = addends[0] & ADDRESS_MASK;
        long addend1 = addends[1] & ADDRESS_MASK;
        long addend2 = addends[2] & ADDRESS_MASK;
        long addend3 = addends[3] & ADDRESS_MASK;
        long onesAddress = (digits + (long) tile * Bitsets.BYTES) & ADDRESS_MASK;
        long twosAddress = (onesAddress + digitStride) & ADDRESS_MASK;
        long overflowAddress = (overflow + (long) tile * Bitsets.BYTES) & ADDRESS_MASK;
        for (int offset = 0; offset < Bitsets.BYTES; offset += VECTOR_BYTES) {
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

    /** Adds one bitset to a tile, with the weight of {@code firstDigit}. */
    void addToDigit(int tile, long addend, int firstDigit) {
        for (int offset = 0; offset < Bitsets.BYTES; offset += VECTOR_BYTES) {
            long position = (long) tile * Bitsets.BYTES + offset;
            LongVector carry =
                    LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, (addend + offset) & ADDRESS_MASK, ORDER);
            for (int index = firstDigit; index < digitCount; index++) {
                long address = (digits + index * digitStride + position) & ADDRESS_MASK;
                LongVector digit = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, address, ORDER);
                digit.lanewise(XOR, carry).intoMemorySegment(ADDRESS_SPACE, address, ORDER);
                carry = digit.and(carry);
            }
            long address = (overflow + position) & ADDRESS_MASK;
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, address, ORDER)
                    .or(carry)
                    .intoMemorySegment(ADDRESS_SPACE, address, ORDER);
        }
    }

    /** Increments the counter of each row of a {@link RowLists list}. */
    public void addRows(long rows, int count) {
        for (int index = 0; index < count; index++) {
            incrementDigit(Memory.getInt(rows, index), 0);
        }
    }

    void incrementDigit(int row, int firstDigit) {
        int carry = 1 << row;
        for (int digit = firstDigit; digit < digitCount && carry != 0; digit++) {
            int word = Memory.getInt(digits + digit * digitStride, row >>> 5);
            Memory.putInt(digits + digit * digitStride, row >>> 5, word ^ carry);
            carry &= word;
        }
        if (carry != 0) {
            Bitsets.setBit(overflow, row);
        }
    }
}
