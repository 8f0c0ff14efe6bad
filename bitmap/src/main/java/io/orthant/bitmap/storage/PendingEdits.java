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

    private record WholeUpdate(UpdateBatch.Kind kind, IdSet rows) {}

    private final List<WholeUpdate> wholeUpdates = new ArrayList<>(0);
    private int[] tagIds = {};
    private int[] rows = {};
    private byte[] kinds = {};
    private long @Nullable [] values;
    private int count;
    private long wholeUpdateBytes;
    private long impliedRemovalCount;

    int getCount() {
        return count;
    }

    /** Returns the work of the edits, as a number of single ones. */
    long getWeight() {
        return count + wholeUpdateBytes / Long.BYTES;
    }

    /** Returns the removed pairs that no batch lists, since they follow from an assignment. */
    long getImpliedRemovalCount() {
        return impliedRemovalCount;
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

    void appendImpliedRemoval(int tagId, int row) {
        appendEdit(tagId, row, SortedEdits.REMOVE);
        impliedRemovalCount++;
    }

    void appendImpliedRemovals(int tagId, IdSet removedRows) {
        appendWholeUpdate(tagId, UpdateBatch.Kind.REMOVE, removedRows);
        impliedRemovalCount += removedRows.getCardinality();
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
        long[] order = EditOrder.sortEdits(count, index -> tagIds[index]);
        int[] sortedRows = new int[count];
        byte[] sortedKinds = new byte[count];
        for (int index = 0; index < count; index++) {
            tagIds[index] = EditOrder.getKey(order[index]);
            sortedRows[index] = rows[EditOrder.getIndex(order[index])];
            sortedKinds[index] = kinds[EditOrder.getIndex(order[index])];
        }
        rows = sortedRows;
        kinds = sortedKinds;
        if (values != null) {
            for (int index = 0; index < count; index++) {
                order[index] = values[EditOrder.getIndex(order[index])];
            }
            values = order;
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
                writer.applyUpdate(tagIds[index], update.kind, update.rows);
                start = index + 1;
            }
        }
        writer.applyEdits(edits, start, toIndex);
    }
}
