package io.orthant.bitmap.rows;

import io.orthant.bitmap.ids.IdSet;
import java.util.Arrays;

/** An immutable set of rows that tests a member in constant time. */
final class RowMask {
    static final RowMask EMPTY = new RowMask(new long[0][]);

    private static final long[] NO_WORDS = new long[IdSet.WORD_COUNT];

    private final long[][] wordsByTile;

    private RowMask(long[][] wordsByTile) {
        this.wordsByTile = wordsByTile;
    }

    /** Returns the union with {@code rows}, which shares the unchanged tiles. */
    RowMask withRows(IdSet rows) {
        long[][] union = wordsByTile.clone();
        for (IdSet.Cursor chunk = rows.openCursor(); chunk.next(); ) {
            int tile = (int) chunk.getChunkIndex();
            int oldLength = union.length;
            if (tile >= oldLength) {
                union = Arrays.copyOf(union, tile + 1);
                Arrays.fill(union, oldLength, tile, NO_WORDS);
            }
            union[tile] = getWords(tile).clone();
            chunk.setBits(union[tile]);
        }
        return new RowMask(union);
    }

    /** The caller must not change the result. */
    long[] getWords(int tile) {
        return tile < wordsByTile.length ? wordsByTile[tile] : NO_WORDS;
    }

    @SuppressWarnings("ReferenceEquality") // NO_WORDS is a sentinel.
    boolean hasRowsInTile(int tile) {
        return getWords(tile) != NO_WORDS;
    }

    boolean containsRow(int row) {
        int tile = row >>> TileMap.TILE_BITS;
        return tile < wordsByTile.length && ((wordsByTile[tile][(char) row >>> 6] >>> row) & 1) != 0;
    }

    IdSet toRows() {
        IdSet.Builder rows = new IdSet.Builder();
        for (int tile = 0; tile < wordsByTile.length; tile++) {
            rows.addChunk(tile, wordsByTile[tile]);
        }
        return rows.build();
    }
}
