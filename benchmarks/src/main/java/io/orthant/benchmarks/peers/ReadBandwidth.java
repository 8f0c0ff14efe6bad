package io.orthant.benchmarks.peers;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import java.util.List;
import java.util.function.ToLongFunction;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Measures how fast one thread reads mapped files, which no evaluator of dense bitmaps can beat. */
final class ReadBandwidth {
    private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;
    private static final int STREAM_COUNT = 8;

    /** Far more than any cache. */
    private static final long MAX_BYTES = 2L << 30;

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private static volatile long sink;

    private ReadBandwidth() {}

    /** Returns the bytes per nanosecond, or GB/s, with one sequential stream or with eight, whichever is more. */
    static double measure(List<MemorySegment> files) {
        return Math.max(measure(files, ReadBandwidth::readOneStream), measure(files, ReadBandwidth::readStreams));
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
