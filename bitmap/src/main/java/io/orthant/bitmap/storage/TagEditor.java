package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.Blocks.BITSET;
import static io.orthant.bitmap.storage.Blocks.LIST;
import static io.orthant.bitmap.storage.Blocks.RUNS;
import static io.orthant.bitmap.storage.Blocks.TILE_BITS;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.RowSet;
import java.util.Arrays;
import java.util.function.Supplier;

/** Adds and removes the rows of a resident tag, given its writable entry. It copies a shared block before the first edit. */
final class TagEditor {
    /** For more rows, one pass over the tag is faster than editing it row by row. */
    private static final int MAX_SINGLE_EDIT_COUNT = 32;

    /** An update of this fraction of a list pays for encoding it again, which also finds runs. */
    private static final int ENCODING_DIVISOR = 2;

    /** A block that grows gets this fraction of spare capacity. */
    private static final int SPARE_DIVISOR = 32;

    private final NativeHeap heap;

    TagEditor(NativeHeap heap) {
        this.heap = heap;
    }

    /** Replaces the block and the tail, and takes over the reference to {@code handle}. */
    void replaceBlock(long entry, long handle) {
        swapBlock(entry, handle);
        Entries.setTailCount(entry, 0);
    }

    /** {@code source} may read the block that it replaces. */
    void replaceRows(long entry, RowSet source) {
        RowSet rows = source.cacheSinglePart();
        if (rows.countRows(Entries.TAIL_CAPACITY) > Entries.TAIL_CAPACITY) {
            replaceBlock(entry, BlockCodec.encode(heap, rows));
        } else {
            IdSet tail = rows.collectRows();
            replaceBlock(entry, Blocks.EMPTY);
            tail.forEach(row -> addToTail(entry, (int) row));
        }
    }

    /** {@code rows} opens a cursor on {@code rowCount} rows that lie in the first {@code tileCount} tiles. */
    void editRows(long entry, Supplier<IdSet.Cursor> rows, long rowCount, int tileCount, boolean isAdd) {
        if (Blocks.getEncoding(Entries.getHandle(entry)) == BITSET
                && prepareBitset(entry, isAdd ? tileCount : 0, rowCount)) {
            BlockCodec.writeBits(Entries.getHandle(entry), rows.get(), isAdd);
        } else if (rowCount > MAX_SINGLE_EDIT_COUNT) {
            long handle = Entries.getHandle(entry);
            int encoding = Blocks.getEncoding(handle);
            if ((encoding != LIST && encoding != Blocks.ROWS)
                    || rowCount * ENCODING_DIVISOR > Blocks.getCount(handle)
                    || (isAdd && !keepsEncoding(handle, rowCount + Entries.TAIL_CAPACITY, tileCount))) {
                encodeAgain(entry, rows.get(), isAdd);
            } else if (isAdd) {
                insertRows(entry, toArray(rows.get(), (int) rowCount));
            } else {
                removeRows(entry, toArray(rows.get(), (int) rowCount));
            }
        } else {
            for (IdSet.Cursor tile = rows.get(); tile.next(); ) {
                for (int index = 0; index < tile.getCardinality(); index++) {
                    editRow(entry, (int) tile.getBaseId() + tile.getValue(index), isAdd);
                }
            }
        }
    }

    private void editRow(long entry, int row, boolean isAdd) {
        int encoding = Blocks.getEncoding(Entries.getHandle(entry));
        if (encoding == BITSET) {
            if (prepareBitset(entry, isAdd ? (row >>> TILE_BITS) + 1 : 0, 1)) {
                BlockCodec.writeBits(Entries.getHandle(entry), IdSet.of(row).openCursor(), isAdd);
            } else {
                encodeAgain(entry, IdSet.of(row).openCursor(), isAdd);
            }
        } else if (encoding == RUNS) {
            editRuns(entry, row, isAdd);
        } else if (isAdd) {
            addToTail(entry, row);
        } else {
            removeRows(entry, new int[] {row});
        }
    }

    private void encodeAgain(long entry, IdSet.Cursor rows, boolean isAdd) {
        RowSet members = Entries.readRows(entry);
        replaceRows(entry, isAdd ? members.unite(RowSet.of(rows)) : members.subtract(RowSet.of(rows)));
    }

    /** Makes a bitset writable and at least {@code tileCount} tiles long, unless it would become too sparse. */
    private boolean prepareBitset(long entry, int tileCount, long addedCount) {
        long handle = Entries.getHandle(entry);
        int oldTileCount = Blocks.getTileCount(handle);
        if (tileCount <= oldTileCount) {
            if (heap.isShared(Blocks.getBlock(handle))) {
                resizeBlock(entry, oldTileCount, oldTileCount);
            }
            return true;
        }
        if (!hasCapacity(handle, tileCount)
                && BlockCodec.chooseEncoding(2 * (Blocks.countRows(handle) + addedCount), tileCount) != BITSET) {
            return false;
        }
        handle = resizeBlock(entry, tileCount, tileCount);
        Native.fill(Blocks.getElementAddress(handle, oldTileCount), (tileCount - oldTileCount) * Blocks.TILE_BYTES, 0);
        return true;
    }

