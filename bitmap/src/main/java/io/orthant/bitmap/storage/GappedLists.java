package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.Blocks.TILE_BITS;

import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;

/**
 * Edits lists that have gaps between their tiles, so that an edit moves few values. The block has two arrays of 32-bit value indexes by tile, the
 * starts and the ends, and then the 16-bit values in the order of the tiles. An add shifts the values up to the next gap; if that is far, the block
 * is rewritten with fresh gaps. Each method takes over the reference to its handle, and returns the handle of an unshared block.
 */
final class GappedLists {
    private static final int GAP_DIVISOR = 32;

    /** An add looks for a gap after a further tile only while it has passed fewer values of other tiles. */
    private static final int MAX_PASSED_VALUE_COUNT = 512;

    /** A tile that has found no gap is likely to grow further. */
    private static final int GROWN_GAP_DIVISOR = 4;

    /** The last tile gets the new users, so its gap must pay for copying the whole list. */
    private static final int GROWN_LAST_GAP_DIVISOR = 64;

    private static final int MIN_LAST_GAP = 8;

    private GappedLists() {}

    static long computeHeaderBytes(int tileCount) {
        return 2L * tileCount * Integer.BYTES;
    }

    /** Adds a row that the list lacks, and whose insertion point is {@code index}. {@code handle} may be that of a packed list. */
    static long insertRow(NativeHeap heap, long handle, int row, int index) {
        int tile = row >>> TILE_BITS;
        boolean hasTile = tile < Blocks.getTileCount(handle);
        int laterCount = hasTile ? Blocks.getListEnd(handle, tile) - index : 0;
        boolean isWritable = hasTile && isWritable(heap, handle);
        int gapTile = isWritable ? findGap(heap, handle, tile) : -1;
        long list = handle;
        if (gapTile < 0) {
            list = rewriteList(heap, handle, tile, isWritable || !hasTile);
            gapTile = tile;
        }
        int fromIndex = Blocks.getListEnd(list, tile) - laterCount;
        long address = Blocks.getValuesAddress(list) + (long) fromIndex * Character.BYTES;
        Native.copy(
                address + Character.BYTES,
                address,
                (long) (Blocks.getListEnd(list, gapTile) - fromIndex) * Character.BYTES);
        Native.putChar(address, row);
        int tileCount = Blocks.getTileCount(list);
        for (int shifted = tile; shifted <= gapTile; shifted++) {
            Blocks.putInt(list, shifted, Blocks.getInt(list, shifted) + (shifted > tile ? 1 : 0));
            Blocks.putInt(list, tileCount + shifted, Blocks.getListEnd(list, shifted) + 1);
        }
        NativeHeap.setLength(Blocks.getBlock(list), Blocks.getCount(list) + 1);
        return list;
    }

    /** Removes the row that the list has at {@code index}. {@code handle} may be that of a packed list. */
    static long removeRow(NativeHeap heap, long handle, int row, int index) {
        int tile = row >>> TILE_BITS;
        int movedCount = Blocks.getListEnd(handle, tile) - 1 - index;
        long list = isWritable(heap, handle) ? handle : rewriteList(heap, handle);
        int end = Blocks.getListEnd(list, tile) - 1;
        long address = Blocks.getValuesAddress(list) + (long) (end - movedCount) * Character.BYTES;
        Native.copy(address, address + Character.BYTES, (long) movedCount * Character.BYTES);
        Blocks.putInt(list, Blocks.getTileCount(list) + tile, end);
        NativeHeap.setLength(Blocks.getBlock(list), Blocks.getCount(list) - 1);
        return list;
    }

    /** Returns a copy with fresh gaps. */
    static long rewriteList(NativeHeap heap, long old) {
        return rewriteList(heap, old, 0, false);
    }

    /** The copy has a gap after {@code editedTile}, which is wide if that {@code isGrowing}. */
    private static long rewriteList(NativeHeap heap, long old, int editedTile, boolean isGrowing) {
        int tileCount = Math.max(Blocks.getTileCount(old), editedTile + 1);
        int count = Blocks.getCount(old);
        int extraGap = 1;
        if (isGrowing) {
            extraGap += Math.max(
                    countValues(old, editedTile) / GROWN_GAP_DIVISOR,
                    editedTile == tileCount - 1 ? count / GROWN_LAST_GAP_DIVISOR : 0);
        }
        long list = Blocks.allocate(
                heap, Blocks.GAPPED_LIST, tileCount, count, count / GAP_DIVISOR + extraGap + MIN_LAST_GAP);
        for (int tile = 0, copiedCount = 0; tile < tileCount; tile++) {
            int start = copiedCount + copiedCount / GAP_DIVISOR + (tile > editedTile ? extraGap : 0);
            int valueCount = countValues(old, tile);
            if (valueCount > 0) {
                Native.copy(
                        Blocks.getValuesAddress(list) + (long) start * Character.BYTES,
                        Blocks.getValuesAddress(old) + (long) Blocks.getInt(old, tile) * Character.BYTES,
                        (long) valueCount * Character.BYTES);
            }
            Blocks.putInt(list, tile, start);
            Blocks.putInt(list, tileCount + tile, start + valueCount);
            copiedCount += valueCount;
        }
        Blocks.release(heap, old);
        return list;
    }

    private static boolean isWritable(NativeHeap heap, long handle) {
        return Blocks.getEncoding(handle) == Blocks.GAPPED_LIST && !heap.isShared(Blocks.getBlock(handle));
    }

    /** Returns the first tile from {@code fromTile} on that a gap follows, or -1 if none is near. */
    private static int findGap(NativeHeap heap, long list, int fromTile) {
        int lastTile = Blocks.getTileCount(list) - 1;
        int maxEnd = Blocks.getListEnd(list, fromTile) + MAX_PASSED_VALUE_COUNT;
        for (int tile = fromTile; tile < lastTile; tile++) {
            int end = Blocks.getListEnd(list, tile);
            if (end < Blocks.getInt(list, tile + 1)) {
                return tile;
            }
            if (end >= maxEnd) {
                return -1;
            }
        }
        long block = Blocks.getBlock(list);
        long usedEnd = Blocks.getElementAddress(list, Blocks.getListEnd(list, lastTile) + 1);
        return usedEnd <= block + heap.getCapacity(block) ? lastTile : -1;
    }

    private static int countValues(long list, int tile) {
        return tile < Blocks.getTileCount(list) ? Blocks.getListEnd(list, tile) - Blocks.getInt(list, tile) : 0;
    }
}
