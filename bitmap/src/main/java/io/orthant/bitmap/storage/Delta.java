package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes to a range since a checkpoint, on the heap. Each change makes a new delta that shares most of the old. */
final class Delta extends Layer {
    static final Delta EMPTY = new Delta(TagTrie.EMPTY, null, 0, false, false);

    private final @Nullable Object[] tags;
    /** Only the tags that this delta created need an order; files have it for the others. */
    private final @Nullable NameTree createdNames;

    private final long byteCount;
    private final boolean hasDeletedUsers;
    private final boolean hasDroppedTags;

    private Delta(
            @Nullable Object[] tags,
            @Nullable NameTree createdNames,
            long byteCount,
            boolean hasDeletedUsers,
            boolean hasDroppedTags) {
        this.tags = tags;
        this.createdNames = createdNames;
        this.byteCount = byteCount;
        this.hasDeletedUsers = hasDeletedUsers;
        this.hasDroppedTags = hasDroppedTags;
    }

    @Nullable
    TagDelta find(TagKey key) {
        return TagTrie.find(tags, key);
    }

    /**
     * Returns this delta with {@code tag} in place of the previous state of that tag.
     *
     * @param owner earlier deltas that were made with the same owner must no longer be read
     */
    Delta put(TagDelta tag, boolean isCreated, Object owner) {
        TagDelta previous = find(tag.key);
        return new Delta(
                TagTrie.put(tags, tag, owner),
                isCreated ? NameTree.add(createdNames, tag.key) : createdNames,
                byteCount + tag.byteCount - (previous == null ? 0 : previous.byteCount),
                hasDeletedUsers || tag.key.equals(TagKey.DELETED_USERS),
                hasDroppedTags || tag.state == TagState.DROPPED);
    }

    /** Returns the entries inside {@code interval}, and every creation, replacement and drop of a tag. */
    Delta slice(IdInterval interval) {
        Delta result = new Delta(TagTrie.EMPTY, createdNames, 0, false, hasDroppedTags);
        Object owner = new Object();
        for (TagDelta tag : listTags()) {
            TagDelta sliced = tag.slice(interval);
            if (sliced.entryCount > 0 || sliced.state != TagState.EDITED) {
                result = result.put(sliced, false, owner);
            }
        }
        return result;
    }

    List<TagDelta> listTags() {
        List<TagDelta> result = new ArrayList<>();
        TagTrie.collectTags(tags, result);
        return result;
    }

    /** Returns an estimate of the heap that this delta retains. */
    long getByteCount() {
        return byteCount;
    }

    @Override
    LayerCursor provideCursor(@Nullable LayerCursor reusable) {
        return reusable instanceof DeltaCursor ? reusable : new DeltaCursor();
    }

    @Override
    @Nullable
    TagState findState(TagKey key) {
        TagDelta tag = find(key);
        return tag == null ? null : tag.state;
    }

    @Override
    boolean hasDeletedUsers() {
        return hasDeletedUsers;
    }

    @Override
    boolean hasTombstones() {
        return hasDeletedUsers || hasDroppedTags;
    }

    @Override
    Iterator<TagKey> listNames(TagKey from) {
        return NameTree.listNames(createdNames, from);
    }

    @Override
    Iterator<TagKey> listAllNames() {
        return listTags().stream().map(tag -> tag.key).sorted().iterator();
    }

    @Override
    int prefetch(TagKey[] keys) {
        return byteCount == 0 ? 0 : TagTrie.prefetch(tags, keys);
    }
}
