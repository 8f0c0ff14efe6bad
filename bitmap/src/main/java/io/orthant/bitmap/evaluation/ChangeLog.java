package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.RowLists;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.EditCursor;
import io.orthant.bitmap.storage.EditKind;
import io.orthant.bitmap.storage.EditPosition;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The latest edits of a {@link ColumnTags family} of tags in one range, each with the <em>history</em> of its row: one bit for each tag of the
 * family that has the row, apart from the edited tag. So any window and threshold finds its changes without probing a tag. They are far fewer
 * than its edits: most users who visit today are in the window of the last 30 days already. Each edit is probed once for all counts.
 *
 * <p>The entries lie in a ring of native memory, as one array per field.
 */
final class ChangeLog extends StoredItem {
    /**
     * @param rows for each change twice its row, plus 1 if the row has left the result
     * @param editCount that of all tags of the family meanwhile
     */
    record Changes(int[] rows, int editCount) {}

    /** Reading more entries than this per tile costs as much as a scan. */
    private static final int MAX_ENTRIES_PER_TILE = 512;

    private static final int MIN_CAPACITY = 1 << 8;
    private static final int MAX_CAPACITY = 1 << 15;

    // The fields. An edit is the index of its tag, above twice its row plus 1 for a remove. The words of the history
    // follow.
    private static final int NUMBER_FIELD = 0;
    private static final int EDIT_FIELD = 1;
    private static final int HISTORY_FIELD = 2;

    final TagBlocks tags;

    private final NativeHeap heap;
    private final int dictionaryEpoch;
    private final int capacity;
    private final int wordCount;

    /** The ID of each tag above its index, in ascending order. */
    private final long[] indexesById;

    /** 0 once the log is discarded. */
    private long block;

    private long entryCount;

    /** The log has all edits from the one with this number up to {@link #position}. */
    private long firstNumber;

    private EditPosition position;

    /** The tags that have been replaced or dropped. Their bits are wrong in the histories before the edit {@link #replacementEnd}. */
    private final long[] replacedMask;

    private long replacementEnd;

    /** The log is empty, and starts at {@code position}. */
    ChangeLog(NativeHeap heap, long key, TagBlocks tags, int capacity, EditPosition position, int dictionaryEpoch) {
        super(key);
        this.heap = heap;
        this.tags = tags;
        this.capacity = capacity;
        this.position = position;
        this.dictionaryEpoch = dictionaryEpoch;
        firstNumber = position.editCount();
        wordCount = Math.ceilDiv(tags.getTagIds().length, Long.SIZE);
        replacedMask = new long[wordCount];
        indexesById = new long[tags.getTagIds().length];
        Arrays.setAll(indexesById, index -> (long) tags.getTagId(index) << Integer.SIZE | index);
        Arrays.sort(indexesById);
        block = heap.allocate(getByteCount());
    }

    /** Returns the capacity for readers that need about {@code editCount} entries. */
    static int computeCapacity(int editCount, int tileCount) {
        return Math.clamp(8L * Integer.highestOneBit(editCount), MIN_CAPACITY, getMaxCapacity(tileCount));
    }

    static int getMaxCapacity(int tileCount) {
        return Integer.highestOneBit(Math.clamp((long) tileCount * MAX_ENTRIES_PER_TILE, MIN_CAPACITY, MAX_CAPACITY));
    }

    static long computeBytes(TagBlocks tags, int capacity) {
        return (long) capacity * Long.BYTES * (HISTORY_FIELD + Math.ceilDiv(tags.getTagIds().length, Long.SIZE));
    }

    int getCapacity() {
        return capacity;
    }

    @Override
    long getByteCount() {
        return computeBytes(tags, capacity);
    }

    @Override
    synchronized boolean isDiscarded() {
        return block == 0;
    }

    @Override
    synchronized void discard() {
        if (block != 0) {
            heap.release(block);
            block = 0;
        }
    }

