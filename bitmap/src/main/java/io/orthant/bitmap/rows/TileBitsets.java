package io.orthant.bitmap.rows;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects rows in one bitset per tile. A bitset can be thousands of times as large as the update that fills it, so beyond
 * {@link #MAX_BITSET_COUNT} they are encoded and released.
 */
public final class TileBitsets {
    /** 8 MiB, and enough for a range of 2^26 rows. */
    static final int MAX_BITSET_COUNT = 1024;

    private final Map<Integer, long[]> wordsByTile = new TreeMap<>();
    private IdSet encodedRows = IdSet.EMPTY;

    public boolean isEmpty() {
        return wordsByTile.isEmpty() && encodedRows.isEmpty();
    }

    /** Like {@link #provideWords}, but returns null instead of allocating. */
    public long @Nullable [] findWords(int tile) {
        return wordsByTile.get(tile);
    }

    /** Returns a bitset in which the caller may set rows of {@code tile}, until it asks for another tile. */
    public long[] provideWords(int tile) {
        if (wordsByTile.size() == MAX_BITSET_COUNT && !wordsByTile.containsKey(tile)) {
            encodedRows = takeRows();
        }
        return wordsByTile.computeIfAbsent(tile, _ -> new long[IdSet.WORD_COUNT]);
    }

    /** Returns and forgets the collected rows. */
    public IdSet takeRows() {
        IdSet.Builder tiles = new IdSet.Builder();
        wordsByTile.forEach((tile, words) -> tiles.addChunk(tile, words));
        wordsByTile.clear();
        IdSet rows = IdSets.unite(encodedRows, tiles.build());
        encodedRows = IdSet.EMPTY;
        return rows;
    }

    void removeRows(SuppressedRows suppressed) {
        wordsByTile.forEach(suppressed::clearBits);
        if (!encodedRows.isEmpty()) {
            IdSet.Builder keptRows = new IdSet.Builder();
            long[] words = new long[IdSet.WORD_COUNT];
            for (IdSet.Cursor tile = encodedRows.openCursor(); tile.next(); ) {
                tile.copyWords(words);
                suppressed.clearBits((int) tile.getChunkIndex(), words);
                keptRows.addChunk(tile.getChunkIndex(), words);
            }
            encodedRows = keptRows.build();
        }
    }
}
