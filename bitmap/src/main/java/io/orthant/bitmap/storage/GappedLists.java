package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.Blocks.TILE_BITS;

import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;

/**
 * Edits lists that have a gap after the values of each tile, so that an edit moves the values of one tile only. The block has three
 * arrays of 32-bit value indexes by tile (the starts, the ends, and the limits of the gaps), the first free index, and then the
 * 16-bit values. A tile whose gap is used up moves to the free end of the block; when that is used up too, the block is rewritten.
 * Each method takes over the reference to its handle, and returns the handle of an unshared block.
 */
final class GappedLists {
    private static final int GAP_DIVISOR = 32;
    private static final int MIN_GAP = 2;

    /** A tile that has filled its gap is likely to grow further. */
    private static final int GROWN_GAP_DIVISOR = 4;

    private static final int MIN_GROWN_GAP = 4;
    private static final int FREE_DIVISOR = 32;

    private GappedLists() {}

    static long computeHeaderBytes(int tileCount) {
        return (3L * tileCount + 1) * Integer.BYTES;
    }

    /** Adds a row that the list lacks, and whose insertion point is {@code index}. {@code handle} may be that of a packed list. */
    static long insertRow(NativeHeap heap, long handle, int row, int index) {
        int tile = row >>> TILE_BITS;
        boolean hasTile = tile < Blocks.getTileCount(handle);
        int movedCount = hasTile ? Blocks.getListEnd(handle, tile) - index : 0;
        long list = hasTile && isWritable(heap, handle) && tryOpenGap(heap, handle, tile)
                ? handle
                : rewriteList(heap, handle, tile);
        int end = Blocks.getListEnd(list, tile);
        long address = Blocks.getValuesAddress(list) + (long) (end - movedCount) * Character.BYTES;
        Native.copy(address + Character.BYTES, address, (long) movedCount * Character.BYTES);
        Native.putChar(address, row);
        Blocks.putInt(list, Blocks.getTileCount(list) + tile, end + 1);
        NativeHeap.setLength(Blocks.getBlock(list), Blocks.getCount(list) + 1);
        return list;
    }

    /** Removes the row that the list has at {@code index}. {@code handle} may be that of a packed list. */
    static long removeRow(NativeHeap heap, long handle, int row, int index) {
        int tile = row >>> TILE_BITS;
        int movedCount = Blocks.getListEnd(handle, tile) - 1 - index;
        long list = isWritable(heap, handle) ? handle : rewriteList(heap, handle, -1);
        int end = Blocks.getListEnd(list, tile) - 1;
        long address = Blocks.getValuesAddress(list) + (long) (end - movedCount) * Character.BYTES;
        Native.copy(address, address + Character.BYTES, (long) movedCount * Character.BYTES);
        Blocks.putInt(list, Blocks.getTileCount(list) + tile, end);
        NativeHeap.setLength(Blocks.getBlock(list), Blocks.getCount(list) - 1);
        return list;
    }

    /** Returns a copy with fresh gaps, and a wider one in {@code grownTile} unless that is -1. */
    static long rewriteList(NativeHeap heap, long old, int grownTile) {
        int tileCount = Math.max(Blocks.getTileCount(old), grownTile + 1);
        int capacity = 0;
        for (int tile = 0; tile < tileCount; tile++) {
            capacity += computeCapacity(countValues(old, tile), tile == grownTile);
        }
        int count = Blocks.getCount(old);
        long list =
                Blocks.allocate(heap, Blocks.GAPPED_LIST, tileCount, count, capacity - count + count / FREE_DIVISOR);
        int start = 0;
        for (int tile = 0; tile < tileCount; tile++) {
            start = placeTile(old, list, tile, start, computeCapacity(countValues(old, tile), tile == grownTile));
        }
        Blocks.release(heap, old);
        return list;
    }

    private static boolean isWritable(NativeHeap heap, long handle) {
        return Blocks.getEncoding(handle) == Blocks.GAPPED_LIST && !heap.isShared(Blocks.getBlock(handle));
    }

    private static boolean tryOpenGap(NativeHeap heap, long list, int tile) {
        int tileCount = Blocks.getTileCount(list);
        int limit = Blocks.getInt(list, 2 * tileCount + tile);
        if (Blocks.getListEnd(list, tile) < limit) {
            return true;
        }
        int freeIndex = Blocks.getInt(list, 3 * tileCount);
        // The tile before the free end grows in place.
        int start = limit == freeIndex ? Blocks.getInt(list, tile) : freeIndex;
        int capacity = computeCapacity(countValues(list, tile), true);
        long block = Blocks.getBlock(list);
        if (Blocks.getElementAddress(list, start + capacity) > block + heap.getCapacity(block)) {
            return false;
        }
        placeTile(list, list, tile, start, capacity);
        return true;
    }

    /** Copies a tile's values to the index {@code start} of {@code target}, whose free end then follows it, and returns that index. */
    private static int placeTile(long source, long target, int tile, int start, int capacity) {
        int tileCount = Blocks.getTileCount(target);
        int count = countValues(source, tile);
        if (count > 0) {
            Native.copy(
                    Blocks.getElementAddress(target, start),
                    Blocks.getElementAddress(source, Blocks.getInt(source, tile)),
                    (long) count * Character.BYTES);
        }
        long block = Blocks.getBlock(target);
        Memory.putInt(block, tile, start);
        Memory.putInt(block, tileCount + tile, start + count);
        Memory.putInt(block, 2 * tileCount + tile, start + capacity);
        Memory.putInt(block, 3 * tileCount, start + capacity);
        return start + capacity;
    }

    private static int countValues(long list, int tile) {
        return tile < Blocks.getTileCount(list) ? Blocks.getListEnd(list, tile) - Blocks.getInt(list, tile) : 0;
    }

    private static int computeCapacity(int count, boolean isGrown) {
        return count + (isGrown ? count / GROWN_GAP_DIVISOR + MIN_GROWN_GAP : count / GAP_DIVISOR + MIN_GAP);
    }
}
