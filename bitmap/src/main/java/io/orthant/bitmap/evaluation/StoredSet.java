package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.RowLists;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.EditCursor;
import io.orthant.bitmap.storage.EditKind;
import io.orthant.bitmap.storage.EditPosition;
import io.orthant.bitmap.storage.RangeVersion;
import org.jspecify.annotations.Nullable;

/**
 * The union of some tag IDs in one range, or the count of them that each row has, at one position of the range's edit stream. A reader of
 * a later version first applies the edits in between, on a copy if an earlier reader still holds the bitsets. Thread-safe.
 */
final class StoredSet {
    /** Applying more edits than this per tag and tile costs more than building the set again. */
    private static final int MAX_EDITS_PER_TAG_TILE = 16;

    /** Keeps an update within a slice. */
    private static final int MAX_EDITS = 50_000;

    final long key;
    final int[] tagIds;
    final boolean isCount;

    /** The cost that one use saves. */
    final long savedCost;

    /** The sum of the savings, as of {@link #scorePeriod}. Readers race on both, which loses at most a use. */
    long score;

    long scorePeriod;

    private final NativeHeap heap;
    private final int dictionaryEpoch;
    private final int digitCount;
    private EditPosition position;
    private int tileCount;

    /** Holds the digits from its first cache line on. 0 once the set is discarded. */
    private long block;

    /** Only if counts that are updated from edits have asked for it. */
    private @Nullable ChangeLog log;

    /** The cost that one use of {@link #log} saves. */
    volatile long logSavedCost;

    /** The content is undefined, and the set must not be shared, until the caller has written {@link #getDigits}. */
    StoredSet(NativeHeap heap, long key, StoredSets.Candidate candidate, RangeVersion version, int dictionaryEpoch) {
        this.heap = heap;
        this.key = key;
        this.dictionaryEpoch = dictionaryEpoch;
        tagIds = candidate.blocks().copyTagIds(candidate.block());
        isCount = candidate.isCount();
        savedCost = candidate.savedCost();
        digitCount = countDigits(tagIds.length, isCount);
        position = version.getEditPosition();
        tileCount = version.getTileCount();
        block = heap.allocate(computeBytes(digitCount, tileCount));
    }

    static int countDigits(int tagCount, boolean isCount) {
        return isCount ? CounterNode.countDigits(tagCount) : 1;
    }

    static long computeBytes(int digitCount, int tileCount) {
        return digitCount * Workspace.computeStride(tileCount) + Bitsets.ALIGNMENT;
    }

    synchronized long getByteCount() {
        return computeBytes(digitCount, tileCount) + (log == null ? 0 : log.getByteCount());
    }

    synchronized boolean isDiscarded() {
        return block == 0;
    }

    synchronized Operand getDigits() {
        return Operand.ofDigits(
                (block + Bitsets.ALIGNMENT - 1) & -Bitsets.ALIGNMENT,
                Workspace.computeStride(tileCount),
                digitCount,
                tileCount);
    }

    /**
     * Returns the bitsets for {@code version}, which {@code workspace} then holds. Returns null if the version is older than this set, or
     * if the edits since do not determine its content; the latter discards the set.
     */
    @Nullable
    synchronized Operand openDigits(Workspace workspace, RangeVersion version, int currentEpoch) {
        if (!tryAdvance(workspace, version, currentEpoch)) {
            return null;
        }
        long heldBlock = block;
        heap.retain(heldBlock);
        workspace.addResource(() -> heap.release(heldBlock));
        return getDigits();
    }

    /** Returns the {@link ChangeLog changes} of {@code level} between {@code since} and {@code version}, or null if they are unknown. */
    synchronized int @Nullable [] readChanges(
            Workspace workspace, RangeVersion version, int currentEpoch, EditPosition since, int level, int maxCount) {
        return log != null && tryAdvance(workspace, version, currentEpoch) && since.rowEpoch() == position.rowEpoch()
                ? log.readChanges(since.editCount(), level, maxCount)
                : null;
    }

    /** Logs the changes after {@code version}, if this set can be used for it. */
    synchronized void startLog(Workspace workspace, RangeVersion version, int currentEpoch, long savedCostPerUse) {
        if (log == null && tryAdvance(workspace, version, currentEpoch)) {
            log = new ChangeLog(heap, tileCount, isCount);
            log.appendPosition(position.editCount());
            logSavedCost = savedCostPerUse;
        }
    }

    /** Frees the memory, once its readers have finished. */
    synchronized void discard() {
        if (block != 0) {
            heap.release(block);
            block = 0;
        }
        if (log != null) {
            log.release();
            log = null;
        }
    }

    /** Returns whether the set is now at the position of {@code version}. */
    private boolean tryAdvance(Workspace workspace, RangeVersion version, int currentEpoch) {
        EditPosition target = version.getEditPosition();
        if (block == 0 || isBefore(target, position)) {
            return false;
        }
        if (currentEpoch != dictionaryEpoch || (!target.equals(position) && !tryCatchUp(workspace, version))) {
            discard();
            return false;
        }
        if (log != null && !target.equals(position)) {
            log.appendPosition(target.editCount());
        }
        position = target;
        return true;
    }

