package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitCodes;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.EditCursor;
import io.orthant.bitmap.storage.EditKind;
import io.orthant.bitmap.storage.RangeVersion;

/**
 * For each row, how many of some tags have it. The count saturates at the highest number that its digits hold, so with one digit it is the
 * union of the tags.
 */
final class StoredSet extends StoredBitsets {
    /** The cost that one use saves. */
    final long savedCost;

    StoredSet(NativeHeap heap, long key, StoredSets.Block block, RangeVersion version, int dictionaryEpoch) {
        super(heap, key, block.blocks().copyTagIds(block.index()), block.countDigits(), 0, version, dictionaryEpoch);
        savedCost = block.savedCost();
    }

    /** Returns the digits that tell the counts of {@code tagCount} tags apart up to {@code maxCount}. */
    static int countDigits(int tagCount, int maxCount) {
        return CounterNode.countDigits(Math.min(tagCount, maxCount));
    }

    /** Returns whether the counts are exact up to {@code maxCount}. */
    boolean hasCounts(int maxCount) {
        return countDigits(tagIds.length, maxCount) <= digitCount;
    }

    boolean isSaturating() {
        return !hasCounts(tagIds.length);
    }

    /**
     * Each tag's edits come in order, so no count leaves the range from 0 to the number of tags. A saturated count does not tell what a
     * remove leaves, so those rows are counted again, unless that costs more than a use saves.
     */
    @Override
    boolean applyEdits(Workspace workspace, RangeVersion version, EditCursor edits) {
        long scratchPosition = workspace.scratch.getPosition();
        long rows = workspace.allocateRows(edits.getEditCount());
        int rowCount = 0;
        while (isSaturating() && edits.next()) {
            if (edits.getKind() == EditKind.REMOVE) {
                Memory.putInt(rows, rowCount++, edits.getRow());
            }
        }
        boolean isKnown = rowCount == 0
                || ((long) rowCount * tagIds.length * TagProber.BITSET_COST <= Math.max(Costs.UNIT, savedCost)
                        && TagProber.areResident(version, tagIds));
        if (isKnown) {
            long[] counts = new long[rowCount];
            TagProber.addCounts(workspace, version, tagIds, rows, counts, Long.MAX_VALUE);
            Operand digits = prepareWrite(workspace);
            BitCodes stored = new BitCodes(digits.address, digits.getDigitStride(), digitCount);
            for (edits.rewind(); edits.next(); ) {
                if (edits.getKind() == EditKind.ADD) {
                    setCount(stored, edits.getRow(), stored.getCode(edits.getRow()) + 1);
                } else if (edits.getKind() == EditKind.REMOVE && rowCount == 0) {
                    setCount(stored, edits.getRow(), stored.getCode(edits.getRow()) - 1);
                }
            }
            for (int index = 0; index < rowCount; index++) {
                setCount(stored, Memory.getInt(rows, index), (int) counts[index]);
            }
        }
        workspace.scratch.releaseTo(scratchPosition);
        return isKnown;
    }

    private void setCount(BitCodes stored, int row, int exactCount) {
        stored.setCode(row, Math.min(exactCount, (1 << digitCount) - 1));
    }
}
