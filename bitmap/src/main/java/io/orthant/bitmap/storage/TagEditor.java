package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.Blocks.BITSET;
import static io.orthant.bitmap.storage.Blocks.GAPPED_LIST;
import static io.orthant.bitmap.storage.Blocks.LIST;
import static io.orthant.bitmap.storage.Blocks.ROWS;
import static io.orthant.bitmap.storage.Blocks.RUNS;
import static io.orthant.bitmap.storage.Blocks.TILE_BITS;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.RowSet;

/**
 * Adds and removes the rows of a block. Each method takes over the reference to its handle and returns the new handle, which may be
 * {@link Blocks#EMPTY}. A shared block is copied before the first edit. For one thread at a time.
 */
final class TagEditor {
    /** No handle of a block or an inline tag has this value. */
    static final long UNCHANGED = Blocks.ABSENT;

    /** A single edit that would move more values of a packed list gives the list gaps instead. */
    private static final int MAX_MOVED_VALUE_COUNT = 512;

    /** An update of this fraction of a list pays for encoding it again, which also finds runs. */
    private static final int ENCODING_DIVISOR = 2;

    /** A block that grows gets this fraction of spare capacity. */
    private static final int SPARE_DIVISOR = 32;

    private static final int MIN_SPARE_COUNT = 8;

    private final NativeHeap heap;
    private final int[] singleRow = new int[1];
    private final int[] singleIndex = new int[1];

    TagEditor(NativeHeap heap) {
        this.heap = heap;
    }

    /** Returns {@link #UNCHANGED}, and leaves the reference to the caller, if the row already is as the edit would make it. */
    long editRow(long handle, int row, boolean isAdd) {
        int encoding = Blocks.getEncoding(handle);
        if (encoding == BITSET) {
            return Blocks.containsRow(handle, row) == isAdd ? UNCHANGED : flipBit(handle, row, isAdd);
        }
        int foundIndex = Blocks.findRow(handle, row);
        if ((foundIndex >= 0) == isAdd) {
            return UNCHANGED;
        }
        int index = Math.max(foundIndex, ~foundIndex);
        if (encoding == RUNS) {
            return editRuns(handle, row, index, isAdd);
        }
        if (!keepsEncoding(handle, isAdd ? 1 : 0, isAdd ? (row >>> TILE_BITS) + 1 : 0)) {
            return encodeAgain(handle, IdSet.of(row).openCursor(), isAdd);
        }
        if (encoding == ROWS || (encoding == LIST && Blocks.getCount(handle) - index <= MAX_MOVED_VALUE_COUNT)) {
            singleRow[0] = row;
            singleIndex[0] = index;
            return isAdd
                    ? insertRows(handle, singleRow, singleIndex, 1)
                    : removeRows(handle, singleRow, singleIndex, 1);
        }
        return isAdd
                ? GappedLists.insertRow(heap, handle, row, index)
                : GappedLists.removeRow(heap, handle, row, index);
    }

    private long flipBit(long handle, int row, boolean isAdd) {
        int tileCount = (row >>> TILE_BITS) + 1;
        if (tileCount > Blocks.getTileCount(handle) && !keepsEncoding(handle, 1, tileCount)) {
            return encodeAgain(handle, IdSet.of(row).openCursor(), isAdd);
        }
        long bitset = prepareBitset(handle, tileCount);
        long word = Blocks.getAddress(bitset) + (long) (row >>> 6) * Long.BYTES;
        Memory.putLong(word, Memory.getLong(word) ^ 1L << row);
        return bitset;
    }

    /** Adds or removes {@code rowCount} rows that lie in the first {@code tileCount} tiles, whether or not they are members. */
    long mergeRows(long handle, IdSet.Cursor rows, long rowCount, int tileCount, boolean isAdd) {
        int encoding = Blocks.getEncoding(handle);
        if (encoding == RUNS
                || (encoding != BITSET && rowCount * ENCODING_DIVISOR > Blocks.getCount(handle))
                || (isAdd && !keepsEncoding(handle, rowCount, tileCount))) {
            return encodeAgain(handle, rows, isAdd);
        }
        if (encoding == BITSET) {
            long bitset = prepareBitset(handle, isAdd ? tileCount : 0);
            BlockCodec.writeBits(bitset, rows, isAdd);
            return bitset;
        }
        int[] changedRows = new int[(int) rowCount];
        int[] indexes = new int[changedRows.length];
        int[] count = {0};
        while (rows.next()) {
            rows.forEachId(row -> {
                int index = Blocks.findRow(handle, (int) row);
                changedRows[count[0]] = (int) row;
                indexes[count[0]] = Math.max(index, ~index);
                count[0] += (index < 0) == isAdd ? 1 : 0;
            });
        }
        if (encoding == GAPPED_LIST || count[0] == 0) {
            long edited = handle;
            for (int index = 0; index < count[0]; index++) {
                edited = editRow(edited, changedRows[index], isAdd);
            }
            return edited;
        }
        return isAdd
                ? insertRows(handle, changedRows, indexes, count[0])
                : removeRows(handle, changedRows, indexes, count[0]);
    }

