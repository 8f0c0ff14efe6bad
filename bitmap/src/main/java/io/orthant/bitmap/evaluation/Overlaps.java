package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.ArrayList;
import java.util.List;

/** Counts the pairwise intersections of several plans. */
final class Overlaps {
    private Overlaps() {}

    /** Returns a pass that adds to the symmetric matrix {@code counts}. */
    static Pass startPass(
            Workspace workspace, List<Plan> plans, RangeVersion version, IdInterval interval, long[][] counts) {
        int firstResult =
                plans.stream().mapToInt(plan -> plan.registerCount).max().orElse(1);
        List<Step> steps = new ArrayList<>();
        for (int index = 0; index < plans.size(); index++) {
            int row = index;
            plans.get(row).appendSteps(steps, firstResult + row);
            steps.add((TileStep) (window, tile) -> {
                long bitset = window.locateTile(firstResult + row, tile);
                int cardinality = Bitsets.count(bitset);
                counts[row][row] += cardinality;
                for (int column = 0; column < row && cardinality > 0; column++) {
                    counts[row][column] +=
                            Bitsets.countIntersection(bitset, window.locateTile(firstResult + column, tile));
                    counts[column][row] = counts[row][column];
                    workspace.cost += Costs.SCRATCH_TILE;
                }
            });
        }
        return new Pass(new Window(workspace, version, interval, firstResult + plans.size()), steps);
    }
}
