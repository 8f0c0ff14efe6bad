package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;

import io.orthant.bitmap.IdInterval;
import java.util.function.LongUnaryOperator;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * Operations on unsorted lists of 32-bit rows in scratch memory, given by address and count. A list of <em>marks</em> has 0 or 1
 * for each row. Marking neither branches on a match nor writes rows, so the cache misses of many rows and operands overlap.
 */
public final class RowLists {
    private static final int NO_ROW = -1;

    private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_PREFERRED;
    private static final VectorSpecies<Short> HALF_SHORTS =
            SHORTS.withShape(VectorShape.forBitSize(INTS.vectorBitSize() / 2));
    private static final int COMPARED_VALUES = Math.min(SHORTS.length(), Integer.SIZE);

    /** The values that a search compares usually lie in two cache lines, at most this far from its first guess. */
    private static final int PREFETCH_MARGIN = 16;

    /** Of 64 words. With so many that are not zero, the loop over the bits of a word is often mispredicted. */
    private static final int MIN_DENSE_WORDS = 40;

    private RowLists() {}

    /**
     * Writes the rows of the tiles {@code [fromTile, toTile)} of a list of 16-bit values, which {@code starts} and {@code ends} index by
     * tile. Returns their count.
     */
    public static int expandList(long rows, long starts, long ends, long values, int fromTile, int toTile) {
        int count = 0;
        for (int tile = fromTile; tile < toTile; tile++) {
            IntVector firstRow = IntVector.broadcast(INTS, tile * Bitsets.BITS);
            int start = Memory.getInt(starts, tile);
            int length = Memory.getInt(ends, tile) - start;
            long source = values + (long) start * Character.BYTES;
            long target = rows + (long) count * Integer.BYTES;
            long index = 0;
            do {
                firstRow.or(ShortVector.fromMemorySegment(
                                        HALF_SHORTS,
                                        ADDRESS_SPACE,
                                        (source + index * Character.BYTES) & ADDRESS_MASK,
                                        ORDER)
                                .convertShape(VectorOperators.ZERO_EXTEND_S2I, INTS, 0))
                        .intoMemorySegment(ADDRESS_SPACE, (target + index * Integer.BYTES) & ADDRESS_MASK, ORDER);
                index += INTS.length();
            } while (index < length);
            count += length;
        }
        return count;
    }

    /** Writes the rows of the set bits of contiguous bitsets, whose first bit stands for {@code firstRow}, and returns their count. */
    public static int expandBitsets(long rows, long bitsets, int tileCount, int firstRow) {
        return expandWords(rows, bitsets, bitsets, tileCount * Bitsets.WORDS, firstRow);
    }

    /** Like {@link #expandBitsets}, for the intersection of two operands with a multiple of 64 words. The rows ascend, and need the padding of scratch memory. */
    public static int expandWords(long rows, long bitsets, long otherBitsets, int wordCount, int firstRow) {
        int count = 0;
        for (int firstWord = 0; firstWord < wordCount; firstWord += Long.SIZE) {
            long words = (bitsets + (long) firstWord * Long.BYTES) & ADDRESS_MASK;
            long otherWords = (otherBitsets + (long) firstWord * Long.BYTES) & ADDRESS_MASK;
            long nonZeroWords = 0;
            for (int index = 0; index < Long.SIZE; index += Bitsets.SPECIES.length()) {
                nonZeroWords |= LongVector.fromMemorySegment(
                                        Bitsets.SPECIES, ADDRESS_SPACE, words + (long) index * Long.BYTES, ORDER)
                                .and(LongVector.fromMemorySegment(
                                        Bitsets.SPECIES, ADDRESS_SPACE, otherWords + (long) index * Long.BYTES, ORDER))
                                .compare(VectorOperators.NE, 0L)
                                .toLong()
                        << index;
            }
            if (Bitsets.COMPRESSES_VECTORS && Long.bitCount(nonZeroWords) >= MIN_DENSE_WORDS) {
                count += expandDenseWords(
                        rows + (long) count * Integer.BYTES, words, otherWords, firstRow + firstWord * Long.SIZE);
                continue;
            }
            for (; nonZeroWords != 0; nonZeroWords &= nonZeroWords - 1) {
                int index = Long.numberOfTrailingZeros(nonZeroWords);
                long word = ValueArrays.getWord(words, index) & ValueArrays.getWord(otherWords, index);
                do {
                    Memory.putInt(
                            rows,
                            count++,
                            firstRow + (firstWord + index) * Long.SIZE + Long.numberOfTrailingZeros(word));
                    word &= word - 1;
                } while (word != 0);
            }
        }
        return count;
    }

