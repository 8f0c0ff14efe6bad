package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.SPAN_MASK;
import static io.orthant.bitmap.kernel.Bitsets.SPECIES;
import static io.orthant.bitmap.kernel.Bitsets.VECTOR_BYTES;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;

/**
 * Unites bitsets straight from memory. For one thread.
 *
 * <p>With four or more streams per store this is as fast as only loading them, and it saves reading each a second time
 * from the L2 cache (journal/evaluator.md).
 */
public final class BitsetUnion {
    private static final int NARROW_STREAMS = 4;
    /** More addresses would not fit the registers. */
    private static final int WIDE_STREAMS = 8;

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
