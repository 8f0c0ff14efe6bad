package io.orthant.bitmap.storage;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.values.ValueBlock;
import java.util.BitSet;
import java.util.function.IntPredicate;

/** Evicts the tags of one range that no query has read since the previous sweep (the CLOCK algorithm). */
final class EvictionClock {
    private int nextId;

    /** Makes the tags with a block that are {@code isSelected} cold, if the files and the log reproduce them. */
    static void evictAll(RangeContent content, IntPredicate isSelected) {
        new EvictionClock().sweepTags(content, isSelected, Long.MAX_VALUE);
    }

    /** Visits each tag at most once, until about {@code targetBytes} are evicted. Returns the evicted bytes. */
    long evictTags(RangeContent content, long targetBytes) {
        return sweepTags(
                content,
                tagId -> {
                    long slot = content.directory.findSlot(tagId);
                    boolean wasAccessed = Slots.isAccessed(slot);
                    Slots.setAccessed(slot, false);
                    return !wasAccessed;
                },
                targetBytes);
    }

    /** Tags with unsaved edits come last, since finding those edits takes a scan of the log. */
    private long sweepTags(RangeContent content, IntPredicate isSelected, long targetBytes) {
        TagDirectory directory = content.directory;
        BitSet editedIds = new BitSet();
        long evictedBytes = 0;
        int firstId = nextId;
        for (int endId : new int[] {Integer.MAX_VALUE, firstId}) {
            for (int tagId = directory.findNextTag(endId == firstId ? 0 : firstId);
                    tagId != TagDictionary.NO_TAG && tagId < endId && evictedBytes < targetBytes;
                    tagId = directory.findNextTag(tagId + 1)) {
                nextId = tagId + 1;
                if (tagId > TagDictionary.SUPPRESSED_USERS
                        && Blocks.getBlock(directory.getHandle(tagId)) != 0
                        && isSelected.test(tagId)) {
                    if (content.log.isCertainlySaved(Slots.getCheckpointNumber(directory.findSlot(tagId)))) {
                        evictedBytes += evictTag(content, tagId, new int[0]);
                    } else {
                        editedIds.set(tagId);
                    }
                }
            }
        }
        if (evictedBytes < targetBytes && !editedIds.isEmpty() && content.log.isComplete()) {
            UnsavedEdits unsaved = new UnsavedEdits(content.log, editedIds::get);
            for (int tagId = editedIds.nextSetBit(0);
                    tagId >= 0 && evictedBytes < targetBytes;
                    tagId = editedIds.nextSetBit(tagId + 1)) {
                int[] edits = unsaved.findEdits(tagId);
                evictedBytes += edits == null ? 0 : evictTag(content, tagId, edits);
            }
        }
        return evictedBytes;
    }

    /** Returns the bytes of the block that it released. */
    private static long evictTag(RangeContent content, int tagId, int[] unsavedEdits) {
        long slot = Pages.locateSlot(content.directory.provideEntry(tagId), tagId);
        long handle = Slots.getHandle(slot);
        ValueBlock values = ValueTags.isValueBlock(handle) ? ValueTags.openBlock(handle) : null;
        long coldHandle = Blocks.COLD;
        for (int edit : unsavedEdits) {
            long millionths = values == null || edit < 0 ? Decimals.NO_VALUE : values.findValue(edit);
            coldHandle = millionths == Decimals.NO_VALUE
                    ? content.coldLog.appendEdit(coldHandle, edit)
                    : content.coldLog.appendValue(coldHandle, edit, millionths);
        }
        long byteCount = content.heap.getCapacity(Blocks.getBlock(handle));
        Slots.setColdValues(slot, values != null);
        Slots.setHandle(slot, coldHandle);
        Blocks.release(content.heap, handle);
        return byteCount;
    }
}
