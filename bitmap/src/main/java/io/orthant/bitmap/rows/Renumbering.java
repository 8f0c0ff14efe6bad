package io.orthant.bitmap.rows;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.NativeHeap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** A new dictionary for some rows of an old one, with direct tiles for the dense chunks and all other IDs in its sorted base. */
public final class Renumbering implements AutoCloseable {
    /** With {@link #STEP_TILES}, it bounds the IDs that are on the Java heap at a time. */
    private static final int STEP_LISTED_IDS = 1 << 16;

    /** Up to 2 MiB as bitsets. Each step scans all appended IDs, so smaller steps would take minutes on thousands of sparse tiles. */
    private static final int STEP_TILES = 256;

    private static final int PART_ROWS = RowSet.PART_TILES * TileMap.TILE_ROWS;

    private final RowDictionary original;
    private final RowDictionary dictionary;

    /** For a tile that moves whole, the bitset of its kept rows unless it keeps all; for another, a {@link RowTable}. */
    private final NativeBuffer tables;

    /** By old tile, the offset in {@link #tables}, or -1 if the tile keeps no row. */
    private final long[] tableOffsets;

    /** The old tiles that keep all rows. */
    private final BitSet fullTiles = new BitSet();

    /** By part of the new rows, the parts of the old rows that it takes rows from. */
    private final BitSet[] sourceParts;

    private final RowSorter sorter = new RowSorter();

    /** {@code rows} must not be retired. */
    Renumbering(NativeHeap heap, RowDictionary original, IdInterval interval, RowSet rows) {
        this.original = original;
        IdColumn sparseIds = new IdColumn(heap);
        LongStream.Builder denseChunks = LongStream.builder();
        long remainingCount = rows.countRows();
        for (long fromId = interval.firstId(); remainingCount > 0; ) {
            long lastId = Math.min(
                            original.getTiles().findLastId(fromId, STEP_TILES),
                            original.getListedIds().findLastId(fromId, STEP_LISTED_IDS))
                    | (IdSet.CHUNK_SIZE - 1);
            IdSet ids = original.toIds(original.selectRowSet(new IdInterval(fromId, lastId))
                    .intersect(rows)
                    .collectRows());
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
        tables = new NativeBuffer(heap);
        tableOffsets = new long[original.getTiles().getTileCount()];
        Arrays.fill(tableOffsets, -1);
        sourceParts = new BitSet[Math.ceilDiv(tiles.getTileCount(), RowSet.PART_TILES)];
        Arrays.setAll(sourceParts, _ -> new BitSet());
        long byteCount = 0;
        for (IdSet part : rows) {
            for (IdSet.Cursor tile = part.openCursor(); tile.next(); ) {
                tableOffsets[(int) tile.getChunkIndex()] = byteCount;
                byteCount += computeTableBytes(tile);
            }
        }
        tables.reallocate(0, byteCount);
        for (IdSet part : rows) {
            for (IdSet.Cursor tile = part.openCursor(); tile.next(); ) {
                writeTable(tile);
            }
        }
    }

    /** Returns the new dictionary, which is valid until {@link #close}. */
    public RowDictionary getDictionary() {
        return dictionary;
    }

    /** Returns the new numbers of those of the old {@code rows} that were kept. */
    public RowSet mapRows(RowSet rows) {
        return new RowSet(sourceParts.length, newPart -> {
            IdSet newRows = IdSet.EMPTY;
            BitSet oldParts = sourceParts[newPart];
            for (int part = oldParts.nextSetBit(0); part >= 0; part = oldParts.nextSetBit(part + 1)) {
                newRows = IdSets.unite(newRows, mapPart(rows.readPart(part), newPart));
            }
            return newRows;
        });
    }

    /** Returns the new number of an old row, or -1 if it was not kept. */
    public int mapRow(int oldRow) {
        int oldTile = oldRow >>> TileMap.TILE_BITS;
        if (tableOffsets[oldTile] < 0) {
            return -1;
        }
        long table = tables.getAddress() + tableOffsets[oldTile];
        int newTile = findMovedTile(oldTile);
        if (newTile < 0) {
            return RowTable.findNewRow(table, (char) oldRow);
        }
        return fullTiles.get(oldTile) || Bitsets.getBit(table, (char) oldRow) != 0
                ? TileMap.toRow(newTile, oldRow)
                : -1;
    }

    @Override
    public void close() {
        dictionary.release();
        tables.release();
    }

    private int computeTableBytes(IdSet.Cursor rows) {
        if (findMovedTile((int) rows.getChunkIndex()) < 0) {
            return RowTable.computeBytes(rows.getCardinality());
        }
        return rows.isFull() ? 0 : TileMap.TILE_ROWS / Byte.SIZE;
    }

    /** Writes the table of a tile with the kept {@code rows}. */
    private void writeTable(IdSet.Cursor rows) {
        int oldTile = (int) rows.getChunkIndex();
        int newTile = findMovedTile(oldTile);
        if (newTile < 0) {
            RowTable.writeTable(locateTable(rows), rows, row -> {
                int newRow = findNewRow(row);
                sourceParts[newRow / PART_ROWS].set(oldTile / RowSet.PART_TILES);
                return newRow;
            });
            return;
        }
        sourceParts[newTile / RowSet.PART_TILES].set(oldTile / RowSet.PART_TILES);
        if (rows.isFull()) {
            fullTiles.set(oldTile);
        } else {
            long[] words = new long[IdSet.WORD_COUNT];
            rows.setBits(words);
            Memory.write(locateTable(rows), words);
        }
    }

    /** Returns those new numbers of {@code rows} that lie in {@code newPart}. */
    private IdSet mapPart(IdSet rows, int newPart) {
        Map<Integer, IdSet.Cursor> movedTiles = new TreeMap<>();
        for (IdSet.Cursor tile = rows.openCursor(); tile.next(); ) {
            if (tableOffsets[(int) tile.getChunkIndex()] < 0) {
                continue;
            }
            long table = locateTable(tile);
            int newTile = findMovedTile((int) tile.getChunkIndex());
            if (newTile < 0) {
                tile.forEachId(row -> {
                    int newRow = RowTable.findNewRow(table, (char) row);
                    if (newRow >= 0 && newRow / PART_ROWS == newPart) {
                        sorter.addRow(newRow);
                    }
                });
            } else if (newTile / RowSet.PART_TILES == newPart) {
                movedTiles.put(newTile, tile.copy());
            }
        }
        IdSet.Builder movedRows = IdSet.Builder.borrow();
        movedTiles.forEach((newTile, tile) -> moveTile(tile, newTile, movedRows));
        return IdSets.unite(movedRows.build(), sorter.takeRows());
    }

    private long locateTable(IdSet.Cursor tile) {
        return tables.getAddress() + tableOffsets[(int) tile.getChunkIndex()];
    }

    private void moveTile(IdSet.Cursor tile, int newTile, IdSet.Builder target) {
        long keptRows = locateTable(tile);
        if (fullTiles.get((int) tile.getChunkIndex())) {
            target.addChunk(newTile, tile);
        } else if (tile.isArray()) {
            char[] values = new char[tile.getCardinality()];
            int count = 0;
            for (int index = 0; index < values.length; index++) {
                char value = tile.getValue(index);
                values[count] = value;
                count += (Memory.getByte(keptRows + (value >>> 3)) >>> (value & 7)) & 1;
            }
            target.addChunk(newTile, values, count);
        } else {
            long[] words = new long[IdSet.WORD_COUNT];
            Memory.read(keptRows, words);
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
