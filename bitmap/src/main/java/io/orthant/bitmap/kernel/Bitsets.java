package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;

import io.orthant.bitmap.IdInterval;
import java.lang.foreign.Arena;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Operations on bitsets of 65,536 bits, given by address.
 *
 * <p>No vector is passed to or returned from a method of this project: the JIT allocates every vector that crosses a call
 * which it happens not to inline.
 */
public final class Bitsets {
    public static final int BITS = 1 << IdInterval.CHUNK_BITS;
    public static final int BYTES = BITS / Byte.SIZE;
    public static final int WORDS = BITS / Long.SIZE;

    /** A cache line, so that no vector load spans two. */
    public static final int ALIGNMENT = 64;

    /** A read-only bitset with every bit set. */
    public static final long FULL =
            Arena.global().allocate(BYTES, ALIGNMENT).fill((byte) -1).address();

    /** The most contiguous bitsets per operand that a {@link BitsetUnion} or a {@link FusedPass} takes. More gain nothing. */
    public static final int MAX_SPAN_CHUNKS = 4;

    /** Changes no valid chunk count, but bounds a loop for the JIT, which compiles it better (journal/evaluator.md). */
    static final int SPAN_MASK = 2 * MAX_SPAN_CHUNKS - 1;

    static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
    static final int VECTOR_BYTES = SPECIES.vectorByteSize();

    private Bitsets() {}

    public static void clear(long target) {
        LongVector zero = LongVector.zero(SPECIES);
        for (int offset = 0; offset < BYTES; offset += VECTOR_BYTES) {
            zero.intoMemorySegment(ADDRESS_SPACE, (target & ADDRESS_MASK) + offset, ORDER);
        }
    }

