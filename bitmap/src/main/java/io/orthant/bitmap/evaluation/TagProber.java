package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.RowLists;
import io.orthant.bitmap.storage.RangeVersion;

/** Looks up a few scattered rows in many tags, with overlapping cache misses. The tags stay open in the workspace. */
final class TagProber {
    /** Takes the marks of the rows that one tag has, and clears them; see {@link RowLists}. */
    interface MarkConsumer {
        void consumeMarks(int tagIndex, long marks);
    }

    // Unlike those of a scan, these probes nearly always miss the CPU caches and the TLB (journal/repeated-counts.md).
    static final long OPEN_COST = 250;
    static final long BITSET_COST = 25;
    static final long SEARCH_COST = 50;

    private TagProber() {}

    /** Omits the empty tags. Returns false if it has stopped because the workspace's cost would exceed {@code maxCost}. */
    static boolean probeTags(
            Workspace workspace,
            RangeVersion version,
            int[] tagIds,
            long rows,
            int rowCount,
            long maxCost,
            MarkConsumer consumer) {
        if (tagIds.length == 0 || rowCount == 0) {
            return true;
        }
        if (tagIds.length * (OPEN_COST + rowCount * BITSET_COST) > maxCost - workspace.cost) {
            return false;
        }
        long marks = workspace.allocateMarks(rowCount);
        Operand[] tags = new Operand[Math.min(Workspace.BATCH_TAGS, tagIds.length)];
        int[] tagIndexes = new int[tags.length];
        for (int from = 0; from < tagIds.length; from += tags.length) {
            int batchCount = Math.min(tags.length, tagIds.length - from);
            System.arraycopy(tagIds, from, workspace.tagIds, 0, batchCount);
            workspace.prefetchTags(version, batchCount);
            int openCount = 0;
            for (int index = from; index < from + batchCount; index++) {
                if (workspace.cost > maxCost) {
                    return false;
                }
                Operand tag = workspace.openTag(version, tagIds[index]);
                workspace.cost += OPEN_COST - Costs.OPEN;
                if (!tag.isEmpty(0)) {
                    workspace.cost += rowCount * (tag.isEnumerated() ? SEARCH_COST : BITSET_COST);
                    tags[openCount] = tag;
                    tagIndexes[openCount++] = index;
                }
            }
            workspace.prefetchSearches(tags, openCount, rows, rowCount);
            for (int index = 0; index < openCount; index++) {
                tags[index].markMembers(rows, marks, rowCount);
                consumer.consumeMarks(tagIndexes[index], marks);
            }
        }
        return true;
    }

    /** Adds to each of {@code counts} how many of the tags have its row. Returns like {@link #probeTags}. */
    static boolean addCounts(
            Workspace workspace, RangeVersion version, int[] tagIds, long rows, long[] counts, long maxCost) {
        return probeTags(
                workspace,
                version,
                tagIds,
                rows,
                counts.length,
                maxCost,
                (_, marks) -> RowLists.addMarks(counts, marks, 1));
    }

    /** Returns whether probing the tags would load none. */
    static boolean areResident(RangeVersion version, int[] tagIds) {
        for (int tagId : tagIds) {
            if (version.isCold(tagId)) {
                return false;
            }
        }
        return true;
    }
}
