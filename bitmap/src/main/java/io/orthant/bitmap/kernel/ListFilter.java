package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Copies those values of a {@linkplain ValueLists list} whose bit is set in the bitset of a tile. The neighbors in a sorted list fall into a
 * few windows of 1,024 bits, and one permutation looks up 32 of them in a window. A <em>summary</em> of the bitset, with one bit for eight rows,
 * has an eighth of the windows, but also passes the neighbors of its rows.
 *
 * <p>It reads up to 64 bytes after a list, and writes as many after the copied values.
 */
public final class ListFilter {
    /** The JIT compiles the permutation only for AVX-512. Elsewhere the scalar loop runs. */
    public static final boolean IS_VECTORIZED = Bitsets.COMPRESSES_VECTORS && Bitsets.VECTOR_BYTES == 64;

    private static final int SUMMARY_SHIFT = 3;
    public static final int SUMMARY_BYTES = Bitsets.BYTES >> SUMMARY_SHIFT;

    /** With fewer values, the windows of a bitset take longer than scalar code. */
    private static final int MIN_VECTORIZED_COUNT = 192;

    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_512;
    private static final VectorSpecies<Short> HALF_SHORTS = ShortVector.SPECIES_256;
    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_512;
    private static final int WORD_SHIFT = 4;
    private static final int WINDOW_WORDS = 2 * SHORTS.length();

    private ListFilter() {}

    /** Returns whether {@link #appendSortedMembers} uses vectors for {@code count} values. */
    public static boolean isVectorized(int count) {
        return IS_VECTORIZED && count >= MIN_VECTORIZED_COUNT;
    }

    /** Appends to the {@code targetCount} values at {@code target}, and returns the new count. The values must be sorted. */
    public static int appendSortedMembers(long target, int targetCount, long values, int count, long bitset) {
        return isVectorized(count)
                ? appendByWindows(target, targetCount, values, count, bitset, 0)
                : appendMembers(target, targetCount, values, count, bitset);
    }

    /** Like {@link #appendSortedMembers}, for values in any order, of which few should be members. They may lie at {@code target}. */
    public static int appendMembers(long target, int targetCount, long values, int count, long bitset) {
        int newCount = targetCount;
        for (int from = 0; from < count; from += Long.SIZE) {
            // A store for each value would have an address that depends on all earlier ones, and the next loads would
            // wait for it.
            long members = 0;
            int stepCount = Math.min(Long.SIZE, count - from + Byte.SIZE - 1) / Byte.SIZE;
            for (int step = 0; step < stepCount; step++) {
                long stepValues = values + (long) (from + step * Byte.SIZE) * Character.BYTES;
                int bits = 0;
                for (int index = 0; index < Byte.SIZE; index++) {
                    bits |= Bitsets.getBit(bitset, ValueLists.getValue(stepValues, index)) << index;
                }
                members |= (long) bits << (step * Byte.SIZE);
            }
            for (members &= -1L >>> Math.max(0, from + Long.SIZE - count); members != 0; members &= members - 1) {
                ValueLists.putValue(
                        target, newCount++, ValueLists.getValue(values, from + Long.numberOfTrailingZeros(members)));
            }
        }
        return newCount;
    }

    /** Only if {@link #IS_VECTORIZED}. */
    public static void writeSummary(long summary, long bitset) {
        for (int offset = 0; offset < Bitsets.BYTES; offset += Bitsets.ALIGNMENT) {
            ValueArrays.putWord(
                    summary,
                    offset / Bitsets.ALIGNMENT,
                    ByteVector.fromMemorySegment(
                                    ByteVector.SPECIES_512, ADDRESS_SPACE, (bitset & ADDRESS_MASK) + offset, ORDER)
                            .compare(VectorOperators.NE, (byte) 0)
                            .toLong());
        }
    }

    /** Like {@link #appendSortedMembers}, but also appends the values that share a byte of the bitset with a member. */
    public static int appendBySummary(long target, int targetCount, long values, int count, long summary) {
        return appendByWindows(target, targetCount, values, count, summary, SUMMARY_SHIFT);
    }

    private static int appendByWindows(long target, int targetCount, long values, int count, long bits, int shift) {
        int newCount = targetCount;
        for (int index = 0; index < count; index = (index + SHORTS.length()) & Bitsets.OFFSET_MASK) {
            int laneCount = Math.min(SHORTS.length(), count - index);
            int firstWord = Memory.getChar(values, index) >>> shift >>> WORD_SHIFT & -WINDOW_WORDS;
            int lastWord =
                    Memory.getChar(values, (index + laneCount - 1) & Bitsets.OFFSET_MASK) >>> shift >>> WORD_SHIFT;
            long address = (values & ADDRESS_MASK) + (long) index * Character.BYTES;
            ShortVector bitIndexes = ShortVector.fromMemorySegment(SHORTS, ADDRESS_SPACE, address, ORDER)
                    .lanewise(VectorOperators.LSHR, shift);
            ShortVector wordIndexes = bitIndexes.lanewise(VectorOperators.LSHR, WORD_SHIFT);
            long window = (bits & ADDRESS_MASK) + (long) firstWord * Short.BYTES;
            ShortVector words = wordIndexes.selectFrom(
                    ShortVector.fromMemorySegment(SHORTS, ADDRESS_SPACE, window, ORDER),
                    ShortVector.fromMemorySegment(SHORTS, ADDRESS_SPACE, window + SHORTS.vectorByteSize(), ORDER));
            for (int word = firstWord + WINDOW_WORDS;
                    word <= lastWord;
                    word = (word + WINDOW_WORDS) & Bitsets.OFFSET_MASK) {
                long next = (bits & ADDRESS_MASK) + (long) word * Short.BYTES;
                words = words.blend(
                        wordIndexes.selectFrom(
                                ShortVector.fromMemorySegment(SHORTS, ADDRESS_SPACE, next, ORDER),
                                ShortVector.fromMemorySegment(
                                        SHORTS, ADDRESS_SPACE, next + SHORTS.vectorByteSize(), ORDER)),
                        wordIndexes.compare(VectorOperators.GE, (short) word));
            }
            long members = words.lanewise(VectorOperators.LSHR, bitIndexes)
                            .and((short) 1)
                            .compare(VectorOperators.NE, (short) 0)
                            .toLong()
                    & ~(-1L << laneCount);
            // The first processors with AVX-512 compress no 16-bit lanes.
            for (int lane = 0; lane < SHORTS.length(); lane += INTS.length()) {
                long laneMembers = members >>> lane & (1L << INTS.length()) - 1;
                ShortVector.fromMemorySegment(
                                HALF_SHORTS, ADDRESS_SPACE, address + (long) lane * Character.BYTES, ORDER)
                        .convertShape(VectorOperators.ZERO_EXTEND_S2I, INTS, 0)
                        .compress(VectorMask.fromLong(INTS, laneMembers))
                        .convertShape(VectorOperators.I2S, HALF_SHORTS, 0)
                        .intoMemorySegment(
                                ADDRESS_SPACE, (target + (long) newCount * Character.BYTES) & ADDRESS_MASK, ORDER);
                newCount += Long.bitCount(laneMembers);
            }
        }
        return newCount;
    }
}
