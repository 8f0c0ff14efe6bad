package io.orthant.server.placement.policy;

import io.orthant.bitmap.IdInterval;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The range bounds for an announced import: the multiples of {@code cellWidth} around it. The width is a power of two,
 * so that the parts of a parallel load agree on their bounds in whatever order they are announced.
 *
 * @param interval the cells that the import touches
 * @param cellBytes the size that a cell reaches at the import's density
 */
public record ImportGrid(IdInterval interval, long cellWidth, long cellBytes) {
    /** Smaller imports are left to the splits by size. */
    public static final long MIN_IMPORT_BYTES = 4 << 20;

    /** Bounds the ranges that one announcement can create, whatever size it claims. */
    private static final int MAX_CELLS = 4096;

    /** Returns null if the import is too small or too sparse for a grid. */
    public static @Nullable ImportGrid create(IdInterval interval, long byteCount, long maxCellBytes) {
        if (interval.isEmpty() || byteCount < Math.min(MIN_IMPORT_BYTES, maxCellBytes)) {
            return null;
        }
        double idCount = (double) (interval.lastId() - interval.firstId()) + 1;
        double widthLimit = idCount * Math.max((double) maxCellBytes / byteCount, 1.0 / MAX_CELLS);
        if (widthLimit >= 0x1p62) {
            return null;
        }
        long width = Math.max(1L << IdInterval.CHUNK_BITS, Long.highestOneBit((long) widthLimit));
        IdInterval cells = new IdInterval(interval.firstId() & -width, interval.lastId() | (width - 1));
        return new ImportGrid(cells, width, (long) (byteCount * (width / idCount)));
    }

    /** Returns the bounds at which {@code range} has to split; none if it is already less than two cells wide. */
    public List<Long> getBoundsInside(IdInterval range) {
        List<Long> bounds = new ArrayList<>();
        IdInterval overlap = range.intersect(interval);
        if (overlap.isEmpty() || range.lastId() - range.firstId() < 2 * cellWidth - 1) {
            return bounds;
        }
        for (long cell = overlap.firstId() / cellWidth; cell <= overlap.lastId() / cellWidth + 1; cell++) {
            // The bound after the last cell of the ID space overflows to a negative value.
            long bound = cell * cellWidth;
            if (bound > range.firstId() && bound <= range.lastId()) {
                bounds.add(bound);
            }
        }
        return bounds;
    }

    public long getPlannedBytes(IdInterval range) {
        IdInterval overlap = range.intersect(interval);
        return (long) (((double) (overlap.lastId() - overlap.firstId()) + 1) / cellWidth * cellBytes);
    }
}