    /** Replaces the block with a copy, so that its region can be freed. */
    long moveBlock(long handle) {
        if (ValueTags.isValueBlock(handle)) {
            return ValueTags.moveBlock(heap, handle);
        }
        return Blocks.getEncoding(handle) == GAPPED_LIST
                ? GappedLists.rewriteList(heap, handle)
                : copyBlock(handle, Blocks.getTileCount(handle), Blocks.getCount(handle));
    }

    private long encodeAgain(long handle, IdSet.Cursor rows, boolean isAdd) {
        RowSet members = BlockCodec.decode(handle);
        long encoded =
                BlockCodec.encode(heap, isAdd ? members.unite(RowSet.of(rows)) : members.subtract(RowSet.of(rows)));
        Blocks.release(heap, handle);
        return encoded;
    }

    /** A bitset or list stays one down to half of the density at which it is chosen, so that edits do not alternate between two encodings. */
    private boolean keepsEncoding(long handle, long addedCount, int editedTileCount) {
        int tileCount = Math.max(Blocks.getTileCount(handle), editedTileCount);
        if (Blocks.getEncoding(handle) == BITSET) {
            return tileCount == Blocks.getTileCount(handle)
                    || hasCapacity(handle, tileCount)
                    || BlockCodec.chooseEncoding(2 * (Blocks.countRows(handle) + addedCount), tileCount) == BITSET;
        }
        long count = Blocks.getCount(handle) + addedCount;
        int encoding = BlockCodec.chooseEncoding(count, tileCount);
        return Blocks.getEncoding(handle) == ROWS
                ? encoding == ROWS
                : encoding != BITSET && BlockCodec.chooseEncoding(2 * count, tileCount) != ROWS;
    }

    /** Makes a bitset writable and at least {@code tileCount} tiles long. */
    private long prepareBitset(long handle, int tileCount) {
        int oldTileCount = Blocks.getTileCount(handle);
        if (tileCount <= oldTileCount) {
            return heap.isShared(Blocks.getBlock(handle)) ? copyBlock(handle, oldTileCount, oldTileCount) : handle;
        }
        long grown = resizeBlock(handle, tileCount, tileCount);
        Native.fill(Blocks.getElementAddress(grown, oldTileCount), (tileCount - oldTileCount) * Blocks.TILE_BYTES, 0);
        return grown;
    }

    /** Inserts ascending rows at their {@code indexes} in the old block, from the back, so that each element moves once. */
    private long insertRows(long old, int[] rows, int[] indexes, int count) {
        int tileCount = Math.max(Blocks.getTileCount(old), (rows[count - 1] >>> TILE_BITS) + 1);
        int end = Blocks.getCount(old);
        long handle = resizeBlock(old, tileCount, end + count);
        boolean isList = Blocks.getEncoding(handle) == LIST;
        for (int index = count - 1, tile = tileCount; index >= 0; index--) {
            moveElements(handle, indexes[index], end, index + 1);
            end = indexes[index];
            if (isList) {
                Native.putChar(Blocks.getElementAddress(handle, end + index), rows[index]);
                shiftTileStarts(handle, rows[index] >>> TILE_BITS, tile, index + 1);
                tile = rows[index] >>> TILE_BITS;
            } else {
                Blocks.putInt(handle, end + index, rows[index]);
            }
        }
        return handle;
    }

    /** Removes the ascending rows at {@code indexes}. */
    private long removeRows(long old, int[] rows, int[] indexes, int count) {
        int oldCount = Blocks.getCount(old);
        int tileCount = Blocks.getTileCount(old);
        long handle = resizeBlock(old, tileCount, oldCount);
        for (int index = 0; index < count; index++) {
            boolean isLast = index == count - 1;
            moveElements(handle, indexes[index] + 1, isLast ? oldCount : indexes[index + 1], -index - 1);
            if (Blocks.getEncoding(handle) == LIST) {
                shiftTileStarts(
                        handle,
                        rows[index] >>> TILE_BITS,
                        isLast ? tileCount : rows[index + 1] >>> TILE_BITS,
                        -index - 1);
            }
        }
        NativeHeap.setLength(Blocks.getBlock(handle), oldCount - count);
        return handle;
    }

