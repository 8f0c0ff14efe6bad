package io.orthant.bitmap.rows;

import io.orthant.bitmap.ids.IdSet;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Collects rows in any order. It sorts a few, and sets many in bitsets. */
final class RowSorter {
    /** From this many rows per tile on, scanning bitsets is faster than sorting. */
    private static final int MIN_BITSET_ROWS = 128;

    private final Map<Integer, long[]> wordsByTile = new TreeMap<>();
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

    /** Returns the bitset of a tile, in which the caller may set rows. */
    long[] provideWords(int tile) {
        return wordsByTile.computeIfAbsent(tile, _ -> new long[IdSet.WORD_COUNT]);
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
        wordsByTile.forEach(suppressed::clearBits);
    }

    /** Moves the collected rows to the empty {@code target}. */
    void drainRows(IdSet.Builder target) {
        int tileCount = (maxRow >>> TileMap.TILE_BITS) + 1;
        if (wordsByTile.isEmpty() && (isSorted || count < tileCount * MIN_BITSET_ROWS)) {
            if (!isSorted) {
                Arrays.sort(rows, 0, count);
            }
            for (int index = 0; index < count; index++) {
                target.add(rows[index]);
            }
        } else {
            setBits(tileCount);
            wordsByTile.forEach((tile, words) -> target.addChunk(tile, words));
            wordsByTile.clear();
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

    private void setBits(int tileCount) {
        long[] @Nullable [] cachedWords = new long[tileCount][];
        for (int index = 0; index < count; index++) {
            int row = rows[index];
            int tile = row >>> TileMap.TILE_BITS;
            long[] words = cachedWords[tile];
            if (words == null) {
                words = provideWords(tile);
                cachedWords[tile] = words;
            }
            words[(char) row >>> 6] |= 1L << row;
        }
    }
}
