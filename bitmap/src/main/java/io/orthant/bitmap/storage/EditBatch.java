package io.orthant.bitmap.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The changes that one {@link PageWriter} made. Those of one tag are in the order in which they applied. Immutable. */
public final class EditBatch {
    private static final int KIND_BITS = 4;
    private static final EditKind[] KINDS = EditKind.values();

    /** This object, its arrays' headers, and its node in an {@link EditLog}. */
    private static final int OVERHEAD_BYTES = 80;

    private static final int NAME_OVERHEAD_BYTES = 24;

    /** The names of the dropped tags, whose IDs may have been reused. */
    final List<byte[]> droppedNames;

    /** The tag ID, the kind and the row. */
    private final long[] records;

    private final int editCount;
    private final long byteCount;

    private EditBatch(long[] records, int editCount, List<byte[]> droppedNames) {
        this.records = records;
        this.editCount = editCount;
        this.droppedNames = droppedNames;
        long nameBytes = 0;
        for (byte[] name : droppedNames) {
            nameBytes += NAME_OVERHEAD_BYTES + name.length;
        }
        byteCount = OVERHEAD_BYTES + (long) records.length * Long.BYTES + nameBytes;
    }

    public int getEditCount() {
        return editCount;
    }

    public int getTagId(int index) {
        return (int) (records[index] >>> (Integer.SIZE + KIND_BITS));
    }

    public EditKind getKind(int index) {
        return KINDS[(int) (records[index] >>> Integer.SIZE) & ((1 << KIND_BITS) - 1)];
    }

    public int getRow(int index) {
        return (int) records[index];
    }

    /** Returns the Java heap of this batch. */
    public long getByteCount() {
        return byteCount;
    }

    /** Collects the edits of one writer. */
    static final class Builder {
        private static final long[] NO_ELEMENTS = {};

        /** A few edits of most runs change nothing, and their space is not worth a copy. */
        private static final int MAX_SPARE_DIVISOR = 4;

        private final List<byte[]> droppedNames = new ArrayList<>();
        private long[] records = NO_ELEMENTS;
        private int recordCount;

        int getEditCount() {
            return recordCount;
        }

        /** Makes room for {@code editCount} further edits. */
        void reserveEdits(int editCount) {
            if (recordCount + editCount > records.length) {
                records = Arrays.copyOf(records, Math.max(recordCount + editCount, 2 * recordCount + 8));
            }
        }

        @SuppressWarnings("EnumOrdinal")
        void appendEdit(EditKind kind, int tagId, int row) {
            reserveEdits(1);
            records[recordCount++] = (long) (tagId << KIND_BITS | kind.ordinal()) << Integer.SIZE | row;
        }

        void appendDrop(int tagId, byte[] name) {
            appendEdit(EditKind.DROPPED, tagId, 0);
            droppedNames.add(name);
        }

        /** Replaces the removals with one {@code REPLACED} for each tag that is not in {@code replacedIds}, and adds it there. */
        void summarizeRemovals(BitSet replacedIds) {
            EditBatch batch = takeBatch();
            droppedNames.addAll(batch.droppedNames);
            for (int index = 0; index < batch.getEditCount(); index++) {
                int tagId = batch.getTagId(index);
                if (batch.getKind(index) != EditKind.REMOVE) {
                    appendEdit(batch.getKind(index), tagId, batch.getRow(index));
                } else if (!replacedIds.get(tagId)) {
                    replacedIds.set(tagId);
                    appendEdit(EditKind.REPLACED, tagId, 0);
                }
            }
        }

        /** Returns the collected edits, and forgets them. */
        EditBatch takeBatch() {
            EditBatch batch = new EditBatch(
                    records.length - recordCount <= recordCount / MAX_SPARE_DIVISOR
                            ? records
                            : Arrays.copyOf(records, recordCount),
                    recordCount,
                    List.copyOf(droppedNames));
            records = NO_ELEMENTS;
            recordCount = 0;
            droppedNames.clear();
            return batch;
        }
    }
}
