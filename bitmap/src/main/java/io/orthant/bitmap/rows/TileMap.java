package io.orthant.bitmap.rows;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * What each tile of 65,536 rows stands for. A <em>direct</em> tile is one chunk of integer IDs, and a row has the low 16 bits of
 * its ID. A <em>listed</em> tile is one page of 65,536 entries of {@link ListedIds}. Immutable.
 */
public final class TileMap {
    static final int TILE_BITS = IdInterval.CHUNK_BITS;
    static final int TILE_ROWS = IdSet.CHUNK_SIZE;
    static final int MAX_TILE_COUNT = Integer.MAX_VALUE / TILE_ROWS;
    static final TileMap EMPTY = new TileMap(new long[0]);

    /** By tile: the chunk index, or the complement of the page index. */
    private final long[] contents;

    /** The chunks of the direct tiles, in ascending order. */
    private final long[] chunks;

    private final int[] tilesOfChunks;
    private final int[] tilesOfPages;

    private TileMap(long[] contents) {
        if (contents.length > MAX_TILE_COUNT) {
            throw new IllegalStateException(
                    "a range needs " + contents.length + " tiles, the maximum is " + MAX_TILE_COUNT);
        }
        this.contents = contents;
        chunks =
                Arrays.stream(contents).filter(content -> content >= 0).sorted().toArray();
        tilesOfChunks = new int[chunks.length];
        tilesOfPages = new int[contents.length - chunks.length];
        for (int tile = 0; tile < contents.length; tile++) {
            if (contents[tile] >= 0) {
                tilesOfChunks[Arrays.binarySearch(chunks, contents[tile])] = tile;
            } else {
                tilesOfPages[(int) ~contents[tile]] = tile;
            }
        }
    }

    static TileMap readTiles(DataInput input) throws IOException {
        long[] contents = new long[input.readUnsignedShort()];
        for (int tile = 0; tile < contents.length; tile++) {
            contents[tile] = input.readLong();
        }
        return new TileMap(contents);
    }

    void writeTiles(DataOutput output) throws IOException {
        output.writeShort(contents.length);
        for (long content : contents) {
            output.writeLong(content);
        }
    }

    /** Appends a direct tile for each of {@code newChunks}. */
    TileMap withChunks(LongStream newChunks) {
        return new TileMap(LongStream.concat(Arrays.stream(contents), newChunks).toArray());
    }

    /** Appends listed tiles until there are rows for {@code entryCount} entries. */
    TileMap withEntries(int entryCount) {
        int pageCount = Math.ceilDiv(entryCount, TILE_ROWS);
        return pageCount <= tilesOfPages.length
                ? this
                : withChunks(LongStream.range(tilesOfPages.length, pageCount).map(page -> ~page));
    }

    /** Returns a number above every assigned row. */
    public int getRowCount() {
        return getTileCount() * TILE_ROWS;
    }

    int getTileCount() {
        return contents.length;
    }

    /** Returns the Java heap of the arrays. */
    long getByteCount() {
        return (long) contents.length * (Long.BYTES + Integer.BYTES) + (long) chunks.length * Long.BYTES;
    }

    int getDirectTileCount() {
        return chunks.length;
    }

    boolean isDirect(int tile) {
        return contents[tile] >= 0;
    }

    /** Returns the chunk index of a direct tile. */
    long getChunk(int tile) {
        return contents[tile];
    }

    /** Returns the direct tile of a chunk, or -1. */
    int findTile(long chunk) {
        if (chunks.length == 0) {
            return -1;
        }
        // Dense IDs have consecutive chunks, so the first guess is usually right.
        int guess = Math.clamp(chunk - chunks[0], 0, chunks.length - 1);
        int index = chunks[guess] == chunk ? guess : Arrays.binarySearch(chunks, chunk);
        return index < 0 ? -1 : tilesOfChunks[index];
    }

    int toRow(int entry) {
        return toRow(tilesOfPages[entry >>> TILE_BITS], entry);
    }

    /** Returns the row of {@code tile} with the low 16 bits of {@code value}. */
    static int toRow(int tile, long value) {
        return (tile << TILE_BITS) | (char) value;
    }

    /** Returns the entry of a row in a listed tile. */
    int toEntry(int row) {
        return toRow((int) ~contents[row >>> TILE_BITS], row);
    }

    static IdInterval toInterval(long chunk) {
        return new IdInterval(chunk << TILE_BITS, (chunk << TILE_BITS) + (TILE_ROWS - 1));
    }

    boolean hasChunkOutside(IdInterval interval) {
        return Arrays.stream(chunks).anyMatch(chunk -> !interval.contains(toInterval(chunk)));
    }

    /** Returns the highest ID up to which there are at most {@code tileCount} direct tiles from {@code fromId} on. */
    long findLastId(long fromId, int tileCount) {
        int position = Arrays.binarySearch(chunks, fromId >>> TILE_BITS);
        int index = Math.max(position, ~position) + tileCount;
        return index < chunks.length ? (chunks[index] << TILE_BITS) - 1 : Long.MAX_VALUE;
    }
}