    /** Does not read the block, so most adds cost the one cache miss on the entry. */
    private void addToTail(long entry, int row) {
        if (Entries.findTailRow(entry, row) >= 0) {
            return;
        }
        int count = Entries.getTailCount(entry);
        if (count < Entries.TAIL_CAPACITY) {
            Entries.setTailRow(entry, count, row);
            Entries.setTailCount(entry, count + 1);
        } else {
            mergeTail(entry, row);
        }
    }

    private void mergeTail(long entry, int addedRow) {
        int[] rows = new int[Entries.TAIL_CAPACITY + 1];
        for (int index = 0; index < Entries.TAIL_CAPACITY; index++) {
            rows[index] = Entries.getTailRow(entry, index);
        }
        rows[Entries.TAIL_CAPACITY] = addedRow;
        Arrays.sort(rows);
        if (keepsEncoding(Entries.getHandle(entry), rows.length, (rows[Entries.TAIL_CAPACITY] >>> TILE_BITS) + 1)) {
            insertRows(entry, rows);
            Entries.setTailCount(entry, 0);
        } else {
            encodeAgain(entry, IdSet.of(addedRow).openCursor(), true);
        }
    }

    private static boolean keepsEncoding(long handle, long addedCount, int tileCount) {
        return Blocks.getEncoding(handle)
                == BlockCodec.chooseEncoding(
                        Blocks.getCount(handle) + addedCount, Math.max(Blocks.getTileCount(handle), tileCount));
    }

    private static int[] toArray(IdSet.Cursor tiles, int rowCount) {
        int[] rows = new int[rowCount];
        int[] count = {0};
        while (tiles.next()) {
            tiles.forEachId(row -> rows[count[0]++] = (int) row);
        }
        return rows;
    }

    /** Inserts ascending rows into a list from the back, so that each element moves once. */
    private void insertRows(long entry, int[] rows) {
        long handle = Entries.getHandle(entry);
        int tileCount = Math.max(Blocks.getTileCount(handle), (rows[rows.length - 1] >>> TILE_BITS) + 1);
        int[] positions = new int[rows.length];
        int newCount = 0;
        for (int row : rows) {
            rows[newCount] = row;
            positions[newCount] = ~Blocks.findRow(handle, row);
            newCount += positions[newCount] >= 0 ? 1 : 0;
        }
        int end = Blocks.getCount(handle);
        handle = resizeBlock(entry, tileCount, end + newCount);
        boolean isList = Blocks.getEncoding(handle) == LIST;
        for (int index = newCount - 1, tile = tileCount; index >= 0; index--) {
            moveElements(handle, positions[index], end, index + 1);
            end = positions[index];
            if (isList) {
                Native.putChar(Blocks.getElementAddress(handle, end + index), rows[index]);
                shiftTileStarts(handle, rows[index] >>> TILE_BITS, tile, index + 1);
                tile = rows[index] >>> TILE_BITS;
            } else {
                Blocks.putInt(handle, end + index, rows[index]);
            }
        }
    }

    /** Removes ascending rows from a list at once, so that a count can treat the tail as one more operand of a union. */
    private void removeRows(long entry, int[] rows) {
        for (int index = Entries.getTailCount(entry) - 1; index >= 0; index--) {
            if (Arrays.binarySearch(rows, Entries.getTailRow(entry, index)) >= 0) {
                int lastIndex = Entries.getTailCount(entry) - 1;
                Entries.setTailRow(entry, index, Entries.getTailRow(entry, lastIndex));
                Entries.setTailCount(entry, lastIndex);
            }
        }
        long handle = Entries.getHandle(entry);
        int[] positions = new int[rows.length];
        int removedCount = 0;
        for (int row : rows) {
            rows[removedCount] = row;
            positions[removedCount] = Blocks.findRow(handle, row);
            removedCount += positions[removedCount] >= 0 ? 1 : 0;
        }
        if (removedCount == 0) {
            return;
        }
        int count = Blocks.getCount(handle);
        int tileCount = Blocks.getTileCount(handle);
        handle = resizeBlock(entry, tileCount, count);
        for (int index = 0; index < removedCount; index++) {
            boolean isLast = index == removedCount - 1;
            moveElements(handle, positions[index] + 1, isLast ? count : positions[index + 1], -index - 1);
            if (Blocks.getEncoding(handle) == LIST) {
                shiftTileStarts(
                        handle,
                        rows[index] >>> TILE_BITS,
                        isLast ? tileCount : rows[index + 1] >>> TILE_BITS,
                        -index - 1);
            }
        }
        NativeHeap.setLength(Blocks.getBlock(handle), count - removedCount);
    }

