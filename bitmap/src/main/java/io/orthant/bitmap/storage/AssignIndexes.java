package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.names.TagDictionary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link AssignIndex}es of one range. The first assignment under a prefix builds its index. An {@link ApplyRun} enters each later edit,
 * and any other change of a tag under the prefix discards the index, so it lists exactly the tags of each row. See journal/assign-index.md.
 */
final class AssignIndexes {
    /** Each update is compared with all prefixes. */
    private static final int MAX_INDEX_COUNT = 128;

    private static final int RETENTION_SECONDS = 3600;

    /** The retention while the node has no free memory. A shorter one would make busy prefixes read their cold tags again and again. */
    private static final int SHORT_RETENTION_SECONDS = 60;

    private final List<AssignIndex> indexes = new ArrayList<>(0);

    boolean isEmpty() {
        return indexes.isEmpty();
    }

    boolean hasExcess() {
        return indexes.size() > MAX_INDEX_COUNT;
    }

    /** Returns the index of exactly this prefix, and records its use. */
    @Nullable
    AssignIndex findIndex(byte[] bytes, int offset, int length, int clockSeconds) {
        for (AssignIndex index : indexes) {
            if (index.prefix.length == length && index.coversName(bytes, offset, length)) {
                index.usedSeconds = clockSeconds;
                return index;
            }
        }
        return null;
    }

    /** Reads all tags with {@code prefix}, including the cold ones. No edit may be pending. */
    AssignIndex buildIndex(RangeContent content, TagKey prefix) {
        AssignIndex index = new AssignIndex(content.heap, prefix.getName());
        index.usedSeconds = content.clockSeconds;
        try {
            content.streamIds(prefix, prefix).forEach(tagId -> {
                for (IdSet rows : content.readRows(tagId)) {
                    index.addTag(tagId, rows);
                }
            });
        } catch (UnreadableTagException e) {
            index.release();
            throw e;
        }
        indexes.add(index);
        return index;
    }

    List<AssignIndex> listCovering(byte[] bytes, int offset, int length) {
        List<AssignIndex> covering = List.of();
        for (AssignIndex index : indexes) {
            if (index.coversName(bytes, offset, length)) {
                covering = covering.isEmpty() ? new ArrayList<>(1) : covering;
                covering.add(index);
            }
        }
        return covering;
    }

    /** Enters the removal of a tag that {@code source} lists, also in the indexes of longer and shorter prefixes. */
    void recordRemoval(AssignIndex source, int row, int tagId) {
        for (AssignIndex index : indexes) {
            if (index.equals(source)
                    || index.coversName(source.prefix, 0, source.prefix.length)
                    || source.coversName(index.prefix, 0, index.prefix.length)) {
                index.recordEdit(row, tagId, false);
            }
        }
    }

    void discardIndex(AssignIndex index) {
        discardIndexes(index::equals);
    }

    /** Discards the indexes that cover a tag of {@code batch}, whose edits they have not seen. */
    void discardChanged(EditBatch batch, RangeContent content) {
        if (indexes.isEmpty()) {
            return;
        }
        batch.droppedNames.forEach(this::discardCovering);
        int previousId = TagDictionary.KNOWN_USERS;
        for (int index = 0; index < batch.getEditCount(); index++) {
            int tagId = batch.getTagId(index);
            if (tagId != previousId && content.hasTag(tagId)) {
                discardCovering(content.names.getName(tagId));
            }
            previousId = tagId;
        }
    }

    /** Discards the indexes that have not been used for a while. No run may be using one. */
    void discardUnused(int clockSeconds, boolean hasFreeMemory) {
        int retentionSeconds = hasFreeMemory ? RETENTION_SECONDS : SHORT_RETENTION_SECONDS;
        discardIndexes(index -> clockSeconds - index.usedSeconds > retentionSeconds);
    }

    /** Discards the least recently used indexes above the limit. No run may be using one. */
    void discardExcess() {
        while (hasExcess()) {
            discardIndex(indexes.stream()
                    .min(Comparator.comparingInt(index -> index.usedSeconds))
                    .orElseThrow());
        }
    }

    void discardAll() {
        discardIndexes(_ -> true);
    }

    private void discardCovering(byte[] name) {
        discardIndexes(index -> index.coversName(name, 0, name.length));
    }

    private void discardIndexes(Predicate<AssignIndex> filter) {
        indexes.removeIf(index -> {
            boolean isDiscarded = filter.test(index);
            if (isDiscarded) {
                index.release();
            }
            return isDiscarded;
        });
    }
}
