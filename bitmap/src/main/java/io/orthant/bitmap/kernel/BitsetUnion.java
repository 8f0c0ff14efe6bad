package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.SPAN_MASK;
import static io.orthant.bitmap.kernel.Bitsets.SPECIES;
import static io.orthant.bitmap.kernel.Bitsets.VECTOR_BYTES;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Unites bitsets straight from memory. For one thread.
 *
 * <p>With four or more streams per store this is as fast as only loading them, and it saves reading each a second time
 * from the L2 cache (journal/evaluator.md).
 */
public final class BitsetUnion {
    /** More addresses would not fit the registers. */
    public static final int WIDE_STREAMS = 8;

    private static final int NARROW_STREAMS = 4;

    /** With a larger share of the vectors pending, reading all is as fast. */
    private static final double MAX_PENDING_SHARE = 0.7;

    /** The bytes of a bitset that one word of {@link #pendingMasks} covers. */
    private static final int MASKED_BYTES = Long.SIZE * VECTOR_BYTES;

    /** One bit for each vector of a span that has a candidate which no source has had so far. */
    private final long[] pendingMasks = new long[Bitsets.MAX_SPAN_TILES * Bitsets.BYTES / MASKED_BYTES];

    private long[] sources = new long[4 * WIDE_STREAMS];
    private int count;

    public void add(long bitset) {
        if (count + WIDE_STREAMS == sources.length) {
            sources = Arrays.copyOf(sources, 2 * sources.length);
        }
        sources[count++] = bitset;
    }

    public void reset() {
        count = 0;
    }

    /**
     * Overwrites {@code target} with the union of the sources, each {@code tileCount} contiguous bitsets. There must be one,
     * and only the first may be the target. Resets this union.
     */
    public void writeTo(long target, int tileCount) {
        // A repeated source is read from the L1 cache.
        Arrays.fill(sources, count, count + WIDE_STREAMS, sources[count - 1]);
        for (int from = 0; ; ) {
            int remainingCount = count - from;
            // A wide pass must not leave only one or two sources for the last.
            boolean isWide = remainingCount > NARROW_STREAMS
                    && (remainingCount <= WIDE_STREAMS || remainingCount > WIDE_STREAMS + 2);
            if (isWide) {
                uniteWide(target, sources, from, tileCount);
            } else {
                uniteNarrow(target, sources, from, tileCount);
            }
            from += (isWide ? WIDE_STREAMS : NARROW_STREAMS) - 1;
            if (from >= count - 1) {
                reset();
                return;
            }
            sources[from] = target;
        }
    }

    /**
     * Like {@link #writeTo}, but the result is defined only for the rows of {@code candidates}. It reads no further source at a vector whose
     * candidates the earlier ones have all had.
     */
    public void writeCandidates(long target, int tileCount, long candidates) {
        Arrays.fill(sources, count, count + WIDE_STREAMS, sources[count - 1]);
        int maskCount = tileCount * Bitsets.BYTES / MASKED_BYTES;
        Arrays.fill(pendingMasks, -1L);
        for (int from = 0; from < Math.max(1, count - 1); from += WIDE_STREAMS - 1) {
            int pendingCount = markPending(candidates, from == 0 ? Bitsets.EMPTY : target, maskCount);
            if (pendingCount > MAX_PENDING_SHARE * maskCount * Long.SIZE) {
                uniteWide(target, sources, from, tileCount);
            } else {
                for (int word = 0; word < maskCount; word++) {
                    uniteVectors(target, sources, from, (long) word * MASKED_BYTES, pendingMasks[word]);
                }
            }
            sources[from + WIDE_STREAMS - 1] = target;
        }
        reset();
    }

    /** Updates the first {@code maskCount} of {@link #pendingMasks}, and returns the number of their bits. */
    private int markPending(long candidates, long union, int maskCount) {
        int pendingCount = 0;
        for (int word = 0; word < maskCount; word++) {
            pendingMasks[word] = findPending(
                    candidates + (long) word * MASKED_BYTES, union + (long) word * MASKED_BYTES, pendingMasks[word]);
            pendingCount += Long.bitCount(pendingMasks[word]);
        }
        return pendingCount;
    }

