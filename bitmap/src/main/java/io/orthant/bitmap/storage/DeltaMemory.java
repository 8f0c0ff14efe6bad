package io.orthant.bitmap.storage;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The append-only memory of a heap delta: a few large arrays without references, which cost the garbage collector next
 * to nothing (journal/delta.md). An address is the index of an int, and 0 is null.
 *
 * <p>One thread writes while any number read. It fills a structure and then publishes its address.
 */
final class DeltaMemory {
    /** Pages of 128 KiB hold many bitsets each and are not humongous objects. */
    private static final int PAGE_BITS = 15;

    private static final int PAGE_LENGTH = 1 << PAGE_BITS;

    /** The structure at address 0 reads as zeros, which lets prefetching follow null without a branch. */
    private static final int NULL_LENGTH = 32;

    private static final VarHandle INTS = MethodHandles.arrayElementVarHandle(int[].class);

    private volatile int[][] pages = {new int[NULL_LENGTH]};
    private int pageIndex;
    private int pagePosition = NULL_LENGTH;
    private long byteCount;

    /** Returns the address of {@code length} zeros within one page. */
    int allocate(int length) {
        int[][] current = pages;
        if (pagePosition + length > current[pageIndex].length) {
            // Pages start small, since most ranges of a simulation or an idle node get few updates.
            int[] page = new int[Math.clamp(2L * current[pageIndex].length, length, PAGE_LENGTH)];
            if (++pageIndex == current.length) {
                current = Arrays.copyOf(current, 2 * pageIndex);
            }
            current[pageIndex] = page;
            pages = current;
            pagePosition = 0;
        }
        int address = Math.multiplyExact(pageIndex, PAGE_LENGTH) + pagePosition;
        pagePosition += length;
        byteCount += (long) length * Integer.BYTES;
        return address;
    }

    long getByteCount() {
        return byteCount;
    }

    int[] getPage(int address) {
        return pages[address >>> PAGE_BITS];
    }

    static int getOffset(int address) {
        return address & (PAGE_LENGTH - 1);
    }

    int get(int address) {
        return get(getPage(address), getOffset(address));
    }

    static int get(int[] page, int offset) {
        return (int) INTS.getAcquire(page, offset);
    }

    /** Also publishes all earlier writes. */
    void set(int address, int value) {
        INTS.setRelease(getPage(address), getOffset(address), value);
    }

    /** Returns a view of the memory from {@code address} to the end of its page. */
    MemorySegment getSegment(int address) {
        return MemorySegment.ofArray(getPage(address)).asSlice((long) getOffset(address) * Integer.BYTES);
    }
}
