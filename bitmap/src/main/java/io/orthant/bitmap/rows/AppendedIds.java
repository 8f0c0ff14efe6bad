package io.orthant.bitmap.rows;

import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import java.io.DataInput;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * IDs in arrival order, with a hash table of their indexes. Forks share both: each ignores the indexes beyond its own count,
 * and the first to append continues in place. So a reader that holds a version never causes a copy.
 *
 * <p>An ID that is appended again and again takes over the slot of its previous index, unless a fork may need that. So its probe stays short.
 */
final class AppendedIds {
    private static final int MIN_SLOT_COUNT = 64;

    /** Most insertions end within this many slots, and compare no ID. */
    private static final int MAX_UNCHECKED_PROBE_COUNT = 16;

    final IdColumn column;

    /** Open addressing with linear probing. A slot holds 0, or an index plus one below bits of the ID's hash, which spare a probe the cache miss on another ID. */
    private final NativeBuffer slots;

    /** The count of the fork that may append to the shared memory. */
    private AtomicInteger sharedCount;

    /** The count at the last fork. No other instance that shares the slots has an index from this one on. */
    private volatile int forkedCount;

    AppendedIds(NativeHeap heap) {
        column = new IdColumn(heap);
        slots = new NativeBuffer(heap);
        sharedCount = new AtomicInteger();
    }

    AppendedIds(AppendedIds original) {
        column = new IdColumn(original.column);
        slots = original.slots.fork();
        sharedCount = original.sharedCount;
        forkedCount = original.getCount();
        original.forkedCount = original.getCount();
    }

    /** The finalizer of SplitMix64: each bit of the result depends on all bits of {@code id}. */
    static long hashId(long id) {
        long hash = id + 0x9E3779B97F4A7C15L;
        hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return hash ^ (hash >>> 31);
    }

    void release() {
        column.release();
        slots.release();
    }

    int getCount() {
        return column.getCount();
    }

    long getByteCount() {
        return column.getByteCount() + slots.getCapacity();
    }

    /** Returns the last index of an ID, or -1. */
    int findLastIndex(long id, byte[] text) {
        int lastIndex = -1;
        long hash = hashId(id);
        for (long slot = hash; getCount() > 0 && Memory.getInt(locateSlot(slot)) != 0; slot++) {
            int index = readIndex(slot, hash);
            if (index >= 0 && column.hasId(index, id, text)) {
                lastIndex = index;
            }
        }
        return lastIndex;
    }

    /** Loads what finding {@code ids[from, to)} reads, with overlapping cache misses. The result keeps the JIT from removing the loads. */
    long prefetchIds(long[] ids, int from, int to) {
        long sum = 0;
        for (int position = from; position < to && getCount() > 0; position++) {
            sum += Memory.getInt(locateSlot(hashId(ids[position])));
        }
        for (int position = from; position < to && getCount() > 0; position++) {
            long hash = hashId(ids[position]);
            int index = Math.max(0, readIndex(hash, hash));
            sum += column.getId(index) + column.prefetchText(index);
        }
        return sum;
    }

    void appendId(long id, byte[] text) {
        int index = getCount();
        if (!sharedCount.compareAndSet(index, index + 1)) {
            sharedCount = new AtomicInteger(index + 1);
            column.unshareMemory();
            slots.release();
        }
        column.appendId(id, text);
        insertIndexes(index);
    }

    /** Appends saved IDs. There must be no fork yet. */
    void readIds(DataInput input) throws IOException {
        int fromIndex = getCount();
        column.readIds(input);
        sharedCount.set(getCount());
        insertIndexes(fromIndex);
    }

    /** Inserts in ascending order, so that a probe meets the indexes of one ID in that order. Keeps a quarter of the slots empty. */
    private void insertIndexes(int fromIndex) {
        long minBytes = Math.ceilDiv(getCount() * 4L, 3) * Integer.BYTES;
        boolean isFull = minBytes > slots.getCapacity();
        if (isFull) {
            slots.reallocate(0, Math.max(MIN_SLOT_COUNT * Integer.BYTES, 2 * Long.highestOneBit(minBytes)));
            Native.fill(slots.getAddress(), slots.getCapacity(), 0);
            forkedCount = 0;
        }
        for (int index = isFull ? 0 : fromIndex; index < getCount(); index++) {
            long hash = hashId(column.getId(index));
            long slot = hash;
            while (Memory.getInt(locateSlot(slot)) != 0
                    && (slot - hash < MAX_UNCHECKED_PROBE_COUNT || !isSuperseded(readIndex(slot, hash), index))) {
                slot++;
            }
            Native.putInt(locateSlot(slot), toFingerprint(hash) | (index + 1));
        }
    }

    /** Returns whether nothing needs {@code oldIndex}, which may be -1, once {@code index} is inserted. */
    private boolean isSuperseded(int oldIndex, int index) {
        return oldIndex >= 0
                && oldIndex >= forkedCount
                && column.hasId(oldIndex, column.getId(index), column.readText(index));
    }

    /** Returns the index in a slot if this fork has it and its ID may have {@code hash}, and otherwise -1. */
    private int readIndex(long slot, long hash) {
        int index = (Memory.getInt(locateSlot(slot)) ^ toFingerprint(hash)) - 1;
        // Another fingerprint gives a random sign, which a branch of its own would mispredict.
        return Integer.compareUnsigned(index, getCount()) < 0 ? index : -1;
    }

    /** Returns the bits of a slot that no index needs. */
    private int toFingerprint(long hash) {
        return (int) (hash >>> Integer.SIZE) & (int) -(slots.getCapacity() / Integer.BYTES);
    }

    private long locateSlot(long slot) {
        return slots.getAddress() + ((slot * Integer.BYTES) & (slots.getCapacity() - 1));
    }
}
