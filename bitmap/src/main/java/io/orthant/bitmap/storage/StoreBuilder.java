package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.rows.RowSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Builds a store from what a checkpoint saved. It ends with {@link #finish} or {@link #abort}. It creates the slots in groups, so that
 * the lookups of their names overlap and a page is allocated about once: several loading threads otherwise wait for the allocator's lock.
 */
public final class StoreBuilder {
    private static final int GROUP_SIZE = 1024;

    /** For fewer tags, a page grows with its usual spare capacity, since it would otherwise move again for the next one. */
    private static final int MIN_RESERVED_COUNT = 8;

    /** A tag without a slot yet. It holds the reference to {@code handle}, which is {@link Blocks#EMPTY} for inline rows. */
    @SuppressWarnings("ArrayRecordComponent")
    private record PendingTag(byte[] name, long handle, IdSet inlineRows, boolean hasColdValues, int addSeconds) {}

    private final RangeContent content;
    private final TagDictionary.Pin pin;
    private final List<PendingTag> group = new ArrayList<>();

    /** Takes over {@code dictionary} and retains {@code source}. */
    public StoreBuilder(NativeHeap heap, IdInterval interval, RowDictionary dictionary, TagSource source) {
        content = new RangeContent(heap, interval, dictionary);
        content.replaceSource(source);
        pin = content.names.pinIds();
    }

    public void addTag(TagKey key, StoredTag tag, int addSeconds) {
        RowSet rows = tag.computeMembers().cacheSinglePart();
        if (tag.values() == null && rows.countRows(Slots.MAX_INLINE_COUNT) <= Slots.MAX_INLINE_COUNT) {
            addToGroup(new PendingTag(key.getName(), Blocks.EMPTY, rows.collectRows(), false, addSeconds));
            return;
        }
        long handle = tag.values() == null
                ? BlockCodec.encode(content.heap, rows)
                : ValueTags.encode(content.heap, tag.values().selectRows(rows), _ -> {});
        addToGroup(new PendingTag(key.getName(), handle, IdSet.EMPTY, false, addSeconds));
    }

    /** Adds a tag that is loaded when a query first reads it. It must not be one that is always resident. */
    public void addColdTag(TagKey key, boolean hasValues, int addSeconds) {
        addToGroup(new PendingTag(key.getName(), Blocks.COLD, IdSet.EMPTY, hasValues, addSeconds));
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
        group.forEach(tag -> Blocks.release(content.heap, tag.handle));
        pin.close();
        content.release();
    }

    private void addToGroup(PendingTag tag) {
        group.add(tag);
        if (group.size() == GROUP_SIZE) {
            restoreGroup();
        }
    }

    private void restoreGroup() {
        PendingTag[] tags = group.toArray(PendingTag[]::new);
        int[] tagIds = provideIds(tags);
        group.clear();
        // Each ID, above the index of its tag.
        long[] order = new long[tags.length];
        Arrays.setAll(order, index -> (long) tagIds[index] << Integer.SIZE | index);
        Arrays.sort(order);
        for (int fromIndex = 0, toIndex = 0; fromIndex < order.length; fromIndex = toIndex) {
            int byteCount = 0;
            while (toIndex < order.length
                    && (order[toIndex] ^ order[fromIndex]) >>> (Integer.SIZE + TagDictionary.PAGE_BITS) == 0) {
                byteCount += Pages.computeTagBytes((int) tags[(int) order[toIndex++]].inlineRows.getCardinality());
            }
            if (toIndex - fromIndex >= MIN_RESERVED_COUNT) {
                Pages.reserveBytes(
                        content.heap, content.directory.provideEntry(tagIds[(int) order[fromIndex]]), byteCount);
            }
            for (int index = fromIndex; index < toIndex; index++) {
                restoreTag(tagIds[(int) order[index]], tags[(int) order[index]]);
            }
        }
    }

    private int[] provideIds(PendingTag[] tags) {
        int[] offsets = new int[tags.length + 1];
        int[] lengths = new int[tags.length];
        for (int index = 0; index < tags.length; index++) {
            lengths[index] = tags[index].name.length;
            offsets[index + 1] = offsets[index] + lengths[index];
        }
        byte[] names = new byte[offsets[tags.length]];
        for (int index = 0; index < tags.length; index++) {
            System.arraycopy(tags[index].name, 0, names, offsets[index], lengths[index]);
        }
        int[] tagIds = new int[tags.length];
        pin.findIds(names, offsets, lengths, tags.length, tagIds);
        Arrays.setAll(
                tagIds,
                index -> tagIds[index] == TagDictionary.NO_TAG ? pin.provideId(tags[index].name) : tagIds[index]);
        return tagIds;
    }

    private void restoreTag(int tagId, PendingTag tag) {
        long entry = content.directory.provideEntry(tagId);
        long slot = Pages.insertSlot(content.heap, entry, tagId);
        content.names.retainIds(tagId >>> TagDictionary.PAGE_BITS, 1L << tagId);
        Slots.setHandle(slot, tag.handle);
        Slots.setAddSeconds(slot, tag.addSeconds);
        Slots.setColdValues(slot, tag.hasColdValues);
        if (!tag.inlineRows.isEmpty()) {
            long address = Pages.resizeInlineRows(content.heap, entry, tagId, (int) tag.inlineRows.getCardinality());
            int count = 0;
            for (IdSet.Cursor tile = tag.inlineRows.openCursor(); tile.next(); ) {
                for (int index = 0; index < tile.getCardinality(); index++) {
                    Memory.putInt(address, count++, (int) tile.getBaseId() + tile.getValue(index));
                }
            }
            Slots.setInlineRows(Pages.locateSlot(entry, tagId), address, count);
        }
    }
}
