package io.orthant.bitmap.rows;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Native;
import java.util.function.IntUnaryOperator;

/**
 * A table in native memory from some rows of one tile to new rows, in at most 7 bytes per row. It starts with the number of
 * rows and their new rows. A sparse table continues with their sorted low 16 bits; a dense one with their bitset, and the number
 * of rows before each word.
 */
final class RowTable {
    private static final int BITSET_BYTES = TileMap.TILE_ROWS / Byte.SIZE;

    private RowTable() {}

    static int computeBytes(int rowCount) {
        int keyBytes =
                isSparse(rowCount) ? rowCount * Character.BYTES : BITSET_BYTES + IdSet.WORD_COUNT * Character.BYTES;
        return (1 + rowCount) * Integer.BYTES + keyBytes;
    }

    static void writeTable(long table, IdSet.Cursor rows, IntUnaryOperator findNewRow) {
        int rowCount = rows.getCardinality();
        char[] values = new char[rowCount];
        rows.copyValues(values);
        Memory.putInt(table, 0, rowCount);
        for (int index = 0; index < rowCount; index++) {
            Memory.putInt(table, 1 + index, findNewRow.applyAsInt((int) rows.getBaseId() + values[index]));
        }
        long keys = locateKeys(table, rowCount);
        if (isSparse(rowCount)) {
            Memory.write(keys, values, 0, rowCount);
            return;
        }
        for (int index = 0, rank = 0; index < IdSet.WORD_COUNT; index++) {
            Memory.putLong(keys + (long) index * Long.BYTES, rows.getWord(index));
            Native.putChar(keys + BITSET_BYTES + (long) index * Character.BYTES, rank);
            rank += Long.bitCount(rows.getWord(index));
        }
    }

    /** Returns the new row of the row whose low 16 bits are {@code value}, or -1. */
    static int findNewRow(long table, char value) {
        int rowCount = Memory.getInt(table);
        long keys = locateKeys(table, rowCount);
        int index = isSparse(rowCount) ? searchValues(keys, rowCount, value) : findRank(keys, value);
        return index < 0 ? -1 : Memory.getInt(table, 1 + index);
    }

    private static int searchValues(long values, int count, char value) {
        int index = 0;
        for (int length = count; length > 1; length -= length >>> 1) {
            int middle = index + (length >>> 1);
            index = Memory.getChar(values + (long) middle * Character.BYTES) <= value ? middle : index;
        }
        return Memory.getChar(values + (long) index * Character.BYTES) == value ? index : -1;
    }

    private static int findRank(long bitset, char value) {
        long word = Memory.getLong(bitset + (long) (value >>> 6) * Long.BYTES);
        return (word >>> value & 1) == 0
                ? -1
                : Memory.getChar(bitset + BITSET_BYTES + (long) (value >>> 6) * Character.BYTES)
                        + Long.bitCount(word & ~(-1L << value));
    }

    private static long locateKeys(long table, int rowCount) {
        return table + (1L + rowCount) * Integer.BYTES;
    }

    private static boolean isSparse(int rowCount) {
        return rowCount <= IdSet.MAX_ARRAY_CARDINALITY;
    }
}
