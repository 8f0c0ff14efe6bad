package io.orthant.bitmap.kernel;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/** A stack of native memory, for one thread at a time. It keeps the memory alive while it is reachable. */
public final class Scratch {
    /** The extra cache lines take the overrun of vector stores, and spread bitsets over the L1 sets. */
    public static final int PADDING_BYTES = 5 * Bitsets.ALIGNMENT;

    /** Enough for a typical query. */
    private static final int MIN_SEGMENT_BYTES = 512 << 10;

    private final List<MemorySegment> segments = new ArrayList<>();

    /** The index of the current segment, above the 32-bit offset of its first free byte. */
    private long position;

    /** Returns memory of undefined content that starts at a cache line and is followed by {@link #PADDING_BYTES}. */
    public long allocate(long byteCount) {
        int size = Math.toIntExact((byteCount + PADDING_BYTES + Bitsets.ALIGNMENT - 1) & -Bitsets.ALIGNMENT);
        while (true) {
            int index = (int) (position >>> Integer.SIZE);
            if (index == segments.size()) {
                long doubledSize = (long) MIN_SEGMENT_BYTES << index;
                segments.add(Arena.ofAuto().allocate(Math.max(size, doubledSize), Bitsets.ALIGNMENT));
            }
            MemorySegment segment = segments.get(index);
            long offset = (int) position;
            if (offset + size <= segment.byteSize()) {
                position += size;
                return segment.address() + offset;
            }
            position = (index + 1L) << Integer.SIZE;
        }
    }

    public long getPosition() {
        return position;
    }

    /** Releases what was allocated since {@link #getPosition} returned {@code earlierPosition}. */
    public void releaseTo(long earlierPosition) {
        position = earlierPosition;
    }

    /** Releases everything, and leaves the segments above {@code maxSegmentBytes} to the garbage collector. */
    public void releaseAll(long maxSegmentBytes) {
        position = 0;
        while (!segments.isEmpty() && segments.getLast().byteSize() > maxSegmentBytes) {
            segments.removeLast();
        }
    }
}
