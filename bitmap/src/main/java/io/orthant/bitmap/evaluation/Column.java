package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitCodes;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.RowLists;
import java.util.Arrays;

/**
 * The content of a {@link StoredColumn} for one version.
 *
 * @param codes for each row the code of its only tag, and 0 if it has none or several
 * @param cache the address of the codes of recently probed rows, each with its row plus 1 above it. All repeated counts probe the same edited
 *     rows, and an entry costs one cache miss instead of one per digit. Readers race on the entries, but write only valid ones
 * @param cacheMask gives the index of a row's entry
 * @param sharedRows the rows that have several tags, in ascending order
 * @param sharedCodeSets the tags of each of those
 * @param rowCounts for each code, about the number of its rows
 */
record Column(
        StoredColumn source,
        ColumnTags tags,
        BitCodes codes,
        long cache,
        int cacheMask,
        int[] sharedRows,
        long[] sharedCodeSets,
        long[] rowCounts) {
    /** Returns the tags of {@code row}. */
    long readCodeSet(int row) {
        int code = codes.getCode(row);
        int index = code == 0 ? Arrays.binarySearch(sharedRows, row) : -1;
        return index >= 0 ? sharedCodeSets[index] : (1L << code) & ~1L;
    }

    /** Marks the rows that have a tag of {@code codeSet}; see {@link RowLists}. */
    void markRows(long rows, long marks, int rowCount, long codeSet) {
        codes.selectRows(rows, marks, rowCount, codeSet);
        for (int index = 0; index < rowCount && sharedRows.length > 0; index++) {
            if (countSharedTags(Memory.getInt(rows, index), codeSet) > 0) {
                Memory.putInt(marks, index, 1);
            }
        }
    }

    /** No reader may hold the column. */
    void setCode(int row, int code) {
        codes.setCode(row, code);
        Memory.putInt(cache, row & cacheMask, encodeEntry(row, code));
    }

    /** Adds to each of {@code sums} how many tags of {@code codeSet} its row has. It takes scratch memory. */
    void addCounts(Workspace workspace, long[] sums, long rows, long codeSet) {
        long missedIndexes = workspace.allocateRows(sums.length + 1L);
        int missCount = 0;
        // No branch depends on an entry, so their cache misses overlap.
        for (int index = 0; index < sums.length; index++) {
            int row = Memory.getInt(rows, index);
            int entry = Memory.getInt(cache, row & cacheMask);
            int isHit = (((entry >>> BitCodes.MAX_DIGITS) ^ (row + 1)) - 1) >>> 31;
            sums[index] += (codeSet >>> entry) & isHit;
            Memory.putInt(missedIndexes, missCount, index);
            missCount += 1 - isHit;
        }
        for (int miss = 0; miss < missCount; miss++) {
            int index = Memory.getInt(missedIndexes, miss);
            int row = Memory.getInt(rows, index);
            int code = codes.getCode(row);
            sums[index] += (codeSet >>> code) & 1;
            Memory.putInt(cache, row & cacheMask, encodeEntry(row, code));
        }
        for (int index = 0; index < sums.length && sharedRows.length > 0; index++) {
            sums[index] += countSharedTags(Memory.getInt(rows, index), codeSet);
        }
        workspace.cost += (sums.length + 4L * missCount) * TagProber.BITSET_COST;
    }

    /** Adds the shared rows with a tag of {@code codeSet} to {@code target}, which has one bitset per tile. */
    void setSharedRows(long target, int fromTile, int toTile, long codeSet) {
        int firstRow = fromTile * Bitsets.BITS;
        int found = Arrays.binarySearch(sharedRows, firstRow);
        for (int index = found < 0 ? ~found : found;
                index < sharedRows.length && sharedRows[index] < toTile * Bitsets.BITS;
                index++) {
            if ((sharedCodeSets[index] & codeSet) != 0) {
                Bitsets.setBit(target, sharedRows[index] - firstRow);
            }
        }
    }

    /** A row whose number does not fit gets an entry that matches none. */
    private static int encodeEntry(int row, int code) {
        return (row + 1) >>> (Integer.SIZE - BitCodes.MAX_DIGITS) == 0 ? (row + 1) << BitCodes.MAX_DIGITS | code : 0;
    }

    private int countSharedTags(int row, long codeSet) {
        int index = Arrays.binarySearch(sharedRows, row);
        return index < 0 ? 0 : Long.bitCount(sharedCodeSets[index] & codeSet);
    }
}
