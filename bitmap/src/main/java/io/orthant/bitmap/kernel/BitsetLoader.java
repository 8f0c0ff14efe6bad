package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.SPECIES;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_MASK;
import static io.orthant.bitmap.kernel.Memory.ADDRESS_SPACE;
import static io.orthant.bitmap.kernel.Memory.ORDER;

import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Pulls mapped bitsets into the cache at the full bandwidth of a core. For one thread.
 *
 * <p>Java has no prefetch instruction, and ordinary loads keep only as many cache lines in flight as fit the processor's
 * reorder buffer. So these loops spend one instruction per line, on several streams. A loop that also computes reads
 * memory at half that speed (journal/evaluator.md).
 */
public final class BitsetLoader {
    /** Eight streams were no faster. */
    private static final int MAX_STREAMS = 4;

    /** 128 bitsets are 1 MiB, a typical L2 cache. */
    private static final int RECENT_BITS = 7;

    /** Lets the queries of a shared pass skip what an earlier one loaded. */
    private final long[] recentBitsets = new long[1 << RECENT_BITS];

    private final long[] streams = new long[MAX_STREAMS];
    private int streamCount;

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private long sink;

    public void add(long bitset) {
        int slot = (int) ((bitset * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - RECENT_BITS));
        if (recentBitsets[slot] != bitset) {
            recentBitsets[slot] = bitset;
            streams[streamCount++] = bitset;
            if (streamCount == MAX_STREAMS) {
                flush();
            }
        }
    }

    public void flush() {
        if (streamCount > 0) {
            Arrays.fill(streams, streamCount, MAX_STREAMS, streams[0]);
            sink |= loadStreams(streams);
            streamCount = 0;
        }
    }

    /** Forgets the pending bitsets, whose files may be unmapped from now on. */
    public void reset() {
        streamCount = 0;
    }

    private static long loadStreams(long[] streams) {
        long stream0 = streams[0] & ADDRESS_MASK;
        long stream1 = streams[1] & ADDRESS_MASK;
        long stream2 = streams[2] & ADDRESS_MASK;
        long stream3 = streams[3] & ADDRESS_MASK;
        LongVector union = LongVector.zero(SPECIES);
        for (int offset = 0; offset < Bitsets.BYTES; offset += Bitsets.ALIGNMENT) {
            union = LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream0 + offset, ORDER)
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream1 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream2 + offset, ORDER))
                    .or(LongVector.fromMemorySegment(SPECIES, ADDRESS_SPACE, stream3 + offset, ORDER))
                    .or(union);
        }
        return union.reduceLanes(VectorOperators.OR);
    }
}
