package io.orthant.benchmarks.roofline;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.IntStream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Measures how fast memory is read, which no evaluator of dense bitmaps can beat. */
final class ReadBandwidth {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
    private static final int STREAM_COUNT = 8;

    /** Several, so that a fast core takes over the work of a slow one. */
    private static final int BLOCKS_PER_CORE = 8;

    /** Not a power of two, which would map all streams to the same cache sets. */
    private static final long BLOCK_BYTES = 20_000_000;

    /** The first rounds run before the loop is compiled. */
    private static final int ROUND_COUNT = 20;

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private static volatile long sink;

    private ReadBandwidth() {}

    /** Returns the bytes per nanosecond that one thread per core reads from new memory, in the best of a few rounds. */
    static double measureAllCores() {
        try (Arena arena = Arena.ofShared()) {
            // The arena zeroes the memory, which maps its pages.
            List<MemorySegment> blocks = IntStream.range(
                            0, BLOCKS_PER_CORE * Runtime.getRuntime().availableProcessors())
                    .parallel()
                    .mapToObj(_ -> arena.allocate(BLOCK_BYTES, SPECIES.vectorByteSize()))
                    .toList();
            long minNanos = Long.MAX_VALUE;
            for (int round = 0; round < ROUND_COUNT; round++) {
                long start = System.nanoTime();
                sink = blocks.parallelStream()
                        .mapToLong(ReadBandwidth::readStreams)
                        .sum();
                minNanos = Math.min(minNanos, System.nanoTime() - start);
            }
            return (double) (blocks.size() * BLOCK_BYTES) / (double) minNanos;
        }
    }

    private static long readStreams(MemorySegment file) {
        long streamBytes = file.byteSize() / STREAM_COUNT & -SPECIES.vectorByteSize();
        LongVector union = LongVector.zero(SPECIES);
        for (long offset = 0; offset < streamBytes; offset += SPECIES.vectorByteSize()) {
            for (int stream = 0; stream < STREAM_COUNT; stream++) {
                union = union.or(LongVector.fromMemorySegment(
                        SPECIES, file, stream * streamBytes + offset, ByteOrder.nativeOrder()));
            }
        }
        return union.reduceLanes(VectorOperators.OR);
    }
}
