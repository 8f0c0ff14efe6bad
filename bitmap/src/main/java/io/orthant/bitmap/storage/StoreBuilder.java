package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.values.ValueSequence;

/** Builds a store from what a checkpoint saved. It ends with {@link #finish} or {@link #abort}. */
public final class StoreBuilder {
    private final RangeContent content;
    private final TagDictionary.Pin pin;

    /** Takes over {@code dictionary} and retains {@code source}. */
    public StoreBuilder(NativeHeap heap, IdInterval interval, RowDictionary dictionary, TagSource source) {
        content = new RangeContent(heap, interval, dictionary);
        content.replaceSource(source);
        pin = content.names.pinIds();
    }

    public void addTag(TagKey key, StoredTag tag, int addSeconds) {
        int tagId = pin.provideId(key.getName());
        if (tag.values() == null) {
            content.getWriter().restoreTag(tagId, tag.computeMembers(), addSeconds);
        } else {
            ValueSequence values = tag.values().selectRows(tag.computeMembers().cacheSinglePart());
            content.getWriter().restoreTag(tagId, ValueTags.encode(content.heap, values, _ -> {}), addSeconds);
        }
    }

    /** Adds a tag that is loaded when a query first reads it. It must not be one that is always resident. */
    public void addColdTag(TagKey key, boolean hasValues, int addSeconds) {
        int tagId = pin.provideId(key.getName());
        content.getWriter().restoreTag(tagId, Blocks.COLD, addSeconds);
        Slots.setColdValues(content.directory.findSlot(tagId), hasValues);
    }

    /** Hides the users outside the interval, and returns the store. */
    public RangeStore finish() {
        pin.close();
        content.restrictInterval(content.interval);
        content.appendEdits();
        return new RangeStore(content);
    }

    public void abort() {
        pin.close();
        content.release();
    }
}
