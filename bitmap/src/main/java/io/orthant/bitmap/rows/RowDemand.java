package io.orthant.bitmap.rows;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import java.util.HashSet;
import java.util.Set;

/**
 * An upper bound of the rows that a batch adds to a range. A full chunk takes a few bytes, so one small file can exceed the
 * tiles of a range.
 *
 * @param rowCount a tile for each dense chunk without one, and a row for each other ID without a direct tile
 * @param sparseChunkCount the chunks of those other IDs, each of which may get a tile on a guess
 */
public record RowDemand(long rowCount, long sparseChunkCount) {
    /** Up to this many pairs, a range that is far from its limit estimates without reading the batch. */
    private static final int MAX_UNREAD_PAIR_COUNT = 1 << 20;

    public static RowDemand estimate(TileMap tiles, UpdateBatch batch) {
        long pairCount = batch.getPairCount();
        if (pairCount <= MAX_UNREAD_PAIR_COUNT && !isNearLimit(tiles)) {
            return new RowDemand(pairCount * (TileMap.TILE_ROWS / DensityPolicy.MIN_DENSE_CARDINALITY), pairCount);
        }
        Set<Long> denseChunks = new HashSet<>();
        long listedCount = 0;
        long sparseChunkCount = 0;
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            if (!BatchMapper.assignsRows(update) && update.getKind() != UpdateBatch.Kind.SUPPRESS_USERS) {
                continue;
            }
            for (IdSet.Cursor chunk = update.getIds(); chunk.next(); ) {
                if (tiles.findTile(chunk.getChunkIndex()) >= 0) {
                    continue;
                }
                if (DensityPolicy.isDense(chunk, false)) {
                    denseChunks.add(chunk.getChunkIndex());
                } else {
                    listedCount += chunk.getCardinality();
                    sparseChunkCount++;
                }
            }
        }
        return new RowDemand((long) denseChunks.size() * TileMap.TILE_ROWS + listedCount, sparseChunkCount);
    }

    /** Returns whether about half of the tiles are in use. */
    public static boolean isNearLimit(TileMap tiles) {
        return tiles.getTileCount() > DensityPolicy.MAX_GUESSED_TILE_COUNT;
    }

    /** Returns whether the batch fits after earlier ones that are not applied yet, whose demands sum to {@code pendingRowCount}. */
    public boolean fitsInto(TileMap tiles, long pendingRowCount) {
        long tileCount = tiles.getTileCount();
        long guessedCount = Math.max(0, DensityPolicy.MAX_GUESSED_TILE_COUNT - tileCount);
        tileCount += pendingRowCount > 0 ? guessedCount : Math.min(guessedCount, sparseChunkCount);
        return rowCount == 0
                || tileCount + Math.ceilDiv(pendingRowCount + rowCount, TileMap.TILE_ROWS)
                        <= DensityPolicy.MAX_DENSE_TILE_COUNT;
    }
}
