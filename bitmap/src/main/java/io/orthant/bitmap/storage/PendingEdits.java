package io.orthant.bitmap.storage;

import static io.orthant.bitmap.names.TagDictionary.PAGE_BITS;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The edits that an {@link ApplyRun} has put into log order and not yet applied. Once they are sorted, any threads may apply disjoint pages. */
final class PendingEdits {
    /** The kind of an edit that stands for a whole update. Its row is an index into {@link #wholeUpdates}. */
    private static final byte WHOLE_UPDATE = -1;

    private static final int DIGIT_BITS = 10;
    private static final int DIGIT_MASK = (1 << DIGIT_BITS) - 1;

    private record WholeUpdate(UpdateBatch.Kind kind, IdSet rows) {}

    private final List<WholeUpdate> wholeUpdates = new ArrayList<>(0);
    private int[] tagIds = {};
    private int[] rows = {};
    private byte[] kinds = {};
    private long @Nullable [] values;
    private int count;
    private long wholeUpdateBytes;

    int getCount() {
        return count;
    }

    /** Returns the work of the edits, as a number of single ones. */
    long getWeight() {
        return count + wholeUpdateBytes / Long.BYTES;
    }

    /** Returns the row that the edit at {@code index} adds to its tag, or -1. */
    int findAddedRow(int index) {
        byte kind = kinds[index];
        return kind == SortedEdits.ADD || kind >= SortedEdits.PUT ? rows[index] : -1;
    }

    void reserveEdits(int addedCount) {
        if (count + addedCount > tagIds.length) {
            int length = Math.max(count + addedCount, 2 * count);
            tagIds = Arrays.copyOf(tagIds, length);
            rows = Arrays.copyOf(rows, length);
            kinds = Arrays.copyOf(kinds, length);
            values = values == null ? null : Arrays.copyOf(values, length);
        }
    }

    void appendEdit(int tagId, int row, byte kind) {
        reserveEdits(1);
        tagIds[count] = tagId;
        rows[count] = row;
        kinds[count++] = kind;
    }

    void appendValueEdit(int tagId, int row, byte kind, long value) {
        appendEdit(tagId, row, kind);
        if (values == null) {
            values = new long[tagIds.length];
        }
        values[count - 1] = value;
    }

    void appendWholeUpdate(int tagId, UpdateBatch.Kind kind, IdSet updatedRows) {
        appendEdit(tagId, wholeUpdates.size(), WHOLE_UPDATE);
        wholeUpdates.add(new WholeUpdate(kind, updatedRows));
        wholeUpdateBytes += updatedRows.getByteCount();
    }

    /** Sorts by tag ID, and keeps the order of each tag's edits. */
    void sortByTag() {
        long[] keys = new long[count];
        int usedBits = 0;
        for (int index = 0; index < count; index++) {
            keys[index] = (long) tagIds[index] << Integer.SIZE | index;
            usedBits |= tagIds[index];
        }
        long[] target = new long[count];
        int[] offsets = new int[1 << DIGIT_BITS];
        for (int shift = Integer.SIZE; usedBits != 0; shift += DIGIT_BITS, usedBits >>>= DIGIT_BITS) {
            distributeKeys(keys, target, shift, offsets);
            long[] source = keys;
            keys = target;
            target = source;
        }
        int[] sortedRows = new int[count];
        byte[] sortedKinds = new byte[count];
        for (int index = 0; index < count; index++) {
            tagIds[index] = (int) (keys[index] >>> Integer.SIZE);
            sortedRows[index] = rows[(int) keys[index]];
            sortedKinds[index] = kinds[(int) keys[index]];
        }
        rows = sortedRows;
        kinds = sortedKinds;
        if (values != null) {
            for (int index = 0; index < count; index++) {
                target[index] = values[(int) keys[index]];
            }
            values = target;
        }
    }

    /** Returns the first index from {@code index} on at which a page of the sorted edits starts, or their count. */
    int findPageStart(int index) {
        int start = index;
        while (start > 0 && start < count && tagIds[start] >>> PAGE_BITS == tagIds[start - 1] >>> PAGE_BITS) {
            start++;
        }
        return start;
    }

    /** Makes the leaves of the sorted edits writable, which parallel writers must not do. */
    void preparePages(TagDirectory directory) {
        for (int index = 0; index < count; index = findPageStart(index + 1)) {
            directory.preparePage(tagIds[index] >>> PAGE_BITS);
        }
    }

    void applyEdits(PageWriter writer, int fromIndex, int toIndex) {
        SortedEdits edits = new SortedEdits(tagIds, rows, kinds, values);
        int start = fromIndex;
        for (int index = fromIndex; index < toIndex && !wholeUpdates.isEmpty(); index++) {
            if (kinds[index] == WHOLE_UPDATE) {
                writer.applyEdits(edits, start, index);
                WholeUpdate update = wholeUpdates.get(rows[index]);
                writer.applyUpdate(tagIds[index], update.kind, update.rows::openCursor);
                start = index + 1;
            }
        }
        writer.applyEdits(edits, start, toIndex);
    }

    private static void distributeKeys(long[] keys, long[] target, int shift, int[] offsets) {
        Arrays.fill(offsets, 0);
        for (long key : keys) {
            offsets[(int) (key >>> shift) & DIGIT_MASK]++;
        }
        for (int digit = 0, offset = 0; digit < offsets.length; digit++) {
            int digitCount = offsets[digit];
            offsets[digit] = offset;
            offset += digitCount;
        }
        for (long key : keys) {
            target[offsets[(int) (key >>> shift) & DIGIT_MASK]++] = key;
        }
    }
}