    /** Returns those vectors of {@code vectorMask} in which {@code candidates} has a row that {@code union} lacks. */
    private static long findPending(long candidates, long union, long vectorMask) {
        long newMask = 0;
        for (long rest = vectorMask; rest != 0; rest &= rest - 1) {
            long offset = (Long.numberOfTrailingZeros(rest) & (Long.SIZE - 1L)) * VECTOR_BYTES;
            long lanes = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, (union & ADDRESS_MASK) + offset, ORDER)
                    .not()
                    .and(LongVector.fromMemorySegment(
                            SPECIES, ADDRESS_SPACE, (candidates & ADDRESS_MASK) + offset, ORDER))
                    .compare(VectorOperators.NE, 0L)
                    .toLong();
            newMask |= -lanes >> (Long.SIZE - 1) & rest & -rest;
        }
        return newMask;
    }

    /** Like {@link #uniteWide}, for the vectors of {@code vectorMask} from the byte {@code start} on. */
    private static void uniteVectors(long target, long[] sources, int from, long start, long vectorMask) {
        long stream0 = (sources[from] + start) & ADDRESS_MASK;
        long stream1 = (sources[from + 1] + start) & ADDRESS_MASK;
        long stream2 = (sources[from + 2] + start) & ADDRESS_MASK;
        long stream3 = (sources[from + 3] + start) & ADDRESS_MASK;
        long stream4 = (sources[from + 4] + start) & ADDRESS_MASK;
        long stream5 = (sources[from + 5] + start) & ADDRESS_MASK;
        long stream6 = (sources[from + 6] + start) & ADDRESS_MASK;
        long stream7 = (sources[from + 7] + start) & ADDRESS_MASK;
        long output = (target + start) & ADDRESS_MASK;
        for (long rest = vectorMask; rest != 0; rest &= rest - 1) {
            long offset = (Long.numberOfTrailingZeros(rest) & (Long.SIZE - 1L)) * VECTOR_BYTES;
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream0 + offset, ORDER)
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream1 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream2 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream3 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream4 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream5 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream6 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream7 + offset, ORDER))
                    .intoMemorySegment(ADDRESS_SPACE, output + offset, ORDER);
        }
    }

    private static void uniteNarrow(long target, long[] sources, int from, int tileCount) {
        long stream0 = sources[from] & ADDRESS_MASK;
        long stream1 = sources[from + 1] & ADDRESS_MASK;
        long stream2 = sources[from + 2] & ADDRESS_MASK;
        long stream3 = sources[from + 3] & ADDRESS_MASK;
        long output = target & ADDRESS_MASK;
        for (int offset = 0; offset < (tileCount & SPAN_MASK) * Bitsets.BYTES; offset += VECTOR_BYTES) {
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream0 + offset, ORDER)
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream1 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream2 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream3 + offset, ORDER))
                    .intoMemorySegment(ADDRESS_SPACE, output + offset, ORDER);
        }
    }

    private static void uniteWide(long target, long[] sources, int from, int tileCount) {
        long stream0 = sources[from] & ADDRESS_MASK;
        long stream1 = sources[from + 1] & ADDRESS_MASK;
        long stream2 = sources[from + 2] & ADDRESS_MASK;
        long stream3 = sources[from + 3] & ADDRESS_MASK;
        long stream4 = sources[from + 4] & ADDRESS_MASK;
        long stream5 = sources[from + 5] & ADDRESS_MASK;
        long stream6 = sources[from + 6] & ADDRESS_MASK;
        long stream7 = sources[from + 7] & ADDRESS_MASK;
        long output = target & ADDRESS_MASK;
        for (int offset = 0; offset < (tileCount & SPAN_MASK) * Bitsets.BYTES; offset += VECTOR_BYTES) {
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream0 + offset, ORDER)
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream1 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream2 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream3 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream4 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream5 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream6 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream7 + offset, ORDER))
                    .intoMemorySegment(ADDRESS_SPACE, output + offset, ORDER);
        }
    }
}
