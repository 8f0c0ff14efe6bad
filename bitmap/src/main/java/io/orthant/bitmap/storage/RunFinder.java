package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.rows.RowSet;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the runs of consecutive rows in a set. */
public final class RunFinder {
    private int[] bounds = new int[16];
    private int boundCount;

    private RunFinder() {}

    /** Returns the first and last row of each run, or null as soon as there are more than {@code maxRunCount}. */
    static int @Nullable [] findRuns(RowSet rows, int maxRunCount) {
        RunFinder finder = new RunFinder();
        for (IdSet part : rows) {
            if (!finder.tryAddRows(part, maxRunCount)) {
                return null;
            }
        }
        return Arrays.copyOf(finder.bounds, finder.boundCount);
    }

    /** Like {@link #findRuns}, for the current tile of {@code tile}. */
    public static int @Nullable [] findTileRuns(IdSet.Cursor tile, int maxRunCount) {
        RunFinder finder = new RunFinder();
        return finder.tryAddTile(tile, maxRunCount) ? Arrays.copyOf(finder.bounds, finder.boundCount) : null;
    }

    private boolean tryAddRows(IdSet rows, int maxRunCount) {
        for (IdSet.Cursor tile = rows.openCursor(); tile.next(); ) {
            if (!tryAddTile(tile, maxRunCount)) {
                return false;
            }
        }
        return true;
    }

    private boolean tryAddTile(IdSet.Cursor tile, int maxRunCount) {
        int base = (int) tile.getBaseId();
        int count = tile.isArray() ? tile.getCardinality() : IdSet.WORD_COUNT;
        for (int index = 0; index < count; index++) {
            if (tile.isArray()) {
                addRun(base + tile.getValue(index), 1);
            } else {
                addWord(base + index * Long.SIZE, tile.getWord(index));
            }
            if (boundCount > 2 * maxRunCount) {
                return false;
            }
        }
        return true;
    }

    private void addWord(int base, long word) {
        for (long rest = word; rest != 0; rest &= rest + Long.lowestOneBit(rest)) {
            int start = Long.numberOfTrailingZeros(rest);
            addRun(base + start, Long.numberOfTrailingZeros(~(rest >>> start)));
        }
    }

    private void addRun(int first, int length) {
        if (boundCount == 0 || bounds[boundCount - 1] != first - 1) {
            if (boundCount == bounds.length) {
                bounds = Arrays.copyOf(bounds, 2 * boundCount);
            }
            bounds[boundCount] = first;
            boundCount += 2;
        }
        bounds[boundCount - 1] = first + length - 1;
    }
}
