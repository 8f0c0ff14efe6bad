package io.orthant.bitmap.rows;

import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.NativeHeap;
import java.util.concurrent.atomic.AtomicInteger;

/** An immutable column of IDs in ascending order, under a static search tree in which each level has every 16th key of the next. */
final class SortedIds {
    private static final int NODE_BITS = 4;
    private static final int NODE_KEYS = 1 << NODE_BITS;

    final IdColumn column;
    private final NativeBuffer innerKeys;

    /** From the root to the column. Each level is padded to whole nodes with the highest ID. */
    private final long[] levelAddresses;

    private final AtomicInteger referenceCount = new AtomicInteger(1);

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private int prefetchSink;

    /** Takes over {@code column}. */
    SortedIds(NativeHeap heap, IdColumn column) {
        this.column = column;
        int count = column.getCount();
        int levelCount = Math.ceilDiv(Integer.SIZE - Integer.numberOfLeadingZeros(count), NODE_BITS);
        levelAddresses = new long[levelCount];
        innerKeys = new NativeBuffer(heap);
        if (count == 0) {
            return;
        }
        levelAddresses[levelCount - 1] = column.padIds(NODE_KEYS);
        innerKeys.reallocate(0, (count / (NODE_KEYS - 1) + (long) levelCount * NODE_KEYS) * Long.BYTES);
        long address = innerKeys.getAddress();
        for (int level = 0; level < levelCount - 1; level++) {
            levelAddresses[level] = address;
            long stride = 1L << (NODE_BITS * (levelCount - 1 - level));
            long keyCount = Math.ceilDiv(count, stride * NODE_KEYS) * NODE_KEYS;
            for (long index = 0; index < keyCount * stride; index += stride) {
                Memory.putLong(address, index < count ? column.getId((int) index) : Long.MAX_VALUE);
                address += Long.BYTES;
            }
        }
    }

    SortedIds retain() {
        referenceCount.incrementAndGet();
        return this;
    }

    void release() {
        if (referenceCount.decrementAndGet() == 0) {
            column.release();
            innerKeys.release();
        }
    }

    int getCount() {
        return column.getCount();
    }

    long getByteCount() {
        return column.getByteCount() + innerKeys.getCapacity();
    }

    /** Returns the number of IDs below {@code id}, which is its index if it is present. */
    int findLowerBound(long id) {
        int index = 0;
        for (long level : levelAddresses) {
            index = searchNode(level, index, id);
        }
        return getCount() == 0 ? 0 : index + countBelow(column.getId(index), id);
    }

    /** Returns the number of IDs up to and including {@code id}. */
    int findUpperBound(long id) {
        return id == Long.MAX_VALUE ? getCount() : findLowerBound(id + 1);
    }

    /**
     * Like {@link #findLowerBound} for {@code ids[from, to)}, with overlapping cache misses, into the same elements of {@code indexes}, which
     * must be 0. It also loads the found texts into the CPU cache.
     */
    void findLowerBounds(long[] ids, int from, int to, int[] indexes) {
        if (getCount() == 0) {
            return;
        }
        int sink = 0;
        for (long level : levelAddresses) {
            // A loop of loads alone keeps more cache misses in flight than the search does.
            for (int search = from; search < to; search++) {
                long node = level + (long) indexes[search] * NODE_KEYS * Long.BYTES;
                sink += Memory.getInt(node) + Memory.getInt(node + (NODE_KEYS - 1) * Long.BYTES);
            }
            for (int search = from; search < to; search++) {
                indexes[search] = searchNode(level, indexes[search], ids[search]);
            }
        }
        for (int search = from; search < to; search++) {
            indexes[search] += countBelow(column.getId(indexes[search]), ids[search]);
        }
        prefetchSink = sink + column.prefetchTexts(indexes, from, to);
    }

    /** Returns the index in its level of the node's last key below {@code id}, or else of its first key. Has no branch. */
    private static int searchNode(long level, int node, long id) {
        int first = node * NODE_KEYS;
        first += 4 * countThreeKeysBelow(level + (long) first * Long.BYTES, 4 * Long.BYTES, id);
        return first + countThreeKeysBelow(level + (long) first * Long.BYTES, Long.BYTES, id);
    }

    private static int countThreeKeysBelow(long address, int strideBytes, long id) {
        return countBelow(Memory.getLong(address + strideBytes), id)
                + countBelow(Memory.getLong(address + 2L * strideBytes), id)
                + countBelow(Memory.getLong(address + 3L * strideBytes), id);
    }

    private static int countBelow(long key, long id) {
        return (int) ((key - id) >>> 63);
    }
}
