package io.orthant.bitmap.rows;

import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/** A growable block of native memory. Forks share the block until one of them moves to another. */
final class NativeBuffer {
    private static final int CACHE_LINE_BYTES = 64;
    private static final int TRANSFER_BYTES = 1 << 16;

    private final NativeHeap heap;
    private long block;
    private long capacity;

    NativeBuffer(NativeHeap heap) {
        this.heap = heap;
    }

    NativeBuffer fork() {
        NativeBuffer fork = new NativeBuffer(heap);
        if (block != 0) {
            heap.retain(block);
            fork.block = block;
            fork.capacity = capacity;
        }
        return fork;
    }

    void release() {
        if (block != 0) {
            heap.release(block);
        }
        block = 0;
        capacity = 0;
    }

    /** Returns the start of a cache line. */
    long getAddress() {
        return alignAddress(block);
    }

    long getCapacity() {
        return capacity;
    }

    /** Makes room for {@code addedBytes} after the first {@code usedBytes}. */
    void reserveBytes(long usedBytes, long addedBytes) {
        if (usedBytes + addedBytes > capacity) {
            reallocate(usedBytes, usedBytes + Math.max(addedBytes, usedBytes / 4 + CACHE_LINE_BYTES));
        }
    }

    /** Moves the first {@code usedBytes} to an unshared block. */
    void reallocate(long usedBytes, long newCapacity) {
        long newBlock = newCapacity == 0 ? 0 : heap.allocate(newCapacity + CACHE_LINE_BYTES);
        Native.copy(alignAddress(newBlock), getAddress(), usedBytes);
        release();
        block = newBlock;
        capacity = newCapacity;
    }

    void writeBytes(DataOutput output, long fromOffset, long toOffset) throws IOException {
        byte[] bytes = new byte[(int) Math.min(TRANSFER_BYTES, toOffset - fromOffset)];
        for (long offset = fromOffset; offset < toOffset; offset += bytes.length) {
            int length = (int) Math.min(bytes.length, toOffset - offset);
            Memory.read(getAddress() + offset, bytes, 0, length);
            output.write(bytes, 0, length);
        }
    }

    /** Appends what {@link #writeBytes} wrote for the same offsets. */
    void readBytes(DataInput input, long fromOffset, long toOffset) throws IOException {
        reserveBytes(fromOffset, toOffset - fromOffset);
        byte[] bytes = new byte[(int) Math.min(TRANSFER_BYTES, toOffset - fromOffset)];
        for (long offset = fromOffset; offset < toOffset; offset += bytes.length) {
            int length = (int) Math.min(bytes.length, toOffset - offset);
            input.readFully(bytes, 0, length);
            Native.write(getAddress() + offset, bytes, 0, length);
        }
    }

    private static long alignAddress(long address) {
        return (address + CACHE_LINE_BYTES - 1) & -CACHE_LINE_BYTES;
    }
}
