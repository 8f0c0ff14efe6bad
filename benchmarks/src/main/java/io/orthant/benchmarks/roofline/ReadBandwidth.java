package io.orthant.benchmarks.roofline;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Measures how fast memory is read, which no evaluator of dense bitmaps can beat. */
public final class ReadBandwidth {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
    private static final int STREAM_COUNT = 8;

    /** Far more than any cache. */
    private static final long MAX_BYTES = 2L << 30;

    /** Several, so that a fast core takes over the work of a slow one. */
    private static final int BLOCKS_PER_CORE = 8;

    /** Not a power of two, which would map all streams to the same cache sets. */
    private static final long BLOCK_BYTES = 20_000_000;

    /** The first rounds run before the loop is compiled. */
    private static final int ROUND_COUNT = 20;

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private static volatile long sink;

    private ReadBandwidth() {}

    /** Returns the bytes per nanosecond, or GB/s, of one thread, with one sequential stream or with eight, whichever is more. */
    public static double measure(List<MemorySegment> files) {
        return Math.max(measure(files, ReadBandwidth::readOneStream), measure(files, ReadBandwidth::readStreams));
    }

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

    private static double measure(List<MemorySegment> files, ToLongFunction<MemorySegment> reader) {
        long byteCount = 0;
        long start = System.nanoTime();
        for (int index = 0; index < files.size() && byteCount < MAX_BYTES; index++) {
            sink = reader.applyAsLong(files.get(index));
            byteCount += files.get(index).byteSize();
        }
        return (double) byteCount / (double) (System.nanoTime() - start);
    }

    private static long readOneStream(MemorySegment file) {
        LongVector union = LongVector.zero(SPECIES);
        for (long offset = 0;
                offset <= file.byteSize() - SPECIES.vectorByteSize();
                offset += SPECIES.vectorByteSize()) {
            union = union.or(LongVector.fromMemorySegment(SPECIES, file, offset, ByteOrder.nativeOrder()));
        }
        return union.reduceLanes(VectorOperators.OR);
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
