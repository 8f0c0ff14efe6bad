package io.orthant.bitmap.kernel;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A stack of blocks of native memory, for one thread. It keeps the memory alive while it is reachable. */
public final class Scratch {
    /** The extra cache lines take the overrun of {@link ValueLists#copy}, and spread blocks over the L1 sets. */
    private static final int PADDING_BYTES = 5 * Bitsets.ALIGNMENT;

    /** Enough for a typical query in one allocation. */
    private static final int BLOCKS_PER_ALLOCATION = 8;

    private final List<MemorySegment> allocations = new ArrayList<>();
    private final int blockStride;
    private long[] addresses = new long[0];
    private int depth;

    /** Each block holds one bitset. */
    public Scratch() {
        this(1);
    }

    public Scratch(int bitsetsPerBlock) {
        blockStride = bitsetsPerBlock * Bitsets.BYTES + PADDING_BYTES;
    }

    /** Returns a block with undefined content. */
    public long push() {
        if (depth == addresses.length) {
            allocateBlocks();
        }
        return addresses[depth++];
    }

    /** Returns an empty bitset. */
    public long pushCleared() {
        long block = push();
        Bitsets.clear(block);
        return block;
    }

    public int getDepth() {
        return depth;
    }

    /** Releases the blocks that were pushed since {@link #getDepth} returned {@code earlierDepth}. */
    public void popTo(int earlierDepth) {
        depth = earlierDepth;
    }

    public void pop() {
        depth--;
    }

    private void allocateBlocks() {
        MemorySegment memory = Arena.ofAuto().allocate((long) BLOCKS_PER_ALLOCATION * blockStride, Bitsets.ALIGNMENT);
        allocations.add(memory);
        addresses = Arrays.copyOf(addresses, depth + BLOCKS_PER_ALLOCATION);
        for (int index = 0; index < BLOCKS_PER_ALLOCATION; index++) {
            addresses[depth + index] = memory.address() + (long) index * blockStride;
        }
    }
}
