package io.orthant.benchmarks.values;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;

/** Counts the bits of one byte per user in one sequential read. No query that reads as many bytes can be much faster. */
final class MemoryRead implements AutoCloseable {
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
    private final long byteCount;
    private final long address;

    MemoryRead(int userCount) {
        byteCount = (long) Math.ceilDiv(userCount, Bitsets.BYTES) * Bitsets.BYTES;
        address = (heap.allocate(byteCount + Bitsets.ALIGNMENT) + Bitsets.ALIGNMENT - 1) & -Bitsets.ALIGNMENT;
        Native.fill(address, byteCount, 1);
    }

    double measureMillis() {
        long startNanos = System.nanoTime();
        long bitCount = 0;
        for (long offset = 0; offset < byteCount; offset += Bitsets.BYTES) {
            bitCount += Bitsets.count(address + offset);
        }
        if (bitCount != byteCount) {
            throw new IllegalStateException("the read counted " + bitCount + " bits instead of " + byteCount);
        }
        return (double) (System.nanoTime() - startNanos) / 1e6;
    }

    @Override
    public void close() {
        heap.close();
    }
}
