package io.orthant.bitmap.memory;

import io.orthant.bitmap.kernel.Bitsets;
import java.util.ArrayList;
import java.util.List;

/** A stack of native memory, for one thread at a time. All segments but the first, which is enough for a typical query, are charged to an account. */
public final class Scratch {
    /** The extra cache lines take the overrun of vector stores, and spread bitsets over the L1 sets. */
    public static final int PADDING_BYTES = 5 * Bitsets.ALIGNMENT;

    private final List<NativeSegment> segments = new ArrayList<>();
    private MemoryAccount account = MemoryAccount.UNLIMITED;

    /** The index of the current segment, above the 32-bit offset of its first free byte. */
    private long position;

    /** The stack must be new, or follow {@link #releaseAll}. */
    public void setAccount(MemoryAccount account) {
        this.account = account;
    }

    /** Returns memory of undefined content that starts at a cache line and is followed by {@link #PADDING_BYTES}. */
    public long allocate(long byteCount) {
        int size = Math.toIntExact((byteCount + PADDING_BYTES + Bitsets.ALIGNMENT - 1) & -Bitsets.ALIGNMENT);
        while (true) {
            int index = (int) (position >>> Integer.SIZE);
            long offset = (int) position;
            if (index > 0
                    && offset == 0
                    && index < segments.size()
                    && size > segments.get(index).getByteCount()) {
                // Skipping free segments would keep one for each of a rising sequence of sizes.
                releaseSegments(index);
            }
            if (index == segments.size()) {
                long segmentBytes = NativeSegment.roundBytes(index == 0 ? 0 : size);
                account.reserveBytes(index == 0 ? 0 : segmentBytes);
                segments.add(NativeSegment.acquire(segmentBytes));
            }
            NativeSegment segment = segments.get(index);
            if (offset + size <= segment.getByteCount()) {
                position += size;
                return segment.getAddress() + offset;
            }
            position = (index + 1L) << Integer.SIZE;
        }
    }

    public long getPosition() {
        return position;
    }

    /** Releases what was allocated since {@link #getPosition} returned {@code earlierPosition}. */
    public void releaseTo(long earlierPosition) {
        if (MemoryPoison.IS_ENABLED) {
            poisonSince(earlierPosition);
        }
        position = earlierPosition;
    }

    /** Releases everything, and forgets the account. */
    public void releaseAll(boolean keepsFirstSegment) {
        releaseTo(0);
        releaseSegments(1);
        account = MemoryAccount.UNLIMITED;
        releaseSegments(keepsFirstSegment ? 1 : 0);
    }

    private void poisonSince(long earlierPosition) {
        int lastIndex = (int) (position >>> Integer.SIZE);
        long fromOffset = (int) earlierPosition;
        for (int index = (int) (earlierPosition >>> Integer.SIZE);
                index <= lastIndex && index < segments.size();
                index++, fromOffset = 0) {
            NativeSegment segment = segments.get(index);
            long toOffset = index == lastIndex ? (int) position : segment.getByteCount();
            MemoryPoison.fillMemory(segment.getAddress() + fromOffset, toOffset - fromOffset);
        }
    }

    private void releaseSegments(int keptCount) {
        while (segments.size() > keptCount) {
            NativeSegment segment = segments.removeLast();
            account.releaseBytes(segment.getByteCount());
            segment.release();
        }
    }
}
