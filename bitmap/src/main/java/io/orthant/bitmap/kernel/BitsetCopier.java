package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.SPECIES;
import static io.orthant.bitmap.kernel.Bitsets.VECTOR_BYTES;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;

public final class BitsetCopier {
    private long[] sources = new long[64];
    private long[] targets = new long[64];
    private int count;

    public void add(long source, long target) {
        if (count == sources.length) {
            sources = Arrays.copyOf(sources, 2 * count);
            targets = Arrays.copyOf(targets, 2 * count);
        }
        sources[count] = source;
        targets[count++] = target;
    }

    public void flush() {
        for (int from = 0; from < count; ) {
            int remaining = count - from;
            if (remaining == 1) {
                copyOne(sources, targets, from);
                from += 1;
            } else if (remaining == 2) {
                copyTwo(sources, targets, from);
                from += 2;
            } else if (remaining == 3 || remaining == 5 || remaining == 6) {
                copyThree(sources, targets, from);
                from += 3;
            } else {
                copyFour(sources, targets, from);
                from += 4;
            }
        }
        count = 0;
    }

    public void reset() {
        count = 0;
    }

    private static void copyOne(long[] sources, long[] targets, int from) {
        long source0 = sources[from + 0] & ADDRESS_MASK;
        long target0 = targets[from + 0] & ADDRESS_MASK;
        for (long offset = 0; offset < Bitsets.BYTES; offset += VECTOR_BYTES) {
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, source0 + offset, ORDER)
                    .intoMemorySegment(ADDRESS_SPACE, target0 + offset, ORDER);
        }
    }

    private static void copyTwo(long[] sources, long[] targets, int from) {
        long source0 = sources[from + 0] & ADDRESS_MASK;
        long target0 = targets[from + 0] & ADDRESS_MASK;
        long source1 = sources[from + 1] & ADDRESS_MASK;
        long target1 = targets[from + 1] & ADDRESS_MASK;
        for (long offset = 0; offset < Bitsets.BYTES; offset += VECTOR_BYTES) {
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, source0 + offset, ORDER)
                    .intoMemorySegment(ADDRESS_SPACE, target0 + offset, ORDER);
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, source1 + offset, ORDER)
                    .intoMemorySegment(ADDRESS_SPACE, target1 + offset, ORDER);
        }
    }

    private static void copyThree(long[] sources, long[] targets, int from) {
        long source0 = sources[from + 0] & ADDRESS_MASK;
        long target0 = targets[from + 0] & ADDRESS_MASK;
        long source1 = sources[from + 1] & ADDRESS_MASK;
        long target1 = targets[from + 1] & ADDRESS_MASK;
        long source2 = sources[from + 2] & ADDRESS_MASK;
        long target2 = targets[from + 2] & ADDRESS_MASK;
        for (long offset = 0; offset < Bitsets.BYTES; offset += VECTOR_BYTES) {
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, source0 + offset, ORDER)
                    .intoMemorySegment(ADDRESS_SPACE, target0 + offset, ORDER);
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, source1 + offset, ORDER)
                    .intoMemorySegment(ADDRESS_SPACE, target1 + offset, ORDER);
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, source2 + offset, ORDER)
                    .intoMemorySegment(ADDRESS_SPACE, target2 + offset, ORDER);
        }
    }

    private static void copyFour(long[] sources, long[] targets, int from) {
        long source0 = sources[from + 0] & ADDRESS_MASK;
        long target0 = targets[from + 0] & ADDRESS_MASK;
        long source1 = sources[from + 1] & ADDRESS_MASK;
        long target1 = targets[from + 1] & ADDRESS_MASK;
        long source2 = sources[from + 2] & ADDRESS_MASK;
        long target2 = targets[from + 2] & ADDRESS_MASK;
        long source3 = sources[from + 3] & ADDRESS_MASK;
        long target3 = targets[from + 3] & ADDRESS_MASK;
        for (long offset = 0; offset < Bitsets.BYTES; offset += VECTOR_BYTES) {
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, source0 + offset, ORDER)
                    .intoMemorySegment(ADDRESS_SPACE, target0 + offset, ORDER);
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, source1 + offset, ORDER)
                    .intoMemorySegment(ADDRESS_SPACE, target1 + offset, ORDER);
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, source2 + offset, ORDER)
                    .intoMemorySegment(ADDRESS_SPACE, target2 + offset, ORDER);
            LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, source3 + offset, ORDER)
                    .intoMemorySegment(ADDRESS_SPACE, target3 + offset, ORDER);
        }
    }
}
