package io.orthant.bitmap.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The changes in an {@link EditLog}, grouped by tag. It takes 4 bytes for each edit, and for each ID up to the highest changed one. */
final class UnsavedEdits {
    /** The names of all dropped tags. They may repeat, and exist again. */
    final List<byte[]> droppedNames = new ArrayList<>();

    private final BitSet changedIds = new BitSet();
    private final BitSet rewrittenIds = new BitSet();
    private final int[] edits;

    /** For each ID, the index after its last edit. */
    private int[] endIndexes = {};

    /** Collects the changes of the tags that are {@code isSelected}. */
    UnsavedEdits(EditLog log, IntPredicate isSelected) {
        List<EditBatch> batches = log.listBatches();
        batches.forEach(batch -> countEdits(batch, isSelected));
        int editCount = 0;
        for (int tagId = 0; tagId < endIndexes.length; tagId++) {
            if (endIndexes[tagId] > 0) {
                changedIds.set(tagId);
            }
            int count = rewrittenIds.get(tagId) ? 0 : endIndexes[tagId];
            endIndexes[tagId] = editCount;
            editCount += count;
        }
        edits = new int[editCount];
        batches.forEach(this::copyEdits);
    }

    boolean isChanged(int tagId) {
        return changedIds.get(tagId);
    }

    boolean isRewritten(int tagId) {
        return rewrittenIds.get(tagId);
    }

    /** Returns a tag's edits as in {@link EditSequence}, or null if they do not name all changed rows. A changed value is an add. */
    int @Nullable [] findEdits(int tagId) {
        if (!isChanged(tagId)) {
            return new int[0];
        }
        return rewrittenIds.get(tagId)
                ? null
                : Arrays.copyOfRange(edits, tagId == 0 ? 0 : endIndexes[tagId - 1], endIndexes[tagId]);
    }

    private void countEdits(EditBatch batch, IntPredicate isSelected) {
        droppedNames.addAll(batch.droppedNames);
        for (int index = 0; index < batch.getEditCount(); index++) {
            int tagId = batch.getTagId(index);
            if (isSelected.test(tagId)) {
                if (tagId >= endIndexes.length) {
                    endIndexes =
                            Arrays.copyOf(endIndexes, Math.max(tagId + 1, endIndexes.length + endIndexes.length / 4));
                }
                EditKind kind = batch.getKind(index);
                if (kind.hasRow()) {
                    endIndexes[tagId]++;
                } else {
                    changedIds.set(tagId);
                    rewrittenIds.set(tagId, rewrittenIds.get(tagId) || kind != EditKind.TOUCHED);
                }
            }
        }
    }

    private void copyEdits(EditBatch batch) {
        for (int index = 0; index < batch.getEditCount(); index++) {
            int tagId = batch.getTagId(index);
            EditKind kind = batch.getKind(index);
            if (kind.hasRow() && changedIds.get(tagId) && !rewrittenIds.get(tagId)) {
                edits[endIndexes[tagId]++] = batch.getRow(index) ^ kind.getRemovalMask();
            }
        }
    }
}
