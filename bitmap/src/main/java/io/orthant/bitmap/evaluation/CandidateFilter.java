package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.ListFilter;

/**
 * Collects the values of a group's lists in one tile that are {@linkplain Node.Candidates candidates}, so that the group need not set or count
 * the others. It takes scratch memory.
 */
final class CandidateFilter {
    /** With more candidates, a filter keeps too many values to pay. */
    static final double MAX_SELECTIVITY = 0.25;

    /** A summary passes eight times this share of the values. */
    private static final double MAX_SUMMARY_SELECTIVITY = 0.025;

    /** Fewer values of a tile do not repay the summary. */
    static final int MIN_VALUES = 256;

    // Shorter lists are scattered as fast as they are filtered, with a summary and without.
    private static final int MIN_SUMMARY_LENGTH = 48;
    private static final int MIN_EXACT_LENGTH = 320;

    final long values;
    int count;

    private final OperandTable table;
    private final int tile;
    private final long bitset;

    /** 0 if there is none. */
    private final long summary;

    /** @param bitset the candidates in {@code tile}, which are the share {@code selectivity} of the rows */
    CandidateFilter(Workspace workspace, OperandTable table, int tile, long bitset, double selectivity) {
        this.table = table;
        this.tile = tile;
        this.bitset = bitset;
        long valueCount = table.countValues(tile, tile + 1);
        values = workspace.scratch.allocate(valueCount * Character.BYTES);
        if (ListFilter.IS_VECTORIZED && selectivity <= MAX_SUMMARY_SELECTIVITY && valueCount >= MIN_VALUES) {
            summary = workspace.scratch.allocate(ListFilter.SUMMARY_BYTES);
            ListFilter.writeSummary(summary, bitset);
        } else {
            summary = 0;
        }
    }

    static double computeSelectivity(Node.Candidates candidates, int tileCount) {
        return Math.min(1, candidates.count() / ((double) tileCount * Bitsets.BITS));
    }

    boolean isFasterThanScattering(int list) {
        return ListFilter.IS_VECTORIZED
                && !table.isMergedList(list)
                && table.getLength(list, tile) >= (summary == 0 ? MIN_EXACT_LENGTH : MIN_SUMMARY_LENGTH);
    }

    /** May also add some values that are no candidates. */
    void addList(int list) {
        long source = table.getValues(list, tile);
        int length = table.getLength(list, tile);
        if (table.isMergedList(list)) {
            count = ListFilter.appendMembers(values, count, source, length, bitset);
        } else if (summary == 0) {
            count = ListFilter.appendSortedMembers(values, count, source, length, bitset);
        } else {
            count = ListFilter.appendBySummary(values, count, source, length, summary);
        }
    }

    void removeOtherValues() {
        if (summary != 0) {
            count = ListFilter.appendMembers(values, 0, values, count, bitset);
        }
    }
}
