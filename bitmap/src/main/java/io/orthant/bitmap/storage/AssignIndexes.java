package io.orthant.bitmap.storage;

import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The {@link AssignIndex}es of one range, which are optional: an assignment without one searches the tags of its prefix. An {@link ApplyRun}
 * enters each edit, and any other change of a tag under the prefix discards the index, so it lists exactly the tags of each row. See
 * journal/assign-index.md.
 */
final class AssignIndexes {
    /** The limit of complete indexes, and again of partial ones, since each update is compared with all prefixes. */
    private static final int MAX_INDEX_COUNT = 128;

    /** The limit of all partial indexes when they are built. They may grow to twice as much. */
    private static final long MAX_PARTIAL_BYTES = 16 << 20;

    /** Prefixes with the same hash share a credit, which can only make an index come sooner or later. */
    private static final int CREDIT_COUNT = 256;

    /** After an index was too large, the searches must cost this many times as much as the attempt before the next one. */
    private static final int BACKOFF_FACTOR = 4;

    /** The least index of a range takes a list for each row, and a block of nodes. */
    private static final int MIN_NODE_BYTES = 32 << 10;

    private static final int RETENTION_SECONDS = 3600;

    /** The retention while the node has no free memory. A shorter one would make busy prefixes read their cold tags again and again. */
    private static final int SHORT_RETENTION_SECONDS = 60;

    private final List<AssignIndex> indexes = new ArrayList<>(0);

    /** The {@linkplain RowSearch#getCost cost} of the searches since the last attempt to build an index. Empty before the first one. */
    private long[] credits = {};

    private long[] requiredCredits = {};
    private int partialCount;

    boolean isEmpty() {
        return indexes.isEmpty();
    }

    /** Returns whether the indexes of this range have a part in an excess of memory. */
    boolean hasExcess(NativeHeap heap) {
        return (indexes.size() > partialCount && heap.getFreeCacheBytes() < 0)
                || (partialCount > 0 && countPartialBytes() > 2 * MAX_PARTIAL_BYTES);
    }

    /** Returns the index of exactly this prefix, and records its use. */
    @Nullable
    AssignIndex findIndex(byte[] bytes, int offset, int length, int clockSeconds) {
        for (AssignIndex index : indexes) {
            if (index.prefix.length == length && index.coversName(bytes, offset, length)) {
                index.usedSeconds = clockSeconds;
                index.bulkRowCount = 0;
                return index;
            }
        }
        return null;
    }

    void addIndex(AssignIndex index, int clockSeconds) {
        index.usedSeconds = clockSeconds;
        partialCount += index.isPartial() ? 1 : 0;
        indexes.add(index);
    }

    /** Records the {@linkplain RowSearch#getCost cost} of a search that a complete index of {@code prefix} would have saved. */
    void addCredit(TagKey prefix, long cost) {
        if (credits.length == 0) {
            credits = new long[CREDIT_COUNT];
            requiredCredits = new long[CREDIT_COUNT];
        }
        credits[locateCredit(prefix)] += cost;
    }

    /** Returns the bytes up to which a complete index of {@code prefix} is to be built now, or 0. No assignment may be queued. */
    long takeCredit(TagKey prefix, RangeContent content) {
        int position = locateCredit(prefix);
        long minBytes = (long) content.dictionary.getRowCount() * Integer.BYTES + MIN_NODE_BYTES;
        if (credits.length == 0 || credits[position] < Math.max(minBytes, requiredCredits[position])) {
            return 0;
        }
        long credit = credits[position];
        credits[position] = 0;
        requiredCredits[position] = 0;
        if (indexes.size() - partialCount >= MAX_INDEX_COUNT || content.heap.getFreeCacheBytes() < credit) {
            discardUnused(content.clockSeconds, false);
        }
        long maxBytes = Math.min(credit, content.heap.getFreeCacheBytes());
        return indexes.size() - partialCount < MAX_INDEX_COUNT && maxBytes >= minBytes ? maxBytes : 0;
    }

    void recordOversizedIndex(TagKey prefix, long maxBytes) {
        requiredCredits[locateCredit(prefix)] = BACKOFF_FACTOR * maxBytes;
    }

    /** Returns the bytes that a further partial index may take, which may be negative. */
    long computePartialCapacity() {
        return partialCount < MAX_INDEX_COUNT ? MAX_PARTIAL_BYTES - countPartialBytes() : 0;
    }

    /** Discards the partial indexes that serve no update from {@code updateNumber} on. */
    void discardPartial(int updateNumber) {
        if (partialCount > 0) {
            discardIndexes(index -> index.lastUpdateNumber < updateNumber);
        }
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

    /** Discards the indexes that have not been used for a while. */
    void discardUnused(int clockSeconds, boolean hasFreeMemory) {
        int retentionSeconds = hasFreeMemory ? RETENTION_SECONDS : SHORT_RETENTION_SECONDS;
        discardIndexes(index -> clockSeconds - index.usedSeconds > retentionSeconds);
    }

    /** Discards indexes other than {@code usedIndexes} while there is an excess, the least recently used first. */
    void discardExcess(NativeHeap heap, @Nullable AssignIndex... usedIndexes) {
        List<AssignIndex> candidates = new ArrayList<>(indexes);
        candidates.removeAll(Arrays.asList(usedIndexes));
        candidates.sort(Comparator.comparingInt(index -> index.usedSeconds));
        for (AssignIndex index : candidates) {
            if (index.isPartial() ? countPartialBytes() > 2 * MAX_PARTIAL_BYTES : heap.getFreeCacheBytes() < 0) {
                discardIndex(index);
            }
        }
    }

    void discardAll() {
        discardIndexes(_ -> true);
    }

    private static int locateCredit(TagKey prefix) {
        return Math.floorMod(prefix.hashCode(), CREDIT_COUNT);
    }

    private long countPartialBytes() {
        long byteCount = 0;
        for (AssignIndex index : indexes) {
            byteCount += index.isPartial() ? index.getByteCount() : 0;
        }
        return byteCount;
    }

    private void discardCovering(byte[] name) {
        discardIndexes(index -> index.coversName(name, 0, name.length));
    }

    private void discardIndexes(Predicate<AssignIndex> filter) {
        indexes.removeIf(index -> {
            boolean isDiscarded = filter.test(index);
            if (isDiscarded) {
                index.release();
                partialCount -= index.isPartial() ? 1 : 0;
            }
            return isDiscarded;
        });
    }
}