    /** Returns whether the log has all edits up to {@code version}, which may be older than the log. It discards a log that cannot follow. */
    synchronized boolean tryAdvance(Workspace workspace, RangeVersion version, int currentEpoch) {
        EditPosition target = version.getEditPosition();
        if (block == 0 || target.rowEpoch() < position.rowEpoch()) {
            return false;
        }
        if (currentEpoch == dictionaryEpoch
                && target.rowEpoch() == position.rowEpoch()
                && (target.editCount() <= position.editCount() || tryUpdate(() -> tryCatchUp(workspace, version)))) {
            return true;
        }
        discard();
        return false;
    }

    /**
     * Returns the changes of the rows in at least {@code threshold} of the tags in {@code mask}, between two positions up to which the log has
     * {@link #tryAdvance advanced}. Returns null if they are unknown.
     */
    @Nullable
    synchronized Changes readChanges(
            Workspace workspace, EditPosition from, EditPosition to, long[] mask, int threshold) {
        if (block == 0
                || from.rowEpoch() != position.rowEpoch()
                || from.editCount() < firstNumber
                || from.editCount() > to.editCount()) {
            return null;
        }
        for (int word = 0; word < wordCount && from.editCount() < replacementEnd; word++) {
            if ((mask[word] & replacedMask[word]) != 0) {
                return null;
            }
        }
        long fromIndex = findEntry(from.editCount());
        int count = (int) (findEntry(to.editCount()) - fromIndex);
        long scratchPosition = workspace.scratch.getPosition();
        long changes = workspace.allocateRows(count + 1L);
        int firstSlot = (int) fromIndex & (capacity - 1);
        int wrappedCount = Math.max(0, firstSlot + count - capacity);
        int changeCount = selectChanges(changes, 0, firstSlot, firstSlot + count - wrappedCount, mask, threshold);
        int[] result = new int[selectChanges(changes, changeCount, 0, wrappedCount, mask, threshold)];
        for (int index = 0; index < result.length; index++) {
            result[index] = Memory.getInt(changes, index);
        }
        workspace.scratch.releaseTo(scratchPosition);
        workspace.cost += 2L * count * Costs.VALUE;
        return new Changes(result, count);
    }

    /** An edit changes the result if its tag is in the mask, and the other tags are one short of the threshold. */
    private int selectChanges(long changes, int changeCount, int fromSlot, int toSlot, long[] mask, int threshold) {
        int count = changeCount;
        long edits = locateField(EDIT_FIELD, 0);
        // The first two words need no inner loop, which would double the time.
        long firstWords = locateField(HISTORY_FIELD, 0);
        long secondWords = locateField(HISTORY_FIELD + Math.min(1, wordCount - 1), 0);
        long firstMask = mask[0];
        long secondMask = wordCount > 1 ? mask[1] : 0;
        for (int slot = fromSlot; slot < toSlot; slot++) {
            long offset = (long) slot * Long.BYTES;
            int otherCount = Long.bitCount(Memory.getLong(firstWords + offset) & firstMask)
                    + Long.bitCount(Memory.getLong(secondWords + offset) & secondMask);
            for (int word = 2; word < mask.length; word++) {
                otherCount += Long.bitCount(Memory.getLong(locateField(HISTORY_FIELD + word, slot)) & mask[word]);
            }
            if (otherCount == threshold - 1) {
                long edit = Memory.getLong(edits + offset);
                int tagIndex = (int) (edit >>> Integer.SIZE);
                Memory.putInt(changes, count, (int) edit);
                count += (int) (mask[tagIndex / Long.SIZE] >>> tagIndex) & 1;
            }
        }
        return count;
    }

