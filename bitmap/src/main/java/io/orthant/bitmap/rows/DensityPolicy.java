package io.orthant.bitmap.rows;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** Decides which chunks get a direct tile, and when rows are renumbered. No answer depends on it (journal/dense-rows.md). */
final class DensityPolicy {
    /** Leaves half of the rows for listed IDs, whatever the guesses. */
    static final int MAX_GUESSED_TILE_COUNT = TileMap.MAX_TILE_COUNT / 2;

    /** A chunk that one update makes dense is no guess. This leaves 33 million rows for listed IDs. */
    static final int MAX_DENSE_TILE_COUNT = TileMap.MAX_TILE_COUNT - 511;

    /** With more users, listing a chunk's IDs would take the memory of over 17 bitsets, to speed a count by under 4x. */
    static final int MIN_DENSE_CARDINALITY = TileMap.TILE_ROWS / 4;

    /** If one tag has this many new users in a chunk, all tags together probably fill it. */
    private static final int MIN_GUESSED_CARDINALITY = 1024;

    /** An appended ID takes up to 21 bytes and a sorted one 8.6, so this share keeps the mean under 12. */
    private static final int USERS_PER_APPENDED_ID = 4;

    /** Fewer appended IDs never justify rewriting a range. */
    private static final int MIN_RENUMBERED_ID_COUNT = 16_384;

    /** Appended IDs show that a chunk is filling once it has about this many. */
    private static final int MIN_FILLING_CARDINALITY = 64;

    private static final int SAMPLE_STRIDE = 8;

    /** Enough to show all chunks that may be guessed. More IDs are not sampled, which bounds the heap. */
    private static final int MAX_SAMPLED_ID_COUNT = 4 * MIN_FILLING_CARDINALITY * MAX_GUESSED_TILE_COUNT;

    private DensityPolicy() {}

    /** Judges all users of a chunk. Sequential IDs have yet to fill the last chunk of a range. */
    static boolean isDense(IdSet.Cursor users, boolean isLastChunk) {
        return !users.hasStrings()
                && users.getCardinality() >= (isLastChunk ? MIN_GUESSED_CARDINALITY : MIN_DENSE_CARDINALITY);
    }

    /** Judges a chunk by the IDs that one update adds: they are many and mostly new, or they continue dense IDs. */
    static boolean isLikelyDense(IdSet.Cursor ids, TileMap tiles, SortedIds base, long userCount) {
        if (tiles.getTileCount() >= (isDense(ids, false) ? MAX_DENSE_TILE_COUNT : MAX_GUESSED_TILE_COUNT)) {
            return false;
        }
        boolean isCandidate = ids.getCardinality() >= MIN_GUESSED_CARDINALITY
                || (tiles.findTile(ids.getChunkIndex() - 1) >= 0
                        && userCount >= (long) tiles.getDirectTileCount() * MIN_DENSE_CARDINALITY);
        if (!isCandidate || ids.hasStrings()) {
            return false;
        }
        return 2 * countIds(base, ids.getChunkIndex()) < ids.getCardinality();
    }

    /**
     * Judges chunks by the appended IDs, each time that their count has doubled. A table of dense IDs in random order fills all
     * chunks together, so no single update shows it.
     */
    static Set<Long> findFillingChunks(ListedIds listed, int previousCount, TileMap tiles) {
        IdColumn ids = listed.appended.column;
        int count = ids.getCount();
        if (ids.hasTexts()
                || count < MIN_RENUMBERED_ID_COUNT / 2
                || count > MAX_SAMPLED_ID_COUNT
                || Integer.highestOneBit(count) <= previousCount) {
            return Set.of();
        }
        long[] samples = IntStream.range(0, count / SAMPLE_STRIDE)
                .mapToLong(index -> ids.getId(index * SAMPLE_STRIDE) >>> TileMap.TILE_BITS)
                .sorted()
                .toArray();
        Set<Long> chunks = new TreeSet<>();
        int crowdedCount = 0;
        for (int start = 0, end = 0; start < samples.length; start = end) {
            while (end < samples.length && samples[end] == samples[start]) {
                end++;
            }
            if ((end - start) * SAMPLE_STRIDE >= MIN_FILLING_CARDINALITY) {
                crowdedCount += end - start;
                if (tiles.findTile(samples[start]) < 0
                        && countIds(listed.base, samples[start]) < MIN_FILLING_CARDINALITY) {
                    chunks.add(samples[start]);
                }
            }
        }
        // A few crowded chunks are bursts of Snowflake IDs.
        return 2 * crowdedCount > samples.length ? chunks : Set.of();
    }

    private static int countIds(SortedIds base, long chunkIndex) {
        IdInterval chunk = TileMap.toInterval(chunkIndex);
        return base.findUpperBound(chunk.lastId()) - base.findLowerBound(chunk.firstId());
    }

    static boolean hasManyAppendedIds(int appendedCount, long userCount) {
        return appendedCount >= Math.max(MIN_RENUMBERED_ID_COUNT, userCount / USERS_PER_APPENDED_ID);
    }

    /** Allows for one direct and one listed tile that have just been started. */
    static boolean hasManyUnusedRows(int tileCount, long userCount) {
        return (tileCount - 2L) * MIN_DENSE_CARDINALITY > userCount;
    }
}
