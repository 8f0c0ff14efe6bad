package io.orthant.bitmap.kernel;

import static io.orthant.bitmap.kernel.Bitsets.ALIGNMENT;
import static io.orthant.bitmap.kernel.Bitsets.SPECIES;

import jdk.incubator.vector.LongVector;

/**
 * Collects extents, and loads them into the CPU cache together. Java has no prefetch instruction, so cache misses overlap
 * only in a loop that does nothing else. For one thread at a time.
 */
public final class Prefetcher {
    private static final long[] LINE_OFFSETS =
            LongVector.zero(SPECIES).addIndex(ALIGNMENT).toArray();

    private final int batchLineCount;
    private final long[] lines;
    private int lineCount;
    private boolean hasOverflowed;

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private int sink;

    /** @param batchLineCount the cache lines at which it {@link #isFull}; at twice as many, it loads them by itself */
    public Prefetcher(int batchLineCount) {
        this.batchLineCount = batchLineCount;
        lines = new long[2 * batchLineCount + SPECIES.length()];
    }

    /** The extent must stay readable until {@link #loadExtents} or {@link #reset}. */
    public void addExtent(long address, long byteCount) {
        long line = address & -ALIGNMENT;
        long remainingCount = byteCount == 0 ? 0 : (address + byteCount - line + ALIGNMENT - 1) / ALIGNMENT;
        for (; remainingCount > 0; remainingCount -= SPECIES.length()) {
            if (lineCount > 2 * batchLineCount) {
                loadExtents();
                hasOverflowed = true;
            }
            LongVector.fromArray(SPECIES, LINE_OFFSETS, 0).add(line).intoArray(lines, lineCount);
            lineCount += (int) Math.min(remainingCount, SPECIES.length());
            line += (long) SPECIES.length() * ALIGNMENT;
        }
    }

    /** Returns whether adding more extents before {@link #loadExtents} would gain nothing. */
    public boolean isFull() {
        return hasOverflowed || lineCount >= batchLineCount;
    }

    public void loadExtents() {
        int sum = 0;
        for (int index = 0; index < lineCount; index++) {
            sum += Memory.getByte(lines[index]);
        }
        sink = sum;
        reset();
    }

    public void reset() {
        lineCount = 0;
        hasOverflowed = false;
    }
}