    /** Returns the index of the first entry with at least {@code number}. */
    private long findEntry(long number) {
        long low = Math.max(0, entryCount - capacity);
        for (long high = entryCount; low < high; ) {
            long middle = (low + high) >>> 1;
            if (Memory.getLong(locateField(NUMBER_FIELD, middle)) < number) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Adds no entry if it returns false or throws. */
    private boolean tryCatchUp(Workspace workspace, RangeVersion version) {
        EditCursor cursor = version.readEditsInOrder(position, tags.getTagIds(), capacity);
        if (cursor == null) {
            return false;
        }
        long[] numbers = new long[cursor.getEditCount()];
        long[] edits = new long[numbers.length];
        int count = 0;
        while (cursor.next()) {
            int tagIndex = (int) indexesById[findInsertionPoint(indexesById, cursor.getTagId())];
            switch (cursor.getKind()) {
                case ADD, REMOVE -> {
                    numbers[count] = cursor.getNumber();
                    edits[count++] = (long) tagIndex << Integer.SIZE
                            | (2L * cursor.getRow() + (cursor.getKind() == EditKind.REMOVE ? 1 : 0));
                }
                case VALUE, TOUCHED, CREATED -> {}
                case UNCHECKED_ADD, UNCHECKED_REMOVE, REPLACED, DROPPED -> {
                    replacedMask[tagIndex / Long.SIZE] |= 1L << tagIndex;
                    replacementEnd = cursor.getNumber() + 1;
                }
            }
        }
        if (count > 0) {
            if (!TagProber.areResident(version, tags.getTagIds())) {
                return false;
            }
            appendEntries(workspace, version, numbers, Arrays.copyOf(edits, count));
        }
        position = version.getEditPosition();
        return true;
    }

    /** Undoes the edits from the last to the first, which gives the history at each. */
    private void appendEntries(Workspace workspace, RangeVersion version, long[] numbers, long[] edits) {
        // Each row above the index of one of its edits.
        long[] rows = new long[edits.length];
        Arrays.setAll(rows, index -> (long) ((int) edits[index] >>> 1) << Integer.SIZE | index);
        Arrays.sort(rows);
        long[][] histories = readHistories(workspace, version, rows);
        for (long index = Math.max(capacity, entryCount); index < entryCount + edits.length; index++) {
            firstNumber = Math.max(firstNumber, Memory.getLong(locateField(NUMBER_FIELD, index)) + 1);
        }
        for (int rank = rows.length - 1, rowRank = rank; rank >= 0; rank--) {
            rowRank = rows[rank] >>> Integer.SIZE == rows[rowRank] >>> Integer.SIZE ? rowRank : rank;
            int index = (int) rows[rank];
            int tagIndex = (int) (edits[index] >>> Integer.SIZE);
            Memory.putLong(locateField(NUMBER_FIELD, entryCount + index), numbers[index]);
            Memory.putLong(locateField(EDIT_FIELD, entryCount + index), edits[index]);
            for (int word = 0; word < wordCount; word++) {
                long tagBit = word == tagIndex / Long.SIZE ? 1L << tagIndex : 0;
                Memory.putLong(
                        locateField(HISTORY_FIELD + word, entryCount + index), histories[word][rowRank] & ~tagBit);
                histories[word][rowRank] ^= tagBit;
            }
        }
        entryCount += edits.length;
    }

    /** Returns, by word and row, the tags that have it now. */
    private long[][] readHistories(Workspace workspace, RangeVersion version, long[] rows) {
        Workspace.Mark mark = workspace.createMark();
        long rowList = workspace.allocateRows(rows.length);
        for (int index = 0; index < rows.length; index++) {
            Memory.putInt(rowList, index, (int) (rows[index] >>> Integer.SIZE));
        }
        long[][] histories = new long[wordCount][rows.length];
        TagProber.probeTags(
                workspace,
                version,
                tags.getTagIds(),
                rowList,
                rows.length,
                Long.MAX_VALUE,
                (tagIndex, marks) -> RowLists.addMarks(histories[tagIndex / Long.SIZE], marks, 1L << tagIndex));
        workspace.releaseTo(mark);
        return histories;
    }

    private static int findInsertionPoint(long[] sorted, int highHalf) {
        int index = Arrays.binarySearch(sorted, (long) highHalf << Integer.SIZE);
        return index < 0 ? ~index : index;
    }

    private long locateField(int field, long entryIndex) {
        return block + ((long) field * capacity + (entryIndex & (capacity - 1))) * Long.BYTES;
    }
}