    private static boolean isBefore(EditPosition left, EditPosition right) {
        return left.rowEpoch() == right.rowEpoch()
                ? left.editCount() < right.editCount()
                : left.rowEpoch() < right.rowEpoch();
    }

    /** Changes nothing if it returns false or throws. */
    private boolean tryCatchUp(Workspace workspace, RangeVersion version) {
        long maxEditCount = (long) MAX_EDITS_PER_TAG_TILE * tagIds.length * version.getTileCount();
        EditCursor edits = version.readEditsSince(position, tagIds, (int) Math.min(MAX_EDITS, maxEditCount));
        if (edits == null) {
            return false;
        }
        workspace.cost += (tagIds.length + edits.getEditCount()) * Costs.SEARCH;
        int memberEditCount = 0;
        int removeCount = 0;
        int lastTile = 0;
        while (edits.next()) {
            switch (edits.getKind()) {
                case ADD, REMOVE -> {
                    memberEditCount++;
                    removeCount += isRemove(edits) ? 1 : 0;
                    lastTile = Math.max(lastTile, edits.getRow() >>> IdInterval.CHUNK_BITS);
                }
                case VALUE, TOUCHED, CREATED -> {}
                case UNCHECKED_ADD, UNCHECKED_REMOVE, REPLACED, DROPPED -> {
                    return false;
                }
            }
        }
        if (memberEditCount == 0) {
            return true;
        }
        long scratchPosition = workspace.scratch.getPosition();
        long removedRows = isCount ? 0 : workspace.allocateRows(removeCount);
        int removedCount = isCount || removeCount == 0 ? 0 : findRemovedRows(workspace, version, edits, removedRows);
        if (removedCount >= 0) {
            if (heap.isShared(block) || lastTile >= tileCount) {
                copyBlock(workspace, Math.max(tileCount, lastTile + 1));
            }
            applyEdits(edits, removedRows, removedCount);
        }
        workspace.scratch.releaseTo(scratchPosition);
        return removedCount >= 0;
    }

    /** Writes the rows that a tag has lost and no tag has now, and returns their count, or -1 if a tag is cold. */
    private int findRemovedRows(Workspace workspace, RangeVersion version, EditCursor edits, long rows) {
        int count = 0;
        for (edits.rewind(); edits.next(); ) {
            if (isRemove(edits)) {
                Memory.putInt(rows, count++, edits.getRow());
            }
        }
        long marks = workspace.allocateMarks(count);
        for (int tagId : tagIds) {
            if (version.isCold(tagId)) {
                return -1;
            }
            Operand tag = workspace.openTag(version, tagId);
            if (!tag.isEmpty(0)) {
                tag.markMembers(rows, marks, count);
                workspace.cost += count * Costs.SEARCH;
            }
        }
        return RowLists.retainRows(rows, marks, count, false);
    }

    /** Each tag's edits come in order, so no count leaves the range from 0 to the number of tags. */
    private void applyEdits(EditCursor edits, long removedRows, int removedCount) {
        Operand digits = getDigits();
        for (edits.rewind(); edits.next(); ) {
            if (edits.getKind() == EditKind.ADD || (isCount && isRemove(edits))) {
                changeCount(digits, edits.getRow(), isRemove(edits));
            }
        }
        for (int index = 0; index < removedCount; index++) {
            changeCount(digits, Memory.getInt(removedRows, index), true);
        }
    }

    /** The count of a union saturates at 0 and 1. */
    private void changeCount(Operand digits, int row, boolean isDecrement) {
        int count = 0;
        for (int digit = 0; digit < digitCount; digit++) {
            count |= Bitsets.getBit(digits.address + digit * digits.getDigitStride(), row) << digit;
        }
        int newCount = isDecrement ? count - 1 : count + 1;
        if (newCount >>> digitCount != 0) {
            return;
        }
        // The digits that differ are the lowest ones.
        for (int digit = 0; (count ^ newCount) >>> digit != 0; digit++) {
            Bitsets.flipBit(digits.address + digit * digits.getDigitStride(), row);
        }
        if (log != null) {
            log.appendChange(row, Math.max(count, newCount), isDecrement);
        }
    }

    private void copyBlock(Workspace workspace, int newTileCount) {
        Operand source = getDigits();
        long oldBlock = block;
        block = heap.allocate(computeBytes(digitCount, newTileCount));
        tileCount = newTileCount;
        Operand target = getDigits();
        for (int digit = 0; digit < digitCount; digit++) {
            long offset = digit * target.getDigitStride();
            Native.copy(
                    target.address + offset,
                    source.address + digit * source.getDigitStride(),
                    (long) source.tileCount * Bitsets.BYTES);
            Bitsets.clear(target.getBitset(source.tileCount) + offset, newTileCount - source.tileCount);
        }
        heap.release(oldBlock);
        workspace.cost += (long) digitCount * newTileCount * Costs.BITSET_TILE;
    }

    private static boolean isRemove(EditCursor edits) {
        return edits.getKind() == EditKind.REMOVE;
    }
}
