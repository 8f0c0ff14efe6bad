package io.orthant.bitmap.storage;

import static io.orthant.bitmap.names.TagDictionary.PAGE_BITS;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.values.ValueEditor;
import io.orthant.bitmap.values.ValueSequence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Changes the tags of unshared content, and records each change for {@link RangeContent#appendEdits}. One thread at a time may use a
 * writer. Several writers may work at once on different pages that {@link TagDirectory#preparePage} has prepared. An ID that may create
 * a tag must come from an open {@link TagDictionary.Pin}.
 */
final class PageWriter {
    /** A cold tag takes a larger update as a whole, since the logs would take 16 bytes for each row of a compressed chunk. */
    static final int MAX_COLD_EDIT_COUNT = 8192;

    /** Up to this size of the cold log, it takes the runs of a tag that no file has and that has no memory for its values. */
    private static final long MAX_COLD_LOG_BYTES = 32 << 20;

    /** The same for bitsets. The log is on the Java heap, and one small request can fill that of every range before any is charged. */
    private static final long MAX_COLD_BITSET_BYTES =
            Math.min(4 << 20, Runtime.getRuntime().maxMemory() / 512);

    /** For more rows, one pass over the tag can be faster than editing it row by row. */
    private static final int MAX_SINGLE_EDIT_COUNT = 32;

    /** An update is recorded without its rows if saving the tag whole takes at most this many bytes per updated row. */
    private static final int MAX_REWRITE_BYTES_PER_EDIT = 64;

    final EditBatch.Builder edits = new EditBatch.Builder();

    /** The added minus the removed pairs of {@link #edits}; for a bulk update, whether or not they changed anything. */
    long addedPairCount;

    /** Whether {@link #edits} drop a tag other than a staged copy. */
    boolean hasDrops;

    /** Whether a tag of {@link #edits} must be saved whole. */
    boolean hasRewrites;

    /** The increments of ordinary tags that were not applied. */
    final List<OverflowedPair> overflows = new ArrayList<>();

    private final RangeContent content;
    private final TagDirectory directory;
    private final NativeHeap heap;
    private final TagEditor editor;
    private final ValueEditor valueEditor;

    /** Whether {@link #summarizeRemovals} will follow, so that no cold tag may log single removals. */
    private final boolean summarizesRemovals;

    // The open tag, the entry of its writable page, and its slot.
    private int tagId;
    private long entry;
    private long slot;

    /** The checkpoint number that the slot had when it was opened. */
    private int previousCheckpointNumber;

    PageWriter(RangeContent content) {
        this(content, false);
    }

    PageWriter(RangeContent content, boolean summarizesRemovals) {
        this.summarizesRemovals = summarizesRemovals;
        this.content = content;
        directory = content.directory;
        heap = content.heap;
        editor = new TagEditor(heap);
        valueEditor = new ValueEditor(heap);
    }

    /** Applies the edits {@code [fromIndex, toIndex)}. */
    void applyEdits(SortedEdits sorted, int fromIndex, int toIndex) {
        edits.reserveEdits(toIndex - fromIndex);
        int[] tagIds = sorted.tagIds();
        EditPrefetcher prefetcher = EditPrefetcher.getForCurrentThread();
        for (int index = fromIndex, prefetchedIndex = fromIndex, tagEndIndex = fromIndex; index < toIndex; ) {
            if (index >= prefetchedIndex) {
                prefetchedIndex = prefetcher.loadEdits(directory, sorted, index, toIndex);
            }
            while (tagEndIndex < toIndex && tagIds[tagEndIndex] == tagIds[index]) {
                tagEndIndex++;
            }
            // So many edits of one tag come from a load, whose rows ascend. Each call may read a cold tag, or evict
            // runs.
            int endIndex = tagEndIndex <= prefetchedIndex
                            || tagEndIndex - index > MAX_COLD_EDIT_COUNT
                            || ColdTag.isColdOrRuns(directory.getHandle(tagIds[index]))
                    ? tagEndIndex
                    : prefetchedIndex;
            applyTagEdits(sorted, index, endIndex);
            index = endIndex;
        }
    }

    /** Records each tag with a removal as replaced instead, unless it is in {@code replacedIds}, to which it is added. */
    void summarizeRemovals(BitSet replacedIds) {
        edits.summarizeRemovals(replacedIds);
        hasRewrites = true;
    }

    /** An add creates the tag, even without rows. */
    void editTag(int editedId, IdSet rows, boolean isAdd) {
        if (!isAdd && !directory.hasTag(editedId)) {
            return;
        }
        long rowCount = rows.getCardinality();
        int oldEditCount = edits.getEditCount();
        openTag(editedId);
        boolean isBulkEdit = rowCount > MAX_COLD_EDIT_COUNT || (summarizesRemovals && !isAdd);
        if (isBulkEdit && heap.hasRoom() && !ColdTag.awaitsSelection(content, tagId)) {
            loadTag();
        }
        if (!isAdd) {
            evictSplitRuns(rowCount, oldEditCount);
        }
        long handle = Slots.getHandle(slot);
        // Counts that follow the edits would start over after each replacement of the known users.
        int maxSingleCount = tagId == TagDictionary.KNOWN_USERS ? MAX_COLD_EDIT_COUNT : MAX_SINGLE_EDIT_COUNT;
        if (isBulkEdit && Blocks.isCold(handle)) {
            appendBulkEdit(handle, isAdd ? new BulkEdit.Add(rows) : new BulkEdit.Remove(rows));
            addedPairCount += isAdd ? rowCount : -rowCount;
        } else if (ValueTags.isValueBlock(handle)) {
            boolean recordsRows = openValues(rowCount);
            rows.forEach(row -> editValue(isAdd ? SortedEdits.ADD : SortedEdits.REMOVE, (int) row, 0, recordsRows));
            finishValues();
        } else if (rowCount > maxSingleCount
                && !Blocks.isCold(handle)
                && rowCount * MAX_REWRITE_BYTES_PER_EDIT >= Blocks.getByteCount(handle)) {
            mergeRows(rows.openCursor(), rowCount, BlockCodec.countTiles(rows.openCursor()), isAdd);
        } else {
            rows.forEach(row -> editRow((int) row, isAdd));
        }
        if (isAdd) {
            setAddSeconds(oldEditCount);
        }
    }

    /** {@code rows} may read the tag that they replace. */
    void replaceTag(int replacedId, RowSet rows) {
        openTag(replacedId);
        setRows(rows);
        finishReplacement();
    }

    /** The tag is cold, so it takes edits before its members are known. */
    void replaceTag(int replacedId, DeferredSelection selection) {
        openTag(replacedId);
        setBlock(content.coldLog.appendBulkEdit(Blocks.COLD, new BulkEdit.Select(selection)));
        Slots.setColdValues(slot, false);
        finishReplacement();
    }

    /** Replaces a tag with the members and values of another one, and shares their block. */
    void copyTag(int sourceId, int targetId) {
        long handle = directory.getHandle(sourceId);
        if (Blocks.getEncoding(handle) == Blocks.INLINE) {
            // Opening the target may move the page of the source.
            long sourceRows = Slots.getInlineAddress(directory.findSlot(sourceId), handle);
            long[] rows = new long[Slots.getInlineCount(handle)];
            Arrays.setAll(rows, index -> Memory.getInt(sourceRows, index));
            openTag(targetId);
            setInlineRows(rows);
            finishReplacement();
            return;
        }
        if (Blocks.isCold(handle) && !heap.hasRoom()) {
            boolean hasValues = ValueTags.hasValues(directory.findSlot(sourceId));
            openTag(targetId);
            setBlock(content.coldLog.appendBulkEdit(handle, new BulkEdit.Rename(TagKey.of(content.names, sourceId))));
            Slots.setColdValues(slot, hasValues);
            finishReplacement();
            return;
        }
        if (Blocks.getBlock(handle) != 0) {
            Blocks.retain(heap, handle);
        } else {
            ValueSequence values = ValueTags.readValues(content, sourceId);
            if (values == null) {
                replaceTag(targetId, content.readRows(sourceId));
                return;
            }
            handle = ValueTags.encode(heap, values, _ -> {});
        }
        openTag(targetId);
        setBlock(handle);
        finishReplacement();
    }

    void dropTag(int droppedId) {
        if (directory.hasTag(droppedId)) {
            byte[] name = content.names.getName(droppedId);
            openTag(droppedId);
            setBlock(Blocks.EMPTY);
            Pages.removeSlot(heap, entry, tagId);
            content.names.releaseIds(tagId >>> PAGE_BITS, 1L << tagId);
            edits.appendDrop(tagId, name);
            hasDrops |= !TagDictionary.isInternal(name);
        }
    }

    /** Applies an update in rows that names a tag to {@code updatedId}, and leaves the known users as they are. */
    void applyUpdate(int updatedId, UpdateBatch.Kind kind, IdSet rows) {
        switch (kind) {
            case ADD, REMOVE -> editTag(updatedId, rows, kind == UpdateBatch.Kind.ADD);
            case CLEAR -> replaceTag(updatedId, RowSet.EMPTY);
            case DROP -> dropTag(updatedId);
            default -> {}
        }
    }

    private void applyTagEdits(SortedEdits sorted, int fromIndex, int toIndex) {
        byte[] kinds = sorted.kinds();
        boolean hasAdd = false;
        for (int index = fromIndex; index < toIndex && !hasAdd; index++) {
            hasAdd = kinds[index] != SortedEdits.REMOVE;
        }
        if (!hasAdd && !directory.hasTag(sorted.tagIds()[fromIndex])) {
            return;
        }
        int oldEditCount = edits.getEditCount();
        openTag(sorted.tagIds()[fromIndex]);
        if (summarizesRemovals && IntStream.range(fromIndex, toIndex).anyMatch(at -> kinds[at] == SortedEdits.REMOVE)) {
            loadTag();
        } else if (!hasAdd) {
            evictSplitRuns(toIndex - fromIndex, oldEditCount);
        }
        int index = fromIndex;
        for (boolean hasValues = ValueTags.hasValues(slot); index < toIndex; index++) {
            if (kinds[index] == SortedEdits.STAMP) {
                continue;
            }
            if (hasValues || (kinds[index] >= SortedEdits.PUT && !givesValueOne(sorted, index))) {
                break;
            }
            editRow(sorted.rows()[index], kinds[index] != SortedEdits.REMOVE);
        }
        if (index < toIndex) {
            if (!heap.hasRoom()) {
                evictPlainTag(edits.getEditCount() == oldEditCount);
            }
            applyValueEdits(sorted, index, toIndex);
        }
        if (hasAdd) {
            setAddSeconds(oldEditCount);
        }
    }

    /** Returns whether a put or an increment of the open tag, which has no values, is just an add. */
    private boolean givesValueOne(SortedEdits sorted, int index) {
        if (Objects.requireNonNull(sorted.values())[index] != Decimals.ONE) {
            return false;
        }
        if (sorted.kinds()[index] == SortedEdits.PUT) {
            return true;
        }
        if (!heap.isExhausted()) {
            loadTag();
        }
        return !Blocks.isCold(Slots.getHandle(slot)) && !Slots.containsRow(slot, sorted.rows()[index]);
    }

    /** Without memory, evicts the open tag if it has runs that {@code removalCount} removals may turn into a bitset. */
    private void evictSplitRuns(long removalCount, int oldEditCount) {
        long handle = Slots.getHandle(slot);
        if (Blocks.getEncoding(handle) == Blocks.RUNS
                && tagId > TagDictionary.SUPPRESSED_USERS
                && removalCount > (long) Blocks.getTileCount(handle) * BlockCodec.MAX_RUNS_PER_TILE
                && !heap.hasRoom()) {
            evictPlainTag(edits.getEditCount() == oldEditCount);
        }
    }

    /**
     * Makes the open tag cold before an edit that would multiply its memory. Values take up to 64 times as much as a bitset.
     *
     * @param isUnedited whether the tag is as it was when it was opened
     */
    private void evictPlainTag(boolean isUnedited) {
        long handle = Slots.getHandle(slot);
        int encoding = Blocks.getEncoding(handle);
        if (encoding != Blocks.BITSET && encoding != Blocks.RUNS) {
            return;
        }
        if (isUnedited && content.log.isCertainlySaved(previousCheckpointNumber)) {
            setBlock(Blocks.COLD);
        } else if (content.coldLog.getUnsavedBytes() + Blocks.getByteCount(handle)
                <= (encoding == Blocks.BITSET ? MAX_COLD_BITSET_BYTES : MAX_COLD_LOG_BYTES)) {
            BulkEdit edit = new BulkEdit.Create(Slots.readRows(slot).collectRows());
            setBlock(Blocks.COLD);
            appendBulkEdit(Blocks.COLD, edit);
        }
        Slots.setColdValues(slot, false);
    }

    private void appendBulkEdit(long coldHandle, BulkEdit edit) {
        Slots.setHandle(slot, content.coldLog.appendBulkEdit(coldHandle, edit));
        recordRewrite(EditKind.REPLACED);
    }

    /** Logs the edits of the open tag, which stays cold. Increments take one pass over its files. */
    private void applyColdValueEdits(SortedEdits sorted, int fromIndex, int toIndex, IdSet incrementedRows) {
        Map<Integer, Long> valuesByRow = new HashMap<>();
        if (!incrementedRows.isEmpty()) {
            incrementedRows.forEach(row -> valuesByRow.put((int) row, Decimals.NO_VALUE));
            ColdTag tag = new ColdTag(content, tagId, Slots.getHandle(slot));
            tag.readValues(RowSet.of(incrementedRows).intersect(tag.readRows()).cacheSinglePart())
                    .visitMembers(valuesByRow::put);
        }
        for (int index = fromIndex; index < toIndex; index++) {
            byte kind = sorted.kinds()[index];
            int row = sorted.rows()[index];
            long oldValue = valuesByRow.getOrDefault(row, Decimals.NO_VALUE);
            if (kind == SortedEdits.ADD) {
                editRow(row, true);
                valuesByRow.replace(row, Decimals.NO_VALUE, Decimals.ONE);
            } else if (kind == SortedEdits.REMOVE) {
                editRow(row, false);
                valuesByRow.replace(row, Decimals.NO_VALUE);
            } else if (kind != SortedEdits.STAMP) {
                long operand = Objects.requireNonNull(sorted.values())[index];
                long value = kind == SortedEdits.PUT || oldValue == Decimals.NO_VALUE ? operand : oldValue + operand;
                if (Decimals.isValid(value)) {
                    putColdValue(row, value);
                    valuesByRow.replace(row, value);
                } else {
                    recordOverflow(row, operand);
                }
            }
        }
    }

    private void putColdValue(int row, long millionths) {
        if (millionths == Decimals.ONE && !Slots.hasColdValues(slot)) {
            editRow(row, true);
            return;
        }
        Slots.setHandle(slot, content.coldLog.appendValue(Slots.getHandle(slot), row, millionths));
        Slots.setColdValues(slot, true);
        edits.appendEdit(EditKind.UNCHECKED_ADD, tagId, row);
        addedPairCount++;
    }

    private void recordOverflow(int row, long millionths) {
        TagKey key = TagKey.of(content.names, tagId);
        if (!key.isInternal()) {
            overflows.add(new OverflowedPair(key, row, millionths));
        }
    }

    private void applyValueEdits(SortedEdits sorted, int fromIndex, int toIndex) {
        if (Blocks.isCold(Slots.getHandle(slot))) {
            IdSet incrementedRows = IdSet.of(IntStream.range(fromIndex, toIndex)
                    .filter(index -> sorted.kinds()[index] == SortedEdits.INCREMENT)
                    .mapToLong(index -> sorted.rows()[index])
                    .toArray());
            // Reading the old values costs about as much as loading the tag, which spares later increments that.
            if (heap.isExhausted() || (incrementedRows.isEmpty() && toIndex - fromIndex <= MAX_COLD_EDIT_COUNT)) {
                applyColdValueEdits(sorted, fromIndex, toIndex, incrementedRows);
                return;
            }
            loadTag();
        }
        // Unlike other edits, an increment needs the tag in memory.
        if (sorted.kinds()[fromIndex] == SortedEdits.INCREMENT) {
            Slots.setAccessed(slot, true);
        }
        if (!ValueTags.isValueBlock(Slots.getHandle(slot))) {
            setBlock(ValueTags.encode(heap, ValueSequence.EMPTY.selectRows(Slots.readRows(slot)), _ -> {}));
        }
        long[] values = sorted.values();
        boolean recordsRows = openValues(toIndex - fromIndex);
        for (int index = fromIndex; index < toIndex; index++) {
            if (sorted.kinds()[index] != SortedEdits.STAMP) {
                editValue(sorted.kinds()[index], sorted.rows()[index], values == null ? 0 : values[index], recordsRows);
            }
        }
        finishValues();
    }

    /** Passes the open tag's block to the value editor. Returns whether the rows of {@code editCount} edits are to be recorded. */
    private boolean openValues(long editCount) {
        long handle = Slots.getHandle(slot);
        valueEditor.openBlock(Blocks.getBlock(handle));
        if (editCount > MAX_COLD_EDIT_COUNT && editCount * MAX_REWRITE_BYTES_PER_EDIT >= Blocks.getByteCount(handle)) {
            recordRewrite(EditKind.REPLACED);
            return false;
        }
        return true;
    }

    private void finishValues() {
        Slots.setHandle(slot, ValueTags.createHandle(valueEditor.finishBlock()));
    }

    private void editValue(byte kind, int row, long millionths, boolean recordsRow) {
        long oldValue = switch (kind) {
            case SortedEdits.ADD -> valueEditor.addRow(row);
            case SortedEdits.REMOVE -> valueEditor.removeRow(row);
            case SortedEdits.PUT -> valueEditor.putValue(row, millionths);
            case SortedEdits.INCREMENT -> valueEditor.incrementValue(row, millionths);
            default -> throw new IllegalArgumentException("the edit of row " + row + " has the unknown kind " + kind);
        };
        EditKind change = null;
        if ((oldValue == Decimals.NO_VALUE) != (kind == SortedEdits.REMOVE)) {
            change = kind == SortedEdits.REMOVE ? EditKind.REMOVE : EditKind.ADD;
            addedPairCount += kind == SortedEdits.REMOVE ? -1 : 1;
        } else if (kind == SortedEdits.INCREMENT && !Decimals.isValid(oldValue + millionths)) {
            recordOverflow(row, millionths);
        } else if (kind == SortedEdits.INCREMENT || (kind == SortedEdits.PUT && oldValue != millionths)) {
            change = EditKind.VALUE;
        }
        if (change != null && recordsRow) {
            edits.appendEdit(change, tagId, row);
        }
    }

    /** Makes a tag writable, and creates it if it is absent. */
    private void openTag(int openedId) {
        tagId = openedId;
        entry = directory.provideEntry(tagId);
        if ((Pages.getMask(entry) >>> tagId & 1) != 0) {
            slot = Pages.locateSlot(entry, tagId);
        } else {
            slot = Pages.insertSlot(heap, entry, tagId);
            content.names.retainIds(tagId >>> PAGE_BITS, 1L << tagId);
            recordRewrite(EditKind.CREATED);
        }
        previousCheckpointNumber = Slots.getCheckpointNumber(slot);
        Slots.setCheckpointNumber(slot, content.log.getCheckpointNumber());
    }

    private void loadTag() {
        if (Blocks.isCold(Slots.getHandle(slot))) {
            ValueSequence values = ValueTags.readValues(content, tagId);
            if (values == null) {
                setRows(content.readRows(tagId));
            } else {
                setBlock(ValueTags.encode(heap, values, _ -> {}));
            }
        }
    }

    /** A checkpoint saves the time only of a tag with a recorded change, so there must be one after the first {@code oldEditCount}. */
    private void setAddSeconds(int oldEditCount) {
        if (Slots.getAddSeconds(slot) != content.clockSeconds) {
            Slots.setAddSeconds(slot, content.clockSeconds);
            if (edits.getEditCount() == oldEditCount) {
                edits.appendEdit(EditKind.TOUCHED, tagId, 0);
            }
        }
    }

    private void finishReplacement() {
        Slots.setAddSeconds(slot, content.clockSeconds);
        recordRewrite(EditKind.REPLACED);
    }

    private void recordRewrite(EditKind kind) {
        edits.appendEdit(kind, tagId, 0);
        hasRewrites = true;
    }

    private void editRow(int row, boolean isAdd) {
        long handle = Slots.getHandle(slot);
        EditKind kind = isAdd ? EditKind.ADD : EditKind.REMOVE;
        if (Blocks.isCold(handle)) {
            Slots.setHandle(slot, content.coldLog.appendEdit(handle, isAdd ? row : ~row));
            kind = isAdd ? EditKind.UNCHECKED_ADD : EditKind.UNCHECKED_REMOVE;
        } else if (Blocks.getEncoding(handle) == Blocks.INLINE) {
            if (!tryEditInlineRows(handle, row, isAdd)) {
                return;
            }
        } else {
            long edited = editor.editRow(handle, row, isAdd);
            if (edited == TagEditor.UNCHANGED) {
                return;
            }
            Slots.setHandle(slot, edited);
        }
        edits.appendEdit(kind, tagId, row);
        addedPairCount += isAdd ? 1 : -1;
    }

    /** Returns whether the edit changes the members. */
    private boolean tryEditInlineRows(long handle, int row, boolean isAdd) {
        int count = Slots.getInlineCount(handle);
        long rows = Slots.getInlineAddress(slot, handle);
        int index = Blocks.searchRows(rows, count, 1, row);
        if ((index >= 0) == isAdd) {
            return false;
        }
        if (!isAdd) {
            long address = rows + (long) index * Integer.BYTES;
            Native.copy(address, address + Integer.BYTES, (long) (count - index - 1) * Integer.BYTES);
            rows = resizeInlineRows(count - 1);
            Slots.setInlineRows(slot, rows, count - 1);
        } else if (count < Slots.MAX_INLINE_COUNT) {
            rows = resizeInlineRows(count + 1);
            long address = rows + (long) ~index * Integer.BYTES;
            Native.copy(address + Integer.BYTES, address, (long) (count - ~index) * Integer.BYTES);
            Native.putInt(address, row);
            Slots.setInlineRows(slot, rows, count + 1);
        } else {
            setRows(Slots.readRows(slot).unite(RowSet.of(IdSet.of(row))));
        }
        return true;
    }

    private void mergeRows(IdSet.Cursor rows, long rowCount, int tileCount, boolean isAdd) {
        long handle = Slots.getHandle(slot);
        if (Blocks.getEncoding(handle) == Blocks.INLINE) {
            RowSet members = Slots.readRows(slot);
            setRows(isAdd ? members.unite(RowSet.of(rows)) : members.subtract(RowSet.of(rows)));
        } else {
            Slots.setHandle(slot, editor.mergeRows(handle, rows, rowCount, tileCount, isAdd));
        }
        addedPairCount += isAdd ? rowCount : -rowCount;
        recordRewrite(EditKind.REPLACED);
    }

    private void setRows(RowSet source) {
        RowSet rows = source.cacheSinglePart();
        if (rows.countRows(Slots.MAX_INLINE_COUNT) > Slots.MAX_INLINE_COUNT) {
            setBlock(BlockCodec.encode(heap, rows));
            return;
        }
        setInlineRows(rows.collectRows().toArray());
    }

    private void setInlineRows(long[] inlineRows) {
        Blocks.release(heap, Slots.getHandle(slot));
        long address = resizeInlineRows(inlineRows.length);
        for (int index = 0; index < inlineRows.length; index++) {
            Memory.putInt(address, index, (int) inlineRows[index]);
        }
        Slots.setInlineRows(slot, address, inlineRows.length);
    }

    /** Takes over the reference to {@code handle}, which has no inline rows. */
    private void setBlock(long handle) {
        Blocks.release(heap, Slots.getHandle(slot));
        resizeInlineRows(0);
        Slots.setHandle(slot, handle);
    }

    private long resizeInlineRows(int count) {
        long rows = Pages.resizeInlineRows(heap, entry, tagId, count);
        slot = Pages.locateSlot(entry, tagId);
        return rows;
    }
}