    private void editRuns(long entry, int row, boolean isAdd) {
        long handle = Entries.getHandle(entry);
        int run = Blocks.findRow(handle, row);
        if ((run >= 0) == isAdd) {
            return;
        }
        int runCount = Blocks.getCount(handle) + 1;
        if (!hasCapacity(handle, runCount)
                && runCount > BlockCodec.computeMaxRunCount(Blocks.countRows(handle), Blocks.getTileCount(handle))) {
            // Scattered edits have made another encoding better.
            encodeAgain(entry, IdSet.of(row).openCursor(), isAdd);
        } else if (isAdd) {
            addToRuns(entry, ~run, row);
        } else {
            removeFromRun(entry, run, row);
        }
    }

    private void addToRuns(long entry, int nextRun, int row) {
        long handle = Entries.getHandle(entry);
        int last = row;
        if (nextRun < Blocks.getCount(handle) && Blocks.getInt(handle, 2 * nextRun) == row + 1) {
            last = Blocks.getInt(handle, 2 * nextRun + 1);
            handle = removeElement(entry, nextRun);
        }
        if (nextRun > 0 && Blocks.getInt(handle, 2 * nextRun - 1) == row - 1) {
            writeRun(entry, nextRun - 1, Blocks.getInt(handle, 2 * nextRun - 2), last, false);
        } else {
            writeRun(entry, nextRun, row, last, true);
        }
    }

    private void removeFromRun(long entry, int run, int row) {
        int first = Blocks.getInt(Entries.getHandle(entry), 2 * run);
        int last = Blocks.getInt(Entries.getHandle(entry), 2 * run + 1);
        if (first == last) {
            removeElement(entry, run);
        }
        if (row < last) {
            writeRun(entry, run, row + 1, last, false);
        }
        if (row > first) {
            writeRun(entry, run, first, row - 1, row < last);
        }
    }

    private void writeRun(long entry, int run, int first, int last, boolean isInsertion) {
        long handle = Entries.getHandle(entry);
        int count = Blocks.getCount(handle);
        int tileCount = Math.max(Blocks.getTileCount(handle), (last >>> TILE_BITS) + 1);
        handle = resizeBlock(entry, tileCount, isInsertion ? count + 1 : count);
        if (isInsertion) {
            moveElements(handle, run, count, 1);
        }
        Blocks.putInt(handle, 2 * run, first);
        Blocks.putInt(handle, 2 * run + 1, last);
    }

    private long removeElement(long entry, int position) {
        int count = Blocks.getCount(Entries.getHandle(entry));
        long handle = resizeBlock(entry, Blocks.getTileCount(Entries.getHandle(entry)), count);
        moveElements(handle, position + 1, count, -1);
        NativeHeap.setLength(Blocks.getBlock(handle), count - 1);
        return handle;
    }

    /** Returns the handle of an unshared block with the old elements. Neither count may shrink. */
    private long resizeBlock(long entry, int tileCount, int count) {
        long old = Entries.getHandle(entry);
        int encoding = Blocks.getEncoding(old);
        if (hasCapacity(old, count)
                && !heap.isShared(Blocks.getBlock(old))
                && (encoding != LIST || tileCount == Blocks.getTileCount(old))) {
            NativeHeap.setLength(Blocks.getBlock(old), count);
            Entries.setHandle(entry, Blocks.createHandle(Blocks.getBlock(old), encoding, tileCount));
            return Entries.getHandle(entry);
        }
        return copyBlock(entry, tileCount, count);
    }

    /** Replaces the block with a copy, so that its region can be freed. */
    void moveBlock(long entry) {
        long handle = Entries.getHandle(entry);
        copyBlock(entry, Blocks.getTileCount(handle), Blocks.getCount(handle));
    }

    private long copyBlock(long entry, int tileCount, int count) {
        long old = Entries.getHandle(entry);
        int encoding = Blocks.getEncoding(old);
        int oldCount = Blocks.getCount(old);
        int spareCount = count / SPARE_DIVISOR + (encoding == BITSET ? 0 : Entries.TAIL_CAPACITY + 1);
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
        swapBlock(entry, handle);
        return handle;
    }

    private void swapBlock(long entry, long handle) {
        Blocks.release(heap, Entries.getHandle(entry));
        Entries.setHandle(entry, handle);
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
        for (int index = tile + 1; index <= lastTile; index++) {
            Blocks.putInt(handle, index, Blocks.getInt(handle, index) + distance);
        }
    }
}
