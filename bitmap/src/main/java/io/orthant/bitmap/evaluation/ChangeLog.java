package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.NativeHeap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest changes of a {@link StoredSet}, in a ring of native memory. They are far fewer than the edits of its tags: most users who visit
 * today are in the window of the last 30 days already. Not thread-safe.
 *
 * <p>A <em>change</em> is twice a row, plus 1 if its count has fallen. Its <em>level</em> is the higher of the two counts, and so the one
 * threshold whose result it changes. A union has only level 1. Between the changes lie the positions that the set has had.
 */
final class ChangeLog {
    private static final int MIN_ENTRY_COUNT = 1 << 11;
    private static final int MAX_ENTRY_COUNT = 1 << 16;
    private static final int UNION_ENTRIES_PER_TILE = 128;
    private static final int COUNT_ENTRIES_PER_TILE = 512;

    private final NativeHeap heap;
    private final int capacity;

    /** Each is the complement of a position's edit count, or a level above a change. */
    private final long entries;

    private long entryCount;

    ChangeLog(NativeHeap heap, int tileCount, boolean isCount) {
        this.heap = heap;
        long count = (long) tileCount * (isCount ? COUNT_ENTRIES_PER_TILE : UNION_ENTRIES_PER_TILE);
        capacity = Integer.highestOneBit(Math.clamp(count, MIN_ENTRY_COUNT, MAX_ENTRY_COUNT));
        entries = heap.allocate(getByteCount());
    }

    long getByteCount() {
        return (long) capacity * Long.BYTES;
    }

    void appendPosition(long editCount) {
        Memory.putLong(locateEntry(entryCount++), ~editCount);
    }

    void appendChange(int row, int level, boolean isDecrement) {
        Memory.putLong(locateEntry(entryCount++), (long) level << Integer.SIZE | (2L * row + (isDecrement ? 1 : 0)));
    }

    /** Returns the changes of {@code level} in any order, or null if the log lacks the position or has over {@code maxCount} since. */
    int @Nullable [] readChanges(long sinceEditCount, int level, int maxCount) {
        int[] changes = new int[Math.min(maxCount, 64)];
        int count = 0;
        for (long index = entryCount - 1; index >= Math.max(0, entryCount - capacity); index--) {
            long entry = Memory.getLong(locateEntry(index));
            if (entry >> Integer.SIZE == level) {
                if (count == maxCount) {
                    return null;
                }
                changes = count < changes.length ? changes : Arrays.copyOf(changes, 4 * count);
                changes[count++] = (int) entry;
            } else if (entry < 0 && ~entry <= sinceEditCount) {
                return ~entry == sinceEditCount ? Arrays.copyOf(changes, count) : null;
            }
        }
        return null;
    }

    void release() {
        heap.release(entries);
    }

    private long locateEntry(long index) {
        return entries + (index & (capacity - 1)) * Long.BYTES;
    }
}
