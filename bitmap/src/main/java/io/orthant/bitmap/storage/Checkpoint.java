package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.rows.RowSet;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One version of a range on its way into a file. Any thread may read it until the store finishes or aborts it. */
public final class Checkpoint {
    /** The store's later changes, if this checkpoint renumbers the rows. */
    final Queue<Consumer<RangeContent>> changesToReplay = new ConcurrentLinkedQueue<>();

    private final RangeVersion version;
    private final boolean isRenumbering;

    Checkpoint(RangeVersion version, boolean isRenumbering) {
        this.version = version;
        this.isRenumbering = isRenumbering;
    }

    public RangeVersion getVersion() {
        return version;
    }

    public boolean isRenumbering() {
        return isRenumbering;
    }

    /** Returns all tags in ascending order, with the staged copies and the known users. */
    public List<TagKey> listKeys() {
        RangeContent content = version.getContent();
        return Arrays.stream(content.keys.toArray()).filter(content::hasTag).toList();
    }

    /** Returns the tags that were changed or dropped since the last finished checkpoint, in ascending order. */
    public List<TagKey> listChangedKeys() {
        RangeContent content = version.getContent();
        return Arrays.stream(content.keys.toArray())
                .filter(content::hasUnsavedChanges)
                .toList();
    }

    /** Returns a listed tag's edits since the last finished checkpoint, or null if the tag must be written whole. */
    public @Nullable EditSequence readEdits(TagKey key) {
        RangeContent content = version.getContent();
        long entry = content.directory.findEntry(key);
        return content.log.isSaved(Entries.getRewritePosition(entry))
                ? EditSequence.of(content.log.readEdits(Entries.getEditPosition(entry)))
                : null;
    }

    /** Returns the rows that a renumbering must keep: the members of the internal tags, unless hidden. */
    public RowSet readUsedRows() {
        List<TagKey> keys = listKeys().stream().filter(TagKey::isInternal).toList();
        return new RowSet(
                Math.ceilDiv(version.getTileCount(), RowSet.PART_TILES),
                index -> keys.stream().map(key -> readRows(key).readPart(index)).reduce(IdSet.EMPTY, IdSets::unite));
    }

    /** Returns the range's clock at the last add or replace of a listed tag. */
    public int getAddSeconds(TagKey key) {
        return Entries.getAddSeconds(version.getContent().directory.findEntry(key));
    }

    /** Returns a tag's rows, including hidden ones. A cold tag stays cold. */
    public RowSet readRows(TagKey key) {
        return version.getContent().readRows(key);
    }
}
