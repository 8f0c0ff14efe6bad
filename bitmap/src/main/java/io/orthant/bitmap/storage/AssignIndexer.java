package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.rows.RowSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides for the assignments of one batch whose prefix has no {@link AssignIndex} whether to build one. A complete index is built once the
 * searches without it have cost as much. Until then, or if it does not fit, a partial index serves several assignments of the batch.
 * See journal/assign-index.md.
 */
final class AssignIndexer {
    /** Fewer resident tags, or fewer assignments, are searched as fast without a partial index. */
    private static final int MIN_TAG_COUNT = 8;

    private static final int MIN_ASSIGNMENT_COUNT = 4;

    /** A partial index that does not fit is tried again with this fraction of its assignments. */
    private static final int SHRINK_DIVISOR = 4;

    private final RangeContent content;
    private final UpdateBatch batch;

    /** The number of assignments at which the last partial index of a prefix has fitted. */
    private final Map<TagKey, Integer> maxCountsByPrefix = new HashMap<>();

    private @Nullable AssignLookahead lookahead;

    AssignIndexer(RangeContent content, UpdateBatch batch) {
        this.content = content;
        this.batch = batch;
    }

    /**
     * Returns a new index for the current update of {@code update}, or null. No edit may be pending.
     *
     * @param prefix that of the update, or its staged key
     */
    @Nullable
    AssignIndex tryBuildIndex(TagKey prefix, UpdateBatch.Cursor update, int updateNumber) {
        AssignIndexes indexes = content.assignIndexes;
        int[] tagIds = content.streamIds(prefix, prefix).toArray();
        if (prefix.isInternal() && Arrays.stream(tagIds).anyMatch(tagId -> ColdTag.awaitsSelection(content, tagId))) {
            return null;
        }
        long maxBytes = indexes.takeCredit(prefix, content);
        if (maxBytes > 0) {
            AssignIndex index = AssignIndex.createComplete(content.heap, prefix.getName());
            if (tryFillIndex(index, tagIds, content::readRows, maxBytes)) {
                return index;
            }
            indexes.recordOversizedIndex(prefix, maxBytes);
        }
        if (tagIds.length < MIN_TAG_COUNT
                && Arrays.stream(tagIds).noneMatch(tagId -> Blocks.isCold(content.directory.getHandle(tagId)))) {
            return null;
        }
        if (lookahead == null || !lookahead.coversUpdate(updateNumber)) {
            lookahead = new AssignLookahead(batch, update, updateNumber);
            maxCountsByPrefix.clear();
        }
        TagKey livePrefix = prefix.isInternal() ? prefix.toLiveKey() : prefix;
        return tryBuildPartialIndex(prefix, tagIds, lookahead.listAssignments(livePrefix, updateNumber));
    }

    private @Nullable AssignIndex tryBuildPartialIndex(
            TagKey prefix, int[] tagIds, List<AssignLookahead.Assignment> assignments) {
        long maxBytes = content.assignIndexes.computePartialCapacity();
        int count = Math.min(assignments.size(), maxCountsByPrefix.getOrDefault(prefix, Integer.MAX_VALUE));
        while (count >= MIN_ASSIGNMENT_COUNT && maxBytes > 0) {
            RowSearch search = new RowSearch(IdSet.of(assignments.subList(0, count).stream()
                    .flatMapToLong(assignment -> Arrays.stream(
                            content.dictionary.findRows(assignment.userIds()).toArray()))
                    .toArray()));
            AssignIndex index = AssignIndex.createPartial(
                    content.heap, prefix.getName(), assignments.get(count - 1).updateNumber());
            boolean fits =
                    tryFillIndex(index, tagIds, tagId -> RowSet.of(search.selectMembers(content, tagId)), maxBytes);
            content.assignIndexes.addCredit(prefix, search.getCost() + index.getByteCount());
            if (fits) {
                return index;
            }
            count /= SHRINK_DIVISOR;
            maxCountsByPrefix.put(prefix, count);
        }
        return null;
    }

    /** Adds {@code index} to those of the range, or releases it once it exceeds {@code maxBytes}. */
    private boolean tryFillIndex(AssignIndex index, int[] tagIds, IntFunction<RowSet> readRows, long maxBytes) {
        boolean fits = false;
        try {
            fits = Arrays.stream(tagIds).allMatch(tagId -> index.tryAddTag(tagId, readRows.apply(tagId), maxBytes));
            return fits;
        } finally {
            if (fits) {
                content.assignIndexes.addIndex(index, content.clockSeconds);
            } else {
                index.release();
            }
        }
    }
}
