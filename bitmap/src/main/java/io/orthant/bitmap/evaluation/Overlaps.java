package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.ArrayList;
import java.util.List;

/** Counts the pairwise intersections of several plans. */
final class Overlaps {
    /** The bitsets of this many rows of the matrix stay in the L1 cache while those of the columns pass. */
    private static final int CACHED_ROWS = 3;

    private Overlaps() {}

    /** Returns a pass that adds to the symmetric matrix {@code counts}. */
    static Pass startPass(
            Workspace workspace, List<Plan> plans, RangeVersion version, IdInterval interval, long[][] counts) {
        int firstResult =
                plans.stream().mapToInt(plan -> plan.registerCount).max().orElse(1);
        List<Step> steps = new ArrayList<>();
        for (int index = 0; index < plans.size(); index++) {
            plans.get(index).appendSteps(steps, firstResult + index);
        }
        steps.add((TileStep) (window, tile) -> countPairs(window, tile, firstResult, counts));
        return new Pass(new Window(workspace, version, interval, firstResult + plans.size()), steps);
    }

    private static void countPairs(Window window, int tile, int firstResult, long[][] counts) {
        for (int firstRow = 0; firstRow < counts.length; firstRow += CACHED_ROWS) {
            int endRow = Math.min(counts.length, firstRow + CACHED_ROWS);
            for (int column = 0; column < endRow; column++) {
                long bitset = window.locateTile(firstResult + column, tile);
                for (int row = Math.max(firstRow, column); row < endRow; row++) {
                    counts[row][column] += Bitsets.countIntersection(window.locateTile(firstResult + row, tile), bitset);
                    counts[column][row] = counts[row][column];
                    window.workspace.cost += Costs.SCRATCH_TILE;
                }
            }
        }
    }
}
