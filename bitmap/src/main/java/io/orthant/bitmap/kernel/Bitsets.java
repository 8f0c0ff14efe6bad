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

    /** The most contiguous bitsets per operand that a {@link BitsetUnion} or a {@link FusedPass} takes. More gain nothing. */
    public static final int MAX_SPAN_TILES = 4;

    /** A read-only span of bitsets without members. */
    public static final long EMPTY =
            Arena.global().allocate((long) MAX_SPAN_TILES * BYTES, ALIGNMENT).address();

    /** Changes no valid tile count, but bounds a loop for the JIT, which compiles it better (journal/evaluator.md). */
    static final int SPAN_MASK = 2 * MAX_SPAN_TILES - 1;

    /**
     * Changes no offset in a span, but keeps the JIT from unrolling a loop that applies it to each next one. A long body would spill vectors to
     * the stack (journal/pass-costs.md).
     */
    static final int OFFSET_MASK = (1 << 20) - 1;

    static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
    static final int VECTOR_BYTES = SPECIES.vectorByteSize();

    /** The JIT compiles the compression and expansion of a vector only for AVX2 and AVX-512. Elsewhere a scalar loop is faster. */
    static final boolean COMPRESSES_VECTORS = VECTOR_BYTES >= 32 && "amd64".equals(System.getProperty("os.arch"));

    private static final int VECTOR_BITS = VECTOR_BYTES * Byte.SIZE;

    /** A loop of its own fills the inner vectors of a run with this many bits, such as one of the known users. */
    private static final int MIN_LONG_RUN_BITS = 2_048;

    /** The index of each lane's first bit in a vector. */
    private static final long[] LANE_STARTS =
            LongVector.zero(SPECIES).addIndex(Long.SIZE).toArray();

    private Bitsets() {}

    /** Clears {@code tileCount} contiguous bitsets. */
    public static void clear(long target, int tileCount) {
        for (int tile = 0; tile < tileCount; tile++) {
            fill(target + (long) tile * BYTES, 0);
        }
    }

    /** Sets every word of {@code target} to {@code word}. */
    public static void fill(long target, long word) {
        LongVector words = LongVector.broadcast(SPECIES, word);
        for (int offset = 0; offset < BYTES; offset += VECTOR_BYTES) {
            words.intoMemorySegment(ADDRESS_SPACE, (target & ADDRESS_MASK) + offset, ORDER);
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

    /** One carry-save adder halves the population counts; see {@link #count}. */
    public static int countIntersection(long left, long right) {
        LongVector ones = LongVector.zero(SPECIES);
        LongVector counts = ones;
        for (int offset = 0; offset < BYTES; offset += 2 * VECTOR_BYTES) {
            long leftAddress = (left & ADDRESS_MASK) + offset;
            long rightAddress = (right & ADDRESS_MASK) + offset;
            LongVector bits0 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, leftAddress, ORDER)
                    .and(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, rightAddress, ORDER));
            LongVector bits1 = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, leftAddress + VECTOR_BYTES, ORDER)
                    .and(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, rightAddress + VECTOR_BYTES, ORDER));
            LongVector sum = bits0.lanewise(VectorOperators.XOR, bits1);
            counts = bits0.and(bits1)
                    .or(sum.and(ones))
                    .lanewise(VectorOperators.BIT_COUNT)
                    .add(counts);
            ones = sum.lanewise(VectorOperators.XOR, ones);
        }
        return (int)
                ones.lanewise(VectorOperators.BIT_COUNT).add(counts).add(counts).reduceLanes(VectorOperators.ADD);
    }

    // Single bits are accessed in 32-bit words: sorted values then depend on each other half as often as with 64.

    /** Returns 1 if the bit of {@code value} is set, otherwise 0. */
    public static int getBit(long bitset, int value) {
        return Memory.getInt(bitset, value >>> 5) >>> value & 1;
    }

    public static void clearBit(long bitset, int value) {
        Memory.putInt(bitset, value >>> 5, Memory.getInt(bitset, value >>> 5) & ~(1 << value));
    }

    public static void flipBit(long bitset, int value) {
        Memory.putInt(bitset, value >>> 5, Memory.getInt(bitset, value >>> 5) ^ 1 << value);
    }

    public static void setBit(long bitset, int value) {
        Memory.putInt(bitset, value >>> 5, Memory.getInt(bitset, value >>> 5) | 1 << value);
    }

    /**
     * Sets the bits of {@code count} runs, each a first and a last 32-bit row, in the contiguous bitsets of the rows from
     * {@code firstRow} through {@code lastRow}. Every run must overlap those. Each iteration fills one vector of one run, since
     * the end of an inner loop per short run would be mispredicted.
     */
    public static void setRuns(long bitsets, int firstRow, int lastRow, long bounds, int count) {
        LongVector ones = LongVector.broadcast(SPECIES, -1L);
        LongVector zero = LongVector.zero(SPECIES);
        LongVector laneStarts = LongVector.fromArray(SPECIES, LANE_STARTS, 0);
        for (int index = 0, filledBits = 0; index < 2 * count; ) {
            int runStart = Math.max(Memory.getInt(bounds, index), firstRow) - firstRow;
            int vectorStart = (runStart & -VECTOR_BITS) + filledBits;
            long first = runStart - (long) vectorStart;
            long last = Math.min(Memory.getInt(bounds, index + 1), lastRow) - (long) firstRow - vectorStart;
            LongVector lowZeros =
                    LongVector.broadcast(SPECIES, first).sub(laneStarts).max(zero);
            LongVector highZeros = LongVector.broadcast(SPECIES, Long.SIZE - 1 - last)
                    .add(laneStarts)
                    .max(zero);
            long address = (bitsets + (vectorStart >>> 3)) & ADDRESS_MASK;
            ones.lanewise(VectorOperators.LSHL, lowZeros)
                    .and(ones.lanewise(VectorOperators.LSHR, highZeros))
                    .blend(zero, lowZeros.or(highZeros).compare(VectorOperators.GT, Long.SIZE - 1L))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, address, ORDER))
                    .intoMemorySegment(ADDRESS_SPACE, address, ORDER);
            if (last >= MIN_LONG_RUN_BITS) {
                int innerCount = (int) (last / VECTOR_BITS) - 1;
                for (int inner = 1; inner <= innerCount; inner++) {
                    ones.intoMemorySegment(ADDRESS_SPACE, address + (long) inner * VECTOR_BYTES, ORDER);
                }
                filledBits += innerCount * VECTOR_BITS;
            }
            int continuationMask = (int) (VECTOR_BITS - 1 - last) >> 31;
            filledBits = (filledBits + VECTOR_BITS) & continuationMask;
            index += 2 & ~continuationMask;
        }
    }
}
