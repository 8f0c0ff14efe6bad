package io.orthant.bitmap.evaluation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Sums the cardinalities of plans, of which it evaluates equal ones once. */
final class Counts implements PassRunner.Consumer {
    final List<Plan> distinctPlans = new ArrayList<>();

    /** For each of the caller's plans, its index in {@link #distinctPlans}. */
    private final int[] indexes;

    private final long[] counts;

    Counts(List<Plan> plans) {
        indexes = new int[plans.size()];
        Map<Plan, Integer> indexesByPlan = new HashMap<>();
        for (int index = 0; index < indexes.length; index++) {
            Integer earlierIndex =
                    indexes.length == 1 ? null : indexesByPlan.putIfAbsent(plans.get(index), distinctPlans.size());
            indexes[index] = earlierIndex == null ? distinctPlans.size() : earlierIndex;
            if (earlierIndex == null) {
                distinctPlans.add(plans.get(index));
            }
        }
        counts = new long[distinctPlans.size()];
    }

    @Override
    public boolean allowsGroups() {
        return true;
    }

    @Override
    public int consumeTiles(int planIndex, IntersectionNode root, int fromTile) {
        int toTile = Math.min(root.pass.toTile, fromTile + root.getBatchTiles());
        counts[planIndex] += root.countTiles(fromTile, toTile);
        return toTile;
    }

    long[] getCounts() {
        long[] result = new long[indexes.length];
        Arrays.setAll(result, index -> counts[indexes[index]]);
        return result;
    }
}
