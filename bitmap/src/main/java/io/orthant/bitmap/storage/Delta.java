package io.orthant.bitmap.storage;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The changes to a range since a checkpoint, as of one batch. Later batches go into the same memory, unseen by it. */
final class Delta extends Layer {
    final DeltaTags tags;
    /** The number of the last visible batch. */
    final int sequence;

    final boolean hasDroppedTags;
    private final boolean hasDeletedUsers;
    private final int lastRecord;
    private final long byteCount;

    /** Creates an empty delta that follows {@code startPosition} batches. */
    Delta(long startPosition) {
        this(new DeltaTags(startPosition), 0, false, false);
    }

    /** Only the writer of {@code tags} may call this. */
    Delta(DeltaTags tags, int sequence, boolean hasDeletedUsers, boolean hasDroppedTags) {
        this.tags = tags;
        this.sequence = sequence;
        this.hasDeletedUsers = hasDeletedUsers;
        this.hasDroppedTags = hasDroppedTags;
        lastRecord = tags.getLastRecord();
        byteCount = tags.getByteCount();
    }

    /** Returns the names in no particular order. */
    List<TagKey> listKeys() {
        return tags.streamNames(0, lastRecord).toList();
    }

    long getByteCount() {
        return byteCount;
    }

    long getStartPosition() {
        return tags.startPosition;
    }

    /** Returns the number of batches in this and the range's earlier deltas. */
    long getPosition() {
        return tags.startPosition + sequence;
    }

    /** Returns false only if this delta has no change of the tag after {@code position}. */
    boolean hasChangedSince(TagKey key, long position) {
        int lastSequence = tags.memory.get(tags.findGeneration(key, sequence) + DeltaTags.LAST_SEQUENCE);
        return tags.startPosition + lastSequence > position;
    }

    boolean hasDeletedUsersSince(long position) {
        return hasDeletedUsers && hasChangedSince(TagKey.DELETED_USERS, position);
    }

    @Override
    LayerCursor provideCursor(@Nullable LayerCursor reusable) {
        return reusable instanceof DeltaCursor ? reusable : new DeltaCursor();
    }

    @Override
    @Nullable
    TagState findState(TagKey key) {
        return tags.getState(tags.findGeneration(key, sequence), sequence);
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
        return tags.listNames(from, lastRecord);
    }

    @Override
    int prefetch(TagKey[] keys) {
        return byteCount == 0 ? 0 : tags.prefetch(keys);
    }
}