    /** Expands 64 words without a branch that depends on them. */
    private static int expandDenseWords(long rows, long words, long otherWords, int firstRow) {
        IntVector laneRows = IntVector.broadcast(INTS, firstRow).addIndex(1);
        long end = rows;
        for (int index = 0; index < Long.SIZE; index = (index + 1) & Bitsets.OFFSET_MASK) {
            long word = ValueArrays.getWord(words, index) & ValueArrays.getWord(otherWords, index);
            for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
                long bits = word >>> lane & (1L << INTS.length()) - 1;
                laneRows.compress(VectorMask.fromLong(INTS, bits))
                        .intoMemorySegment(ADDRESS_SPACE, end & ADDRESS_MASK, ORDER);
                laneRows = laneRows.add(INTS.length());
                end += (long) Long.bitCount(bits) * Integer.BYTES;
            }
        }
        return (int) ((end - rows) / Integer.BYTES);
    }

    public static void copyRows(long target, long rows, int count) {
        for (int index = 0; index < count; index++) {
            Memory.putInt(target, index, Memory.getInt(rows, index));
        }
    }

    /** Writes whole vectors, so it needs the padding of scratch memory. */
    public static void clearMarks(long marks, int count) {
        for (long offset = 0; offset < (long) count * Integer.BYTES; offset += INTS.vectorByteSize()) {
            IntVector.zero(INTS).intoMemorySegment(ADDRESS_SPACE, (marks + offset) & ADDRESS_MASK, ORDER);
        }
    }

    /** Marks the rows that remain in {@code subset}, which is a copy that filters have shortened. */
    public static void markSubset(long rows, long marks, int count, long subset, int subsetCount) {
        for (int index = 0, subsetIndex = 0; index < count && subsetIndex < subsetCount; index++) {
            int isEqual = ((Memory.getInt(rows, index) ^ Memory.getInt(subset, subsetIndex)) - 1) >>> 31;
            Memory.putInt(marks, index, Memory.getInt(marks, index) | isEqual);
            subsetIndex += isEqual;
        }
    }

    /** Marks the rows that {@link #markSubset} would not. It reads the element after {@code subset}. */
    public static void markComplement(long rows, long marks, int count, long subset, int subsetCount) {
        for (int index = 0, subsetIndex = 0; index < count; index++) {
            int isEqual = ((Memory.getInt(rows, index) ^ Memory.getInt(subset, subsetIndex)) - 1) >>> 31;
            isEqual &= (subsetIndex - subsetCount) >>> 31;
            Memory.putInt(marks, index, Memory.getInt(marks, index) | (isEqual ^ 1));
            subsetIndex += isEqual;
        }
    }

    /** Adds {@code weight} to the sum of each marked row, and clears the marks. */
    public static void addMarks(long[] sums, long marks, long weight) {
        for (int index = 0; index < sums.length; index++) {
            sums[index] += weight & -Memory.getInt(marks, index);
            Memory.putInt(marks, index, 0);
        }
    }

    public static void markInBitset(long rows, long marks, int count, long bitset, int tileCount) {
        for (int index = 0; index < count; index++) {
            int row = Memory.getInt(rows, index);
            if (row >>> IdInterval.CHUNK_BITS < tileCount) {
                Memory.putInt(marks, index, Memory.getInt(marks, index) | Bitsets.getBit(bitset, row));
            }
        }
    }

    /**
     * Loads the values around which {@link #markInList} starts for each row. This loop is short enough for many cache misses to overlap. The
     * result only keeps the JIT from removing the loads.
     */
    public static int prefetchSearches(long rows, int count, long starts, long ends, long values, int tileCount) {
        int sum = 0;
        for (int index = 0; index < count; index++) {
            int row = Memory.getInt(rows, index);
            int tile = Math.min(row >>> IdInterval.CHUNK_BITS, tileCount - 1);
            int from = Memory.getInt(starts, tile);
            int length = Memory.getInt(ends, tile) - from;
            int guess = ((char) row * length) >>> IdInterval.CHUNK_BITS;
            // The clamps have no branch.
            int first = guess - PREFETCH_MARGIN;
            int excess = guess + PREFETCH_MARGIN - length;
            sum += Memory.getChar(values, from + (first & ~(first >> 31)))
                    + Memory.getChar(values, from + length + (excess & excess >> 31));
        }
        return sum;
    }

    /**
     * Finds the values around the row's in its tile, and compares them as one vector. Two interpolations find them if the values are
     * spread evenly, and read one or two cache lines. Otherwise a binary search does.
     */
    public static void markInList(
            long rows, long marks, int count, long starts, long ends, long values, int tileCount) {
        for (int index = 0; index < count; index++) {
            int row = Memory.getInt(rows, index);
            int tile = row >>> IdInterval.CHUNK_BITS;
            if (tile >= tileCount) {
                continue;
            }
            int value = (char) row;
            int from = Memory.getInt(starts, tile);
            int length = Memory.getInt(ends, tile) - from;
            if (length > COMPARED_VALUES) {
                int guess = (value * length) >>> IdInterval.CHUNK_BITS;
                guess += (int)
                        (((long) (value - Memory.getChar(values, from + guess)) * length) >> IdInterval.CHUNK_BITS);
                // The clamps and the test have no branch, since the JIT would compile one for each.
                int first = guess - COMPARED_VALUES / 2;
                first &= ~(first >> 31);
                int excess = first + COMPARED_VALUES - length;
                first -= excess & ~(excess >> 31);
                int isBefore = (value - Memory.getChar(values, from + first)) & -first;
                int isAfter = (Memory.getChar(values, from + first + COMPARED_VALUES - 1) - value) & excess;
                if ((isBefore | isAfter) >= 0) {
                    from += first;
                    length = COMPARED_VALUES;
                }
            }
            for (; length > COMPARED_VALUES; length -= length >>> 1) {
                int half = length >>> 1;
                from += half & ~((value - Memory.getChar(values, from + half)) >> 31);
            }
            long address = (values + (long) from * Character.BYTES) & ADDRESS_MASK;
            int lane = ShortVector.fromMemorySegment(SHORTS, ADDRESS_SPACE, address, ORDER)
                    .eq((short) row)
                    .firstTrue();
            Memory.putInt(marks, index, Memory.getInt(marks, index) | (lane - length) >>> 31);
        }
    }

    /**
     * Searches at least one sorted run.
     *
     * @param stride 2 if {@code bounds} has the first and last row of each run, and 1 for runs of a single row
     */
    public static void markInRuns(long rows, long marks, int count, long bounds, int runCount, int stride) {
        for (int index = 0; index < count; index++) {
            int row = Memory.getInt(rows, index);
            int floor = 0;
            for (int length = runCount; length > 1; length -= length >>> 1) {
                int half = (length >>> 1) * stride;
                floor += half & ~((row - Memory.getInt(bounds, floor + half)) >> 31);
            }
            int distances = (row - Memory.getInt(bounds, floor)) | (Memory.getInt(bounds, floor + stride - 1) - row);
            Memory.putInt(marks, index, Memory.getInt(marks, index) | ~distances >>> 31);
        }
    }

    /** Keeps the marked or the unmarked rows, clears the marks, and returns the new count. */
    public static int retainRows(long rows, long marks, int count, boolean isMarked) {
        int inversion = isMarked ? 0 : 1;
        int keptCount = 0;
        int index = 0;
        for (; Bitsets.COMPRESSES_VECTORS && index <= count - INTS.length(); index += INTS.length()) {
            long offset = (long) index * Integer.BYTES;
            VectorMask<Integer> kept = IntVector.fromMemorySegment(
                            INTS, ADDRESS_SPACE, (marks + offset) & ADDRESS_MASK, ORDER)
                    .compare(VectorOperators.NE, inversion);
            IntVector.fromMemorySegment(INTS, ADDRESS_SPACE, (rows + offset) & ADDRESS_MASK, ORDER)
                    .compress(kept)
                    .intoMemorySegment(ADDRESS_SPACE, (rows + (long) keptCount * Integer.BYTES) & ADDRESS_MASK, ORDER);
            IntVector.zero(INTS).intoMemorySegment(ADDRESS_SPACE, (marks + offset) & ADDRESS_MASK, ORDER);
            keptCount += kept.trueCount();
        }
        for (; index < count; index++) {
            Memory.putInt(rows, keptCount & Integer.MAX_VALUE, Memory.getInt(rows, index));
            keptCount += Memory.getInt(marks, index) ^ inversion;
            Memory.putInt(marks, index, 0);
        }
        return keptCount;
    }

    /** Marks the rows for which {@code filter} has the bit {@code row & rowMask}. */
    public static void markInFilter(long rows, long marks, int count, long filter, int rowMask) {
        for (int index = 0; index < count; index++) {
            Memory.putInt(
                    marks,
                    index,
                    Memory.getInt(marks, index) | Bitsets.getBit(filter, Memory.getInt(rows, index) & rowMask));
        }
    }

    /** Copies the rows that {@link #markInFilter} would mark, which should be few, and their indexes. Returns their count. */
    public static int selectInFilter(long subset, long indexes, long rows, int count, long filter, int rowMask) {
        int subsetCount = 0;
        for (int index = 0; index < count; index++) {
            int row = Memory.getInt(rows, index);
            if (Bitsets.getBit(filter, row & rowMask) != 0) {
                Memory.putInt(subset, subsetCount, row);
                Memory.putInt(indexes, subsetCount++, index);
            }
        }
        return subsetCount;
    }

    /** Adds each of {@code count} marks to the mark of {@code target} at its index. */
    public static void copyMarks(long target, long indexes, long marks, int count) {
        for (int position = 0; position < count; position++) {
            int index = Memory.getInt(indexes, position);
            Memory.putInt(target, index, Memory.getInt(target, index) | Memory.getInt(marks, position));
        }
    }

    /** Keeps one copy of each row, and returns the new count. {@code allocator} returns the address of that many bytes, for a hash table. */
    public static int removeDuplicates(long rows, int count, LongUnaryOperator allocator) {
        int shift = Integer.numberOfLeadingZeros(4 * count);
        int slotMask = -1 >>> shift;
        long table = allocator.applyAsLong((slotMask + 1L) * Integer.BYTES);
        for (int slot = 0; slot <= slotMask; slot++) {
            Memory.putInt(table, slot, NO_ROW);
        }
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            int row = Memory.getInt(rows, index);
            int slot = (row * 0x9E3779B9) >>> shift;
            while (Memory.getInt(table, slot) != NO_ROW && Memory.getInt(table, slot) != row) {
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
