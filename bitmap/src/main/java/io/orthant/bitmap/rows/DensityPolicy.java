package io.orthant.bitmap.rows;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;

/** Decides which chunks get a direct tile, and when rows are renumbered. No answer depends on it (journal/dense-rows.md). */
final class DensityPolicy {
    /** Leaves half of the rows for listed IDs, whatever the guesses. */
    static final int MAX_GUESSED_TILE_COUNT = TileMap.MAX_TILE_COUNT / 2;

    /** With more users, listing a chunk's IDs would take the memory of over 17 bitsets, to speed a count by under 4x. */
    private static final int MIN_DENSE_CARDINALITY = TileMap.TILE_ROWS / 4;

    /** If one batch has this many new users in a chunk, later ones probably fill it. */
    static final int MIN_GUESSED_CARDINALITY = 1024;

    /** An appended ID takes up to 21 bytes and a sorted one 8.6, so this share keeps the mean under 12. */
    private static final int USERS_PER_APPENDED_ID = 4;

    /** Fewer appended IDs never justify rewriting a range. */
    private static final int MIN_RENUMBERED_ID_COUNT = 16_384;

    private DensityPolicy() {}

    /** Judges all users of a chunk. Sequential IDs have yet to fill the last chunk of a range. */
    static boolean isDense(IdSet.Cursor users, boolean isLastChunk) {
        return !users.hasStrings()
                && users.getCardinality() >= (isLastChunk ? MIN_GUESSED_CARDINALITY : MIN_DENSE_CARDINALITY);
    }

    /** Judges a chunk by the IDs that one update adds: they are many and mostly new, or they continue dense IDs. */
    static boolean isLikelyDense(IdSet.Cursor ids, TileMap tiles, SortedIds base, long userCount) {
        boolean isCandidate = ids.getCardinality() >= MIN_GUESSED_CARDINALITY
                || (tiles.findTile(ids.getChunkIndex() - 1) >= 0
                        && userCount >= (long) tiles.getDirectTileCount() * MIN_DENSE_CARDINALITY);
        if (!isCandidate || ids.hasStrings()) {
            return false;
        }
        IdInterval chunk = TileMap.toInterval(ids.getChunkIndex());
        return 2 * (base.findUpperBound(chunk.lastId()) - base.findLowerBound(chunk.firstId())) < ids.getCardinality();
    }

    static boolean hasManyAppendedIds(int appendedCount, long userCount) {
        return appendedCount >= Math.max(MIN_RENUMBERED_ID_COUNT, userCount / USERS_PER_APPENDED_ID);
    }

    /** Allows for one direct and one listed tile that have just been started. */
    static boolean hasManyUnusedRows(int tileCount, long userCount) {
        return (tileCount - 2L) * MIN_DENSE_CARDINALITY > userCount;
    }
}
