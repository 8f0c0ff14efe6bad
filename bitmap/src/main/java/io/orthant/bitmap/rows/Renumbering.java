package io.orthant.bitmap.rows;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.memory.NativeHeap;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A new dictionary for some rows of an old one, with direct tiles for the dense chunks and all other IDs in its sorted base. */
public final class Renumbering implements AutoCloseable {
    /** Bounds the IDs that are on the Java heap at a time. */
    private static final int STEP_ROWS = 1 << 19;

    private final RowDictionary original;
    private final RowDictionary dictionary;
    private final RowMask keptRows;

    /** For each old tile that does not move whole, the new row of each row, or -1. */
    private final int[] @Nullable [] newRowsByTile;

    private final RowSorter sorter = new RowSorter();

    /** {@code rows} must not be retired. */
    Renumbering(NativeHeap heap, RowDictionary original, IdInterval interval, IdSet rows) {
        this.original = original;
        keptRows = RowMask.EMPTY.withRows(rows);
        IdColumn sparseIds = new IdColumn(heap);
        LongStream.Builder denseChunks = LongStream.builder();
        long remainingCount = rows.getCardinality();
        for (long fromId = interval.firstId(); remainingCount > 0; ) {
            long lastId = original.findLastId(fromId, STEP_ROWS) | (IdSet.CHUNK_SIZE - 1);
            IdSet ids = original.toIds(IdSets.intersect(rows, original.selectRows(new IdInterval(fromId, lastId))));
            for (IdSet.Cursor chunk = ids.openCursor(); chunk.next(); ) {
                remainingCount -= chunk.getCardinality();
                if (DensityPolicy.isDense(chunk, remainingCount == 0)) {
                    denseChunks.add(chunk.getChunkIndex());
                } else if (chunk.hasStrings()) {
                    chunk.readStrings().forEach(id -> sparseIds.appendId(id.getPosition(), id.getUtf8()));
                } else {
                    chunk.forEachId(id -> sparseIds.appendId(id, IdColumn.NO_TEXT));
                }
            }
            fromId = lastId + 1;
        }
        TileMap tiles = TileMap.EMPTY.withChunks(denseChunks.build()).withEntries(sparseIds.getCount());
        dictionary = new RowDictionary(heap, interval, tiles, sparseIds);
        newRowsByTile = new int[original.getTiles().getTileCount()][];
        for (IdSet.Cursor tile = rows.openCursor(); tile.next(); ) {
            if (findMovedTile((int) tile.getChunkIndex()) < 0) {
                int[] newRows = new int[TileMap.TILE_ROWS];
                Arrays.fill(newRows, -1);
                tile.forEachId(row -> newRows[(char) row] = findNewRow((int) row));
                newRowsByTile[(int) tile.getChunkIndex()] = newRows;
            }
        }
    }

    /** Returns the new dictionary, which is valid until {@link #close}. */
    public RowDictionary getDictionary() {
        return dictionary;
    }

    /** Returns the new numbers of those of the old {@code rows} that were kept. */
    public IdSet mapRows(IdSet rows) {
        Map<Integer, IdSet.Cursor> movedTiles = new TreeMap<>();
        for (IdSet.Cursor tile = rows.openCursor(); tile.next(); ) {
            int[] newRows = newRowsByTile[(int) tile.getChunkIndex()];
            int newTile = findMovedTile((int) tile.getChunkIndex());
            if (newTile >= 0) {
                movedTiles.put(newTile, tile.copy());
            } else if (newRows != null) {
                tile.forEachId(row -> {
                    if (newRows[(char) row] >= 0) {
                        sorter.addRow(newRows[(char) row]);
                    }
                });
            }
        }
        IdSet.Builder movedRows = new IdSet.Builder();
        movedTiles.forEach((newTile, tile) -> moveTile(tile, newTile, movedRows));
        return IdSets.unite(movedRows.build(), sorter.takeRows());
    }

    @Override
    public void close() {
        dictionary.release();
    }

    private void moveTile(IdSet.Cursor tile, int newTile, IdSet.Builder target) {
        if (tile.isArray()) {
            char[] values = new char[tile.getCardinality()];
            int count = 0;
            for (int index = 0; index < values.length; index++) {
                values[count] = tile.getValue(index);
                count += keptRows.containsRow((int) tile.getBaseId() + values[count]) ? 1 : 0;
            }
            target.addChunk(newTile, values, count);
        } else {
            long[] words = keptRows.getWords((int) tile.getChunkIndex()).clone();
            for (int index = 0; index < words.length; index++) {
                words[index] &= tile.getWord(index);
            }
            target.addChunk(newTile, words);
        }
    }

    /** Returns the new tile of a chunk that is direct in both dictionaries, or -1. */
    private int findMovedTile(int oldTile) {
        TileMap oldTiles = original.getTiles();
        return oldTiles.isDirect(oldTile) ? dictionary.getTiles().findTile(oldTiles.getChunk(oldTile)) : -1;
    }

    private int findNewRow(int oldRow) {
        long id = original.getId(oldRow);
        int tile = dictionary.getTiles().findTile(id >>> IdInterval.CHUNK_BITS);
        return tile >= 0
                ? TileMap.toRow(tile, id)
                : dictionary.findListedRow(
                        id,
                        original.readText(oldRow),
                        dictionary.getListedIds().base.findLowerBound(id));
    }
}
