package io.orthant.bitmap.rows;

import io.orthant.bitmap.ids.IdSet;
import java.util.Arrays;
import java.util.stream.LongStream;

/** An immutable set of rows that tests a member quickly, and takes at most 8 bytes per member. */
final class RowMask {
    static final RowMask EMPTY = new RowMask(new TileRows[0]);

    /** A tile with fewer rows lists them. */
    private static final int MIN_BITSET_ROWS = 1024;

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

    private RowMask(TileRows[] rowsByTile) {
        this.rowsByTile = rowsByTile;
    }

    /** Returns the union with {@code rows}, which shares the unchanged tiles. */
    RowMask withRows(IdSet rows) {
        int tileCount = rowsByTile.length;
        for (IdSet.Cursor chunk = rows.openCursor(); chunk.next(); ) {
            tileCount = Math.max(tileCount, (int) chunk.getChunkIndex() + 1);
        }
        TileRows[] union = Arrays.copyOf(rowsByTile, tileCount);
        Arrays.fill(union, rowsByTile.length, tileCount, NO_ROWS);
        for (IdSet.Cursor chunk = rows.openCursor(); chunk.next(); ) {
            int tile = (int) chunk.getChunkIndex();
            long[] words = getWords(tile).clone();
            chunk.setBits(words);
            union[tile] = encodeTile(words);
        }
        return new RowMask(union);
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
