package io.orthant.bitmap.storage;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.values.ValueSequence;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One version of a range on its way into a file. One thread at a time may read it until the store finishes or aborts it. */
public final class Checkpoint {
    /** The store's later changes, if this checkpoint renumbers the rows. */
    final Queue<Consumer<RangeContent>> changesToReplay = new ConcurrentLinkedQueue<>();

    private final boolean isRenumbering;
    private RangeVersion version;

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

    /** Returns what a delta file needs, for the caller to close. Afterwards {@link #getVersion} has no tag but the known users. */
    public ChangedTags takeChanges() {
        RangeVersion whole = version;
        ChangedTags changes = new ChangedTags(whole.getContent());
        version = whole.retainTags(TagSet.EMPTY);
        whole.release();
        return changes;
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
}