    public static void copy(long target, long source) {
        for (int offset = 0; offset < BYTES; offset += VECTOR_BYTES) {
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, (source & ADDRESS_MASK) + offset, ORDER)
                    .intoMemorySegment(ADDRESS_SPACE, (target & ADDRESS_MASK) + offset, ORDER);
        }
    }

    public static void addAll(long target, long source) {
        for (int offset = 0; offset < BYTES; offset += VECTOR_BYTES) {
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, (target & ADDRESS_MASK) + offset, ORDER)
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, (source & ADDRESS_MASK) + offset, ORDER))
                    .intoMemorySegment(ADDRESS_SPACE, (target & ADDRESS_MASK) + offset, ORDER);
        }
    }

    public static void removeAll(long target, long source) {
        for (int offset = 0; offset < BYTES; offset += VECTOR_BYTES) {
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, (source & ADDRESS_MASK) + offset, ORDER)
                    .not()
                    .and(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, (target & ADDRESS_MASK) + offset, ORDER))
                    .intoMemorySegment(ADDRESS_SPACE, (target & ADDRESS_MASK) + offset, ORDER);
        }
    }

    /** A half adder per bit: leaves the sum in {@code digit} and the new carry in {@code carry}. */
    public static void addCarry(long digit, long carry) {
        for (int offset = 0; offset < BYTES; offset += VECTOR_BYTES) {
            long digitAddress = (digit & ADDRESS_MASK) + offset;
            long carryAddress = (carry & ADDRESS_MASK) + offset;
            LongVector digits = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, digitAddress, ORDER);
            LongVector carries = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, carryAddress, ORDER);
            digits.lanewise(VectorOperators.XOR, carries).intoMemorySegment(ADDRESS_SPACE, digitAddress, ORDER);
            digits.and(carries).intoMemorySegment(ADDRESS_SPACE, carryAddress, ORDER);
        }
    }

    /** Carry-save adders leave one population count per four vectors, since that takes ten instructions without AVX-512. */
    public static int count(long bitset) {
        LongVector ones = LongVector.zero(SPECIES);
        LongVector twos = ones;
        LongVector counts = ones;
        for (int offset = 0; offset < BYTES; offset += 4 * VECTOR_BYTES) {
            long address = (bitset & ADDRESS_MASK) + offset;
            LongVector bits0 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, address, ORDER);
            LongVector bits1 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, address + VECTOR_BYTES, ORDER);
            LongVector bits2 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, address + 2L * VECTOR_BYTES, ORDER);
            LongVector bits3 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, address + 3L * VECTOR_BYTES, ORDER);
            LongVector sum = bits0.lanewise(VectorOperators.XOR, bits1);
            LongVector carry0 = bits0.and(bits1).or(sum.and(ones));
            ones = sum.lanewise(VectorOperators.XOR, ones);
            sum = bits2.lanewise(VectorOperators.XOR, bits3);
            LongVector carry1 = bits2.and(bits3).or(sum.and(ones));
            ones = sum.lanewise(VectorOperators.XOR, ones);
            sum = carry0.lanewise(VectorOperators.XOR, carry1);
            counts = carry0.and(carry1)
                    .or(sum.and(twos))
                    .lanewise(VectorOperators.BIT_COUNT)
                    .add(counts);
            twos = sum.lanewise(VectorOperators.XOR, twos);
        }
        counts = twos.lanewise(VectorOperators.BIT_COUNT).add(counts).add(counts);
        counts = ones.lanewise(VectorOperators.BIT_COUNT).add(counts).add(counts);
        return (int) counts.reduceLanes(VectorOperators.ADD);
    }

    public static int countIntersection(long left, long right) {
        LongVector counts = LongVector.zero(SPECIES);
        for (int offset = 0; offset < BYTES; offset += VECTOR_BYTES) {
            counts = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, (left & ADDRESS_MASK) + offset, ORDER)
                    .and(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, (right & ADDRESS_MASK) + offset, ORDER))
                    .lanewise(VectorOperators.BIT_COUNT)
                    .add(counts);
        }
        return (int) counts.reduceLanes(VectorOperators.ADD);
    }

    public static int countIntersection(long bitset, long[] words) {
        LongVector counts = LongVector.zero(SPECIES);
        for (int index = 0; index < WORDS; index += SPECIES.length()) {
            long address = (bitset & ADDRESS_MASK) + (long) index * Long.BYTES;
            counts = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, address, ORDER)
                    .and(LongVector.fromArray(SPECIES, words, index))
                    .lanewise(VectorOperators.BIT_COUNT)
                    .add(counts);
        }
        return (int) counts.reduceLanes(VectorOperators.ADD);
    }

    // Single bits are accessed in 32-bit words: sorted values then depend on each other half as often as with 64.

    /** Returns 1 if the bit of {@code value} is set, otherwise 0. */
    public static int getBit(long bitset, int value) {
        return Memory.getInt(bitset, value >>> 5) >>> value & 1;
    }

    public static void setBit(long bitset, int value) {
        Memory.putInt(bitset, value >>> 5, Memory.getInt(bitset, value >>> 5) | 1 << value);
    }

    /** Overwrites the bit of {@code value} with {@code bit}, which is 0 or 1. */
    public static void putBit(long bitset, int value, int bit) {
        Memory.putInt(bitset, value >>> 5, (Memory.getInt(bitset, value >>> 5) & ~(1 << value)) | bit << value);
    }

    /** Sets the bits from {@code first} through {@code last}. */
    public static void setRange(long bitset, int first, int last) {
        long address = bitset + (long) (first >>> 6) * Long.BYTES;
        long lastAddress = bitset + (long) (last >>> 6) * Long.BYTES;
        long bits = Memory.getLong(address) | -1L << first;
        long oldLastWord = Memory.getLong(lastAddress);
        for (int count = (last >>> 6) - (first >>> 6); count > 0; count--) {
            Memory.putLong(address, bits);
            address += Long.BYTES;
            bits = -1L;
        }
        Memory.putLong(lastAddress, oldLastWord | (bits & -1L >>> ~last));
    }

    /** Writes the set values to {@code values} from {@code offset} on, in ascending order. */
    public static void copyValues(long bitset, char[] values, int offset) {
        int position = offset;
        for (int index = 0; index < WORDS; index++) {
            for (long word = Memory.getLong(bitset + (long) index * Long.BYTES); word != 0; word &= word - 1) {
                values[position++] = (char) (index * Long.SIZE + Long.numberOfTrailingZeros(word));
            }
        }
    }
}
