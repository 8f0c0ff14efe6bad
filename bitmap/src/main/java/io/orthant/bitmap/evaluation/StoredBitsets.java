package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.EditCursor;
import io.orthant.bitmap.storage.EditPosition;
import io.orthant.bitmap.storage.RangeVersion;
import org.jspecify.annotations.Nullable;

/**
 * A number for each row of one range, which is derived from some tag IDs at one position of the range's edit stream. It has one bitset per
 * binary digit. A reader of a later version first applies the edits in between, on a copy if an earlier reader still holds the bitsets.
 * Thread-safe.
 */
abstract sealed class StoredBitsets extends StoredItem permits StoredSet, StoredColumn {
    /** Applying more edits than this per tag and tile costs more than building the bitsets again. */
    private static final int MAX_EDITS_PER_TAG_TILE = 16;

    /** Keeps an update within a slice. */
    private static final int MAX_EDITS = 50_000;

    final int[] tagIds;
    final int digitCount;

    private final NativeHeap heap;

    /** The bitsets after the digits, which each copy clears. */
    private final int spareCount;

    private final int dictionaryEpoch;
    private EditPosition position;
    private int tileCount;

    /** Holds the digits from its first cache line on. 0 once they are discarded. */
    private long block;

    /** The content is undefined, and this must not be shared, until the caller has written {@link #getDigits}. */
    StoredBitsets(
            NativeHeap heap,
            long key,
            int[] tagIds,
            int digitCount,
            int spareCount,
            RangeVersion version,
            int dictionaryEpoch) {
        super(key);
        this.heap = heap;
        this.spareCount = spareCount;
        this.tagIds = tagIds;
        this.digitCount = digitCount;
        this.dictionaryEpoch = dictionaryEpoch;
        position = version.getEditPosition();
        tileCount = version.getTileCount();
        block = heap.allocate(getByteCount());
        clearSpareBitsets();
    }

    static long computeBytes(int digitCount, int tileCount) {
        return digitCount * Workspace.computeStride(tileCount) + Bitsets.ALIGNMENT;
    }

    @Override
    final synchronized long getByteCount() {
        return computeBytes(digitCount + spareCount, tileCount);
    }

    @Override
    final synchronized boolean isDiscarded() {
        return block == 0;
    }

    final synchronized Operand getDigits() {
        return Operand.ofDigits(
                (block + Bitsets.ALIGNMENT - 1) & -Bitsets.ALIGNMENT,
                Workspace.computeStride(tileCount),
                digitCount,
                tileCount);
    }

    /**
     * Returns the bitsets of all tiles of {@code version}, which {@code workspace} then holds. Returns null if the version is older than
     * they are, or if the edits since do not determine them; the latter discards them.
     */
    @Nullable
    final synchronized Operand openDigits(Workspace workspace, RangeVersion version, int currentEpoch) {
        if (!tryAdvance(workspace, version, currentEpoch)) {
            return null;
        }
        long heldBlock = block;
        heap.retain(heldBlock);
        workspace.addResource(() -> heap.release(heldBlock));
        return getDigits();
    }

    @Override
    final synchronized void discard() {
        if (block != 0) {
            heap.release(block);
            block = 0;
        }
    }

    /**
     * Applies the adds and removes among {@code edits}, which lead to {@code version}. It calls {@link #prepareWrite} before it changes
     * anything, and throws nothing after that. Returns false if the bitsets must be discarded.
     */
    abstract boolean applyEdits(Workspace workspace, RangeVersion version, EditCursor edits);

    /** Returns the digits, which no reader holds. */
    final Operand prepareWrite(Workspace workspace) {
        if (heap.isShared(block)) {
            copyBlock(workspace, tileCount);
        }
        return getDigits();
    }

    /** Returns whether the bitsets are now at the position of {@code version}. */
    private boolean tryAdvance(Workspace workspace, RangeVersion version, int currentEpoch) {
        EditPosition target = version.getEditPosition();
        if (block == 0 || isBefore(target, position)) {
            return false;
        }
        if (version.getTileCount() > tileCount) {
            copyBlock(workspace, version.getTileCount());
        }
        if (currentEpoch != dictionaryEpoch || (!target.equals(position) && !tryCatchUp(workspace, version))) {
            discard();
            return false;
        }
        position = target;
        return true;
    }

    private static boolean isBefore(EditPosition left, EditPosition right) {
        return left.rowEpoch() == right.rowEpoch()
                ? left.editCount() < right.editCount()
                : left.rowEpoch() < right.rowEpoch();
    }

    private boolean tryCatchUp(Workspace workspace, RangeVersion version) {
        long maxEditCount = (long) MAX_EDITS_PER_TAG_TILE * tagIds.length * version.getTileCount();
        EditCursor edits = version.readEditsSince(position, tagIds, (int) Math.min(MAX_EDITS, maxEditCount));
        if (edits == null) {
            return false;
        }
        workspace.cost += (tagIds.length + edits.getEditCount()) * Costs.SEARCH;
        boolean hasMemberEdit = false;
        while (edits.next()) {
            switch (edits.getKind()) {
                case ADD, REMOVE -> hasMemberEdit = true;
                case VALUE, TOUCHED, CREATED -> {}
                case UNCHECKED_ADD, UNCHECKED_REMOVE, REPLACED, DROPPED -> {
                    return false;
                }
            }
        }
        edits.rewind();
        return !hasMemberEdit || tryUpdate(() -> applyEdits(workspace, version, edits));
    }

    private void clearSpareBitsets() {
        Operand digits = getDigits();
        for (int index = digitCount; index < digitCount + spareCount; index++) {
            Bitsets.clear(digits.address + index * digits.getDigitStride(), tileCount);
        }
    }

    private void copyBlock(Workspace workspace, int newTileCount) {
        Operand source = getDigits();
        long oldBlock = block;
        block = heap.allocate(computeBytes(digitCount + spareCount, newTileCount));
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
        clearSpareBitsets();
        heap.release(oldBlock);
        workspace.cost += (long) digitCount * newTileCount * Costs.BITSET_TILE;
    }
}
