package io.orthant.bitmap.storage;

import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.values.ValueSequence;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the tags that were changed or dropped since the last finished checkpoint, in the order of their names. It holds only the
 * tags that must be saved whole or have values, so updates copy no others while a delta file is written.
 */
public final class ChangedTags implements AutoCloseable {
    private final UnsavedEdits unsaved;
    private final RangeContent heldTags;

    // The tags that exist, in the order of their names.
    private final int[] tagIds;
    private final byte[][] names;
    private final int[] addSeconds;

    private final List<TagKey> droppedKeys;
    private int tagIndex;
    private int dropIndex;

    ChangedTags(RangeContent content) {
        unsaved = new UnsavedEdits(content.log, _ -> true);
        tagIds = content.names
                .streamAllIds()
                .filter(tagId -> unsaved.isChanged(tagId) && content.hasTag(tagId))
                .toArray();
        names = new byte[tagIds.length][];
        addSeconds = new int[tagIds.length];
        IntStream.Builder heldIds = IntStream.builder();
        for (int index = 0; index < tagIds.length; index++) {
            long slot = content.directory.findSlot(tagIds[index]);
            names[index] = content.names.getName(tagIds[index]);
            addSeconds[index] = Slots.getAddSeconds(slot);
            if (unsaved.isRewritten(tagIds[index]) || ValueTags.hasValues(slot)) {
                heldIds.add(tagIds[index]);
            }
        }
        droppedKeys = unsaved.droppedNames.stream()
                .map(TagKey::of)
                .filter(key -> !content.hasTag(content.findId(key)))
                .sorted()
                .distinct()
                .toList();
        heldTags = content.forkTags(heldIds.build().toArray());
    }

    /** Returns the current tag, or null at the end. */
    public @Nullable TagKey findKey() {
        if (isDropped()) {
            return droppedKeys.get(dropIndex);
        }
        return tagIndex < names.length ? TagKey.of(names[tagIndex]) : null;
    }

    /** Returns whether the current tag no longer exists. The other methods that read it then do not apply. */
    public boolean isDropped() {
        return dropIndex < droppedKeys.size()
                && (tagIndex == names.length
                        || Arrays.compareUnsigned(droppedKeys.get(dropIndex).getName(), names[tagIndex]) < 0);
    }

    /** Returns whether {@link #readTag} has all members. Otherwise it has only the edits, and the values of the edited rows. */
    public boolean isRewritten() {
        return unsaved.isRewritten(tagIds[tagIndex]);
    }

    public int getAddSeconds() {
        return addSeconds[tagIndex];
    }

    /** The result is valid until {@link #close}. */
    public StoredTag readTag() {
        int tagId = tagIds[tagIndex];
        int[] edits = unsaved.findEdits(tagId);
        if (edits == null) {
            return new StoredTag(heldTags.readRows(tagId), EditSequence.EMPTY, ValueTags.readValues(heldTags, tagId));
        }
        EditSequence sequence = EditSequence.of(edits);
        if (!heldTags.hasTag(tagId)) {
            return new StoredTag(RowSet.EMPTY, sequence, null);
        }
        long handle = heldTags.directory.getHandle(tagId);
        RowSet addedRows = sequence.applyTo(RowSet.EMPTY);
        return new StoredTag(
                RowSet.EMPTY,
                sequence,
                Blocks.isCold(handle)
                        ? new ColdTag(heldTags, tagId, handle).readValues(addedRows)
                        : ValueSequence.of(addedRows, () -> ValueTags.openBlock(handle)::findValue));
    }

    public void advance() {
        if (isDropped()) {
            dropIndex++;
        } else {
            tagIndex++;
        }
    }

    @Override
    public void close() {
        heldTags.release();
    }
}
