package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.values.ValueSequence;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of a range on its way into a file. One thread at a time may read it until the store finishes or aborts it. */
public final class Checkpoint {
    /** The store's later changes, if this checkpoint renumbers the rows. */
    final Queue<Consumer<RangeContent>> changesToReplay = new ConcurrentLinkedQueue<>();

    private final RangeVersion version;
    private final boolean isRenumbering;
    private @Nullable UnsavedEdits unsavedEdits;

    Checkpoint(RangeVersion version, boolean isRenumbering) {
        this.version = version;
        this.isRenumbering = isRenumbering;
    }

    public RangeVersion getVersion() {
        return version;
    }

    public NativeHeap getHeap() {
        return version.getContent().heap;
    }

    public boolean isRenumbering() {
        return isRenumbering;
    }

    /** Returns all tags in ascending order, with the staged copies and the known users. */
    public Stream<TagKey> streamKeys() {
        return version.toKeys(version.getTagDictionary().streamAllIds().filter(version::hasTag));
    }

    /** Returns the tags that were changed or dropped since the last finished checkpoint, in ascending order. */
    public List<TagKey> listChangedKeys() {
        UnsavedEdits unsaved = new UnsavedEdits(version.getContent().log, _ -> true);
        unsavedEdits = unsaved;
        Stream<TagKey> changed = version.toKeys(version.getTagDictionary()
                .streamAllIds()
                .filter(tagId -> unsaved.isChanged(tagId) && version.hasTag(tagId)));
        Stream<TagKey> dropped =
                unsaved.droppedNames.stream().map(TagKey::of).distinct().filter(key -> !version.hasTag(key));
        return Stream.concat(changed, dropped).sorted().toList();
    }

    /** Returns the edits of a tag of {@link #listChangedKeys}, or null if the tag must be written whole. */
    public @Nullable EditSequence readEdits(TagKey key) {
        int[] edits = Objects.requireNonNull(unsavedEdits).findEdits(version.findId(key));
        return edits == null ? null : EditSequence.of(edits);
    }

    /** Returns the rows that a renumbering must keep: the members of the internal tags, unless hidden. */
    public RowSet readUsedRows() {
        List<TagKey> keys = streamKeys().filter(TagKey::isInternal).toList();
        return new RowSet(
                Math.ceilDiv(version.getTileCount(), RowSet.PART_TILES),
                index -> keys.stream().map(key -> readRows(key).readPart(index)).reduce(IdSet.EMPTY, IdSets::unite));
    }

    /** Returns the range's clock at the last add or replace of a listed tag. */
    public int getAddSeconds(TagKey key) {
        return Slots.getAddSeconds(version.getContent().directory.findSlot(version.findId(key)));
    }

    /** Returns a tag's rows, including hidden ones. A cold tag stays cold. */
    public RowSet readRows(TagKey key) {
        return version.readRows(key);
    }

    /** Like {@link #readRows}, with their values. Returns null for a tag without values. */
    public @Nullable ValueSequence readValues(TagKey key) {
        return ValueTags.readValues(version.getContent(), version.findId(key));
    }

    /** Returns the values of the members that {@code edits} of {@link #readEdits} name, or null for a tag without values. */
    public @Nullable ValueSequence readEditedValues(TagKey key, EditSequence edits) {
        long handle = version.getContent().directory.getHandle(version.findId(key));
        return ValueTags.isValueBlock(handle)
                ? ValueSequence.of(edits.applyTo(RowSet.EMPTY), () -> ValueTags.openBlock(handle)::findValue)
                : null;
    }
}
