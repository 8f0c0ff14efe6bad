package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.rows.RowSet;
import java.util.Arrays;

/** Builds a store from what a checkpoint saved. It ends with {@link #finish} or {@link #abort}. */
public final class StoreBuilder {
    /** The inline tags whose cache misses overlap. */
    private static final int GROUP_SIZE = 32;

    private final RangeContent content;
    private final TagDictionary.Pin pin;

    // The inline tags that are not in their pages yet. Their names lie one after another.
    private final RowSet[] groupRows = new RowSet[GROUP_SIZE];
    private final int[] groupAddSeconds = new int[GROUP_SIZE];
    private final int[] nameOffsets = new int[GROUP_SIZE + 1];
    private final int[] nameLengths = new int[GROUP_SIZE];
    private final int[] groupIds = new int[GROUP_SIZE];
    private byte[] names = {};
    private int groupCount;

    /** Takes over {@code dictionary} and retains {@code source}. */
    public StoreBuilder(NativeHeap heap, IdInterval interval, RowDictionary dictionary, TagSource source) {
        content = new RangeContent(heap, interval, dictionary);
        content.replaceSource(source);
        pin = content.names.pinIds();
    }

    public void addTag(TagKey key, StoredTag tag, int addSeconds) {
        RowSet rows = tag.computeMembers().cacheSinglePart();
        if (tag.values() != null) {
            long handle = ValueTags.encode(content.heap, tag.values().selectRows(rows), _ -> {});
            content.getWriter().restoreTag(pin.provideId(key.getName()), handle, addSeconds);
        } else if (rows.getPartCount() > 1 || rows.countRows() > Slots.MAX_INLINE_COUNT) {
            content.getWriter().restoreTag(pin.provideId(key.getName()), rows, addSeconds);
        } else {
            addToGroup(key.getName(), rows, addSeconds);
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
        restoreGroup();
        pin.close();
        content.restrictInterval(content.interval);
        content.appendEdits();
        return new RangeStore(content);
    }

    public void abort() {
        pin.close();
        content.release();
    }

    private void addToGroup(byte[] name, RowSet rows, int addSeconds) {
        int offset = nameOffsets[groupCount];
        if (offset + name.length > names.length) {
            names = Arrays.copyOf(names, 2 * (offset + name.length));
        }
        System.arraycopy(name, 0, names, offset, name.length);
        nameLengths[groupCount] = name.length;
        groupRows[groupCount] = rows;
        groupAddSeconds[groupCount] = addSeconds;
        nameOffsets[++groupCount] = offset + name.length;
        if (groupCount == GROUP_SIZE) {
            restoreGroup();
        }
    }

    private void restoreGroup() {
        pin.findIds(names, nameOffsets, nameLengths, groupCount, groupIds);
        for (int index = 0; index < groupCount; index++) {
            int tagId = groupIds[index] != TagDictionary.NO_TAG
                    ? groupIds[index]
                    : pin.provideId(names, nameOffsets[index], nameLengths[index]);
            content.getWriter().restoreTag(tagId, groupRows[index], groupAddSeconds[index]);
        }
        groupCount = 0;
    }
}
