package io.orthant.bitmap.rows;

import io.orthant.bitmap.ids.IdSet;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.LongStream;

/** An immutable set of rows that tests a member quickly, and takes at most 8 bytes per member. */
final class RowMask {
    static final RowMask EMPTY = new RowMask(new TileRows[0], new Object(), 0);

    /** A tile with fewer rows lists them. */
    private static final int MIN_BITSET_ROWS = 1024;

    /** The record of a tile and the header of its array. */
    private static final int TILE_OVERHEAD_BYTES = 32;

    private static final long[] NO_WORDS = new long[IdSet.WORD_COUNT];
    private static final TileRows NO_ROWS = new Values(new char[0]);
    private static final TileRows ALL_ROWS =
            new Words(LongStream.generate(() -> -1L).limit(IdSet.WORD_COUNT).toArray());

    private sealed interface TileRows {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Values(char[] sortedValues) implements TileRows {}

    @SuppressWarnings("ArrayRecordComponent")
    private record Words(long[] words) implements TileRows {}

    private final TileRows[] rowsByTile;

    /** Only masks with the same lineage share tiles, and only at the same index. */
    private final Object lineage;

    /** The Java heap of the elements of {@link #rowsByTile}. */
    private final long tileBytes;

    private RowMask(TileRows[] rowsByTile, Object lineage, long tileBytes) {
        this.rowsByTile = rowsByTile;
        this.lineage = lineage;
        this.tileBytes = tileBytes;
    }

    /** Returns the union with {@code rows}, which shares the unchanged tiles. */
    RowMask withRows(IdSet rows) {
        int tileCount = rowsByTile.length;
        for (IdSet.Cursor chunk = rows.openCursor(); chunk.next(); ) {
            tileCount = Math.max(tileCount, (int) chunk.getChunkIndex() + 1);
        }
        TileRows[] union = Arrays.copyOf(rowsByTile, tileCount);
        Arrays.fill(union, rowsByTile.length, tileCount, NO_ROWS);
        long unionBytes = tileBytes;
        for (IdSet.Cursor chunk = rows.openCursor(); chunk.next(); ) {
            int tile = (int) chunk.getChunkIndex();
            long[] words = getWords(tile).clone();
            chunk.setBits(words);
            unionBytes -= countTileBytes(union[tile]);
            union[tile] = encodeTile(words);
            unionBytes += countTileBytes(union[tile]);
        }
        return new RowMask(union, rowsByTile.length == 0 ? new Object() : lineage, unionBytes);
    }

    Object getLineage() {
        return lineage;
    }

    /** Returns the Java heap of this mask, including the tiles that it shares. */
    long getByteCount() {
        return (long) rowsByTile.length * Integer.BYTES + tileBytes;
    }

    /** Like {@link #getByteCount}, without the tiles of {@code base} and {@code countedTiles}. Adds the others to that set. */
    @SuppressWarnings("ReferenceEquality") // Only identical tiles share their memory.
    long countUnsharedBytes(RowMask base, Set<Object> countedTiles) {
        long byteCount = (long) rowsByTile.length * Integer.BYTES;
        for (int tile = 0; tile < rowsByTile.length; tile++) {
            TileRows rows = rowsByTile[tile];
            boolean isInBase = tile < base.rowsByTile.length && base.rowsByTile[tile] == rows;
            if (!isInBase && countedTiles.add(rows)) {
                byteCount += countTileBytes(rows);
            }
        }
        return byteCount;
    }

    /** The caller must not change the result. */
    long[] getWords(int tile) {
        if (!hasRowsInTile(tile)) {
            return NO_WORDS;
        }
        return switch (rowsByTile[tile]) {
            case Words(long[] words) -> words;
            case Values(char[] values) -> {
                long[] words = new long[IdSet.WORD_COUNT];
                for (char value : values) {
                    words[value >>> 6] |= 1L << value;
                }
                yield words;
            }
        };
    }

    @SuppressWarnings("ReferenceEquality") // NO_ROWS is a sentinel.
    boolean hasRowsInTile(int tile) {
        return tile < rowsByTile.length && rowsByTile[tile] != NO_ROWS;
    }

    boolean containsRow(int row) {
        int tile = row >>> TileMap.TILE_BITS;
        return hasRowsInTile(tile)
                && switch (rowsByTile[tile]) {
                    case Words(long[] words) -> ((words[(char) row >>> 6] >>> row) & 1) != 0;
                    case Values(char[] values) -> Arrays.binarySearch(values, (char) row) >= 0;
                };
    }

    IdSet toRows() {
        IdSet.Builder rows = new IdSet.Builder();
        for (int tile = 0; tile < rowsByTile.length; tile++) {
            switch (rowsByTile[tile]) {
                case Words(long[] words) -> rows.addChunk(tile, words);
                case Values(char[] values) -> rows.addChunk(tile, values, values.length);
            }
        }
        return rows.build();
    }

    @SuppressWarnings("ReferenceEquality") // All masks share the two constants.
    private static long countTileBytes(TileRows rows) {
        if (rows == NO_ROWS || rows == ALL_ROWS) {
            return 0;
        }
        return switch (rows) {
            case Words _ -> TILE_OVERHEAD_BYTES + (long) IdSet.WORD_COUNT * Long.BYTES;
            case Values(char[] values) -> TILE_OVERHEAD_BYTES + (long) values.length * Character.BYTES;
        };
    }

    private static TileRows encodeTile(long[] words) {
        int rowCount = 0;
        for (long word : words) {
            rowCount += Long.bitCount(word);
        }
        if (rowCount == TileMap.TILE_ROWS) {
            return ALL_ROWS;
        }
        if (rowCount >= MIN_BITSET_ROWS) {
            return new Words(words);
        }
        char[] values = new char[rowCount];
        for (int index = 0, count = 0; count < rowCount; index++) {
            for (long word = words[index]; word != 0; word &= word - 1) {
                values[count++] = (char) (index * Long.SIZE + Long.numberOfTrailingZeros(word));
            }
        }
        return new Values(values);
    }
}
