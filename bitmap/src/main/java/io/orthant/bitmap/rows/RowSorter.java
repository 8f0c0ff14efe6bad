package io.orthant.bitmap.rows;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects rows in any order. It sorts a few, and sets many in bitsets. */
final class RowSorter {
    /** From this many rows per tile on, scanning bitsets is faster than sorting. */
    private static final int MIN_BITSET_ROWS = 128;

    private final TileBitsets bitsets = new TileBitsets();
    private int[] rows = new int[16];
    private int count;
    private int maxRow;
    private boolean isSorted = true;

    void addRow(int row) {
        if (count == rows.length) {
            rows = Arrays.copyOf(rows, 2 * count);
        }
        rows[count++] = row;
        isSorted &= row >= maxRow;
        maxRow = Math.max(maxRow, row);
    }

    /** Returns the bitset of a tile, in which the caller may set rows until it asks for another. */
    long[] provideWords(int tile) {
        return bitsets.provideWords(tile);
    }

    void removeRows(SuppressedRows suppressed) {
        if (suppressed.isEmpty()) {
            return;
        }
        int keptCount = 0;
        for (int index = 0; index < count; index++) {
            if (!suppressed.containsRow(rows[index])) {
                rows[keptCount++] = rows[index];
            }
        }
        count = keptCount;
        bitsets.removeRows(suppressed);
    }

    /** Moves the collected rows to the empty {@code target}. */
    void drainRows(IdSet.Builder target) {
        int tileCount = (maxRow >>> TileMap.TILE_BITS) + 1;
        if (!isSorted && count >= tileCount * MIN_BITSET_ROWS && tileCount <= TileBitsets.MAX_BITSET_COUNT) {
            copyChunks(IdSets.unite(bitsets.takeRows(), sortInBitsets(tileCount)), target);
        } else if (bitsets.isEmpty()) {
            sortRows(target);
        } else {
            IdSet.Builder sortedRows = new IdSet.Builder();
            sortRows(sortedRows);
            copyChunks(IdSets.unite(bitsets.takeRows(), sortedRows.build()), target);
        }
        count = 0;
        maxRow = 0;
        isSorted = true;
    }

    IdSet takeRows() {
        IdSet.Builder sorted = new IdSet.Builder();
        drainRows(sorted);
        return sorted.build();
    }

    private void sortRows(IdSet.Builder target) {
        if (!isSorted) {
            Arrays.sort(rows, 0, count);
        }
        for (int index = 0; index < count; index++) {
            target.add(rows[index]);
        }
    }

    private static void copyChunks(IdSet source, IdSet.Builder target) {
        for (IdSet.Cursor tile = source.openCursor(); tile.next(); ) {
            target.addChunk(tile);
        }
    }

    /** {@code tileCount} must not exceed {@link TileBitsets#MAX_BITSET_COUNT}, so that the cached bitsets stay valid. */
    private IdSet sortInBitsets(int tileCount) {
        TileBitsets sortedRows = new TileBitsets();
        long[] @Nullable [] cachedWords = new long[tileCount][];
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            int tile = row >>> TileMap.TILE_BITS;
            long[] words = cachedWords[tile];
            if (words == null) {
                words = sortedRows.provideWords(tile);
                cachedWords[tile] = words;
            }
            words[(char) row >>> 6] |= 1L << row;
        }
        return sortedRows.takeRows();
    }
}