    private long editRuns(long handle, int row, int run, boolean isAdd) {
        int runCount = Blocks.getCount(handle) + 1;
        if (!hasCapacity(handle, runCount)
                && runCount > BlockCodec.computeMaxRunCount(Blocks.countRows(handle), Blocks.getTileCount(handle))) {
            // Scattered edits have made another encoding better.
            return encodeAgain(handle, IdSet.of(row).openCursor(), isAdd);
        }
        return isAdd ? addToRuns(handle, run, row) : removeFromRun(handle, run, row);
    }

    private long addToRuns(long old, int nextRun, int row) {
        long handle = old;
        int last = row;
        if (nextRun < Blocks.getCount(handle) && Blocks.getInt(handle, 2 * nextRun) == row + 1) {
            last = Blocks.getInt(handle, 2 * nextRun + 1);
            handle = removeElement(handle, nextRun);
        }
        return nextRun > 0 && Blocks.getInt(handle, 2 * nextRun - 1) == row - 1
                ? writeRun(handle, nextRun - 1, Blocks.getInt(handle, 2 * nextRun - 2), last, false)
                : writeRun(handle, nextRun, row, last, true);
    }

    private long removeFromRun(long old, int run, int row) {
        int first = Blocks.getInt(old, 2 * run);
        int last = Blocks.getInt(old, 2 * run + 1);
        if (first == last) {
            return removeElement(old, run);
        }
        long handle = row < last ? writeRun(old, run, row + 1, last, false) : old;
        return row > first ? writeRun(handle, run, first, row - 1, row < last) : handle;
    }

    private long writeRun(long old, int run, int first, int last, boolean isInsertion) {
        int count = Blocks.getCount(old);
        int tileCount = Math.max(Blocks.getTileCount(old), (last >>> TILE_BITS) + 1);
        long handle = resizeBlock(old, tileCount, isInsertion ? count + 1 : count);
        if (isInsertion) {
            moveElements(handle, run, count, 1);
        }
        Blocks.putInt(handle, 2 * run, first);
        Blocks.putInt(handle, 2 * run + 1, last);
        return handle;
    }

    private long removeElement(long old, int index) {
        int count = Blocks.getCount(old);
        long handle = resizeBlock(old, Blocks.getTileCount(old), count);
        moveElements(handle, index + 1, count, -1);
        NativeHeap.setLength(Blocks.getBlock(handle), count - 1);
        return handle;
    }

    /** Returns the handle of an unshared block with the old elements. Neither count may shrink. */
    private long resizeBlock(long old, int tileCount, int count) {
        int encoding = Blocks.getEncoding(old);
        if (hasCapacity(old, count)
                && !heap.isShared(Blocks.getBlock(old))
                && (encoding != LIST || tileCount == Blocks.getTileCount(old))) {
            NativeHeap.setLength(Blocks.getBlock(old), count);
            return Blocks.createHandle(Blocks.getBlock(old), encoding, tileCount);
        }
        return copyBlock(old, tileCount, count);
    }

    private long copyBlock(long old, int tileCount, int count) {
        int encoding = Blocks.getEncoding(old);
        int oldCount = Blocks.getCount(old);
        int spareCount = count / SPARE_DIVISOR + (encoding == BITSET ? 0 : MIN_SPARE_COUNT);
        if (encoding != BITSET && count - oldCount > spareCount) {
            // The next step of such a bulk load would not fit either.
            spareCount = 0;
        }
        long handle = Blocks.allocate(heap, encoding, tileCount, count, spareCount);
        for (int tile = 0; encoding == LIST && tile <= tileCount; tile++) {
            Blocks.putInt(handle, tile, tile < Blocks.getTileCount(old) ? Blocks.getInt(old, tile) : oldCount);
        }
        long elements = Blocks.getElementAddress(old, 0);
        Native.copy(Blocks.getElementAddress(handle, 0), elements, Blocks.getElementAddress(old, oldCount) - elements);
        Blocks.release(heap, old);
        return handle;
    }

    private boolean hasCapacity(long handle, int count) {
        long block = Blocks.getBlock(handle);
        return Blocks.getElementAddress(handle, count) <= block + heap.getCapacity(block);
    }

    private static void moveElements(long handle, int from, int to, int distance) {
        long source = Blocks.getElementAddress(handle, from);
        Native.copy(
                Blocks.getElementAddress(handle, from + distance),
                source,
                Blocks.getElementAddress(handle, to) - source);
    }

    /** Adds {@code distance} to a list's start indexes of the tiles after {@code tile}, through {@code lastTile}. */
    private static void shiftTileStarts(long handle, int tile, int lastTile, int distance) {
        long starts = Blocks.getBlock(handle);
        for (int index = tile + 1; index <= lastTile; index++) {
            Memory.putInt(starts, index, Memory.getInt(starts, index) + distance);
        }
    }
}
