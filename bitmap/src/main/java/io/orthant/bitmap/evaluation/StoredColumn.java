package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitCodes;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.EditCursor;
import io.orthant.bitmap.storage.EditKind;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * For each row, which of some {@link ColumnTags} it has. That suits an attribute with one value per user: six bitsets then give any union
 * of 63 tags, and stay in the CPU cache for all counts of a pass. Nothing guarantees one value, so the few <em>shared</em> rows with several
 * are listed apart. See journal/stored-columns.md.
 */
final class StoredColumn extends StoredBitsets {
    /** With more, each scan would spend as long on them as on the digits. */
    static final int MAX_SHARED_ROWS_PER_TILE = 256;

    private final ColumnTags tags;
    private final long[] rowCounts;
    private int[] sharedRows = {};
    private long[] sharedCodeSets = {};

    StoredColumn(
            NativeHeap heap, long key, ColumnTags tags, long[] rowCounts, RangeVersion version, int dictionaryEpoch) {
        super(heap, key, tags.tagIds, tags.countDigits(), 1, version, dictionaryEpoch);
        this.tags = tags;
        this.rowCounts = rowCounts;
    }

    /** Like {@link #openDigits}. */
    @Nullable
    synchronized Column openColumn(Workspace workspace, RangeVersion version, int currentEpoch) {
        Operand digits = openDigits(workspace, version, currentEpoch);
        return digits == null ? null : createColumn(digits);
    }

    /** Sets the tags of some rows. No reader may hold the digits. */
    synchronized void writeCodeSets(Map<Integer, Long> codeSetsByRow) {
        Column column = createColumn(getDigits());
        boolean changesSharedRows = false;
        for (Map.Entry<Integer, Long> entry : codeSetsByRow.entrySet()) {
            int tagCount = Long.bitCount(entry.getValue());
            column.setCode(entry.getKey(), tagCount == 1 ? Long.numberOfTrailingZeros(entry.getValue()) : 0);
            changesSharedRows |= tagCount > 1 || Arrays.binarySearch(sharedRows, entry.getKey()) >= 0;
        }
        if (changesSharedRows) {
            mergeSharedRows(new TreeMap<>(codeSetsByRow));
        }
    }

    @Override
    boolean applyEdits(Workspace workspace, RangeVersion version, EditCursor edits) {
        Column column = createColumn(prepareWrite(workspace));
        Map<Integer, Long> codeSetsByRow = HashMap.newHashMap(edits.getEditCount());
        while (edits.next()) {
            if (edits.getKind() == EditKind.ADD || edits.getKind() == EditKind.REMOVE) {
                long codeSet = codeSetsByRow.computeIfAbsent(edits.getRow(), column::readCodeSet);
                codeSetsByRow.put(edits.getRow(), codeSet ^ 1L << tags.findCode(edits.getTagId()));
            }
        }
        workspace.cost += edits.getEditCount() * Costs.OPEN;
        writeCodeSets(codeSetsByRow);
        return sharedRows.length <= MAX_SHARED_ROWS_PER_TILE * version.getTileCount();
    }

    private Column createColumn(Operand digits) {
        BitCodes codes = new BitCodes(digits.address, digits.getDigitStride(), digitCount);
        return new Column(
                this,
                tags,
                codes,
                digits.address + digitCount * digits.getDigitStride(),
                Integer.highestOneBit(digits.tileCount) * (Bitsets.BYTES / Integer.BYTES) - 1,
                sharedRows,
                sharedCodeSets,
                rowCounts);
    }

    /** Readers keep the earlier arrays. */
    private void mergeSharedRows(SortedMap<Integer, Long> codeSetsByRow) {
        int[] rows = new int[sharedRows.length + codeSetsByRow.size()];
        long[] codeSets = new long[rows.length];
        int count = 0;
        int oldIndex = 0;
        // This row follows all others, and is not shared.
        codeSetsByRow.put(Integer.MAX_VALUE, 0L);
        for (Map.Entry<Integer, Long> entry : codeSetsByRow.entrySet()) {
            int row = entry.getKey();
            for (; oldIndex < sharedRows.length && sharedRows[oldIndex] <= row; oldIndex++) {
                if (sharedRows[oldIndex] < row) {
                    rows[count] = sharedRows[oldIndex];
                    codeSets[count++] = sharedCodeSets[oldIndex];
                }
            }
            if (Long.bitCount(entry.getValue()) > 1) {
                rows[count] = row;
                codeSets[count++] = entry.getValue();
            }
        }
        sharedRows = Arrays.copyOf(rows, count);
        sharedCodeSets = Arrays.copyOf(codeSets, count);
    }
}
