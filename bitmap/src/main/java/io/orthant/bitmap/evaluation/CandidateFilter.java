package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.ListFilter;

/**
 * Collects the values of a group's lists in one tile at a time that are {@linkplain Node.Candidates candidates}, so that the group need not set or count
 * the others. It takes scratch memory.
 */
final class CandidateFilter {
    /** With more candidates, a filter keeps too many values to pay. */
    static final double MAX_SELECTIVITY = 0.25;

    /** A summary passes eight times this share of the values. */
    private static final double MAX_SUMMARY_SELECTIVITY = 0.025;

    /** Fewer values of a tile do not repay the summary. */
    private static final int MIN_VALUES = 256;

    // Shorter lists are scattered as fast as they are filtered, with a summary and without.
    private static final int MIN_SUMMARY_LENGTH = 48;
    private static final int MIN_EXACT_LENGTH = 320;

    final long values;
    int count;

    private final OperandTable table;
    private final int fromTile;
    private final long bitsets;

    /** One for each tile, or 0 if there are none. */
    private final long summaries;

    /** @param bitsets the candidates in the tiles, which are the share {@code selectivity} of the rows */
    CandidateFilter(
            Workspace workspace, OperandTable table, int fromTile, int toTile, long bitsets, double selectivity) {
        this.table = table;
        this.fromTile = fromTile;
        this.bitsets = bitsets;
        long maxValueCount = 0;
        for (int tile = fromTile; tile < toTile; tile++) {
            maxValueCount = Math.max(maxValueCount, table.countValues(tile, tile + 1));
        }
        values = workspace.scratch.allocate(maxValueCount * Character.BYTES);
        if (ListFilter.IS_VECTORIZED && selectivity <= MAX_SUMMARY_SELECTIVITY && maxValueCount >= MIN_VALUES) {
            summaries = workspace.scratch.allocate((long) (toTile - fromTile) * ListFilter.SUMMARY_BYTES);
            for (int tile = fromTile; tile < toTile; tile++) {
                ListFilter.writeSummary(getSummary(tile), getBitset(tile));
            }
        } else {
            summaries = 0;
        }
    }

    static double computeSelectivity(Node.Candidates candidates, int tileCount) {
        return Math.min(1, candidates.count() / ((double) tileCount * Bitsets.BITS));
    }

    /** Returns whether a union with {@code tileValueCount} values per tile may gain from a filter. */
    static boolean isFasterThanScattering(double selectivity, long tileValueCount) {
        return ListFilter.IS_VECTORIZED && selectivity <= MAX_SELECTIVITY && tileValueCount >= MIN_VALUES;
    }

    /** Returns whether filtering that list is faster than scattering it. */
    boolean acceptsList(int list, int tile) {
        return !table.isMergedList(list)
                && table.getLength(list, tile) >= (summaries == 0 ? MIN_EXACT_LENGTH : MIN_SUMMARY_LENGTH);
    }

    /** May also add some values that are no candidates. All values since {@link #count} was 0 must be of one tile. */
    void addList(int list, int tile) {
        long source = table.getValues(list, tile);
        int length = table.getLength(list, tile);
        if (table.isMergedList(list)) {
            count = ListFilter.appendMembers(values, count, source, length, getBitset(tile));
        } else if (summaries == 0) {
            count = ListFilter.appendSortedMembers(values, count, source, length, getBitset(tile));
        } else {
            count = ListFilter.appendBySummary(values, count, source, length, getSummary(tile));
        }
    }

    void removeOtherValues(int tile) {
        if (summaries != 0) {
            count = ListFilter.appendMembers(values, 0, values, count, getBitset(tile));
        }
    }

    private long getBitset(int tile) {
        return bitsets + (long) (tile - fromTile) * Bitsets.BYTES;
    }

    private long getSummary(int tile) {
        return summaries + (long) (tile - fromTile) * ListFilter.SUMMARY_BYTES;
    }
}
