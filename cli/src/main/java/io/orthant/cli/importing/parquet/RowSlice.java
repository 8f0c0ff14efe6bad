package io.orthant.cli.importing.parquet;

import java.util.ArrayList;
import java.util.List;

/** Consecutive rows of a Parquet file. {@code startRow} counts from 0, and {@code endRow} is exclusive. */
public record RowSlice(long startRow, long endRow) {
    /** A smaller file is one request, so that an invalid row leaves all of it out. */
    static final long MAX_UNSPLIT_ROW_COUNT = 2_000_000;

    /** Returns at most {@code maxSliceCount} slices of whole row groups and similar size, which cover the file. */
    public static List<RowSlice> splitRowGroups(List<Long> groupRowCounts, int maxSliceCount) {
        long totalRowCount = groupRowCounts.stream().mapToLong(Long::longValue).sum();
        if (totalRowCount <= MAX_UNSPLIT_ROW_COUNT) {
            return List.of(new RowSlice(0, totalRowCount));
        }
        List<RowSlice> slices = new ArrayList<>();
        long startRow = 0;
        long endRow = 0;
        for (long rowCount : groupRowCounts) {
            endRow += rowCount;
            if (endRow > startRow && endRow * maxSliceCount >= totalRowCount * (slices.size() + 1)) {
                slices.add(new RowSlice(startRow, endRow));
                startRow = endRow;
            }
        }
        return slices;
    }
}
