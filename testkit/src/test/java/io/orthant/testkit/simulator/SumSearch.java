package io.orthant.testkit.simulator;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Decides whether choosing one vector from each list can give a target sum: a depth-first search with bounds. */
final class SumSearch {
    private record Step(int depth, List<Long> remainder) {}

    private final List<List<List<Integer>>> choicesByDepth;
    private final long[][] minimumByDepth;
    private final long[][] maximumByDepth;
    private final Set<Step> visitedSteps = new HashSet<>();

    SumSearch(List<List<List<Integer>>> choicesByDepth, int dimension) {
        this.choicesByDepth = choicesByDepth;
        minimumByDepth = new long[choicesByDepth.size() + 1][dimension];
        maximumByDepth = new long[choicesByDepth.size() + 1][dimension];
        for (int depth = choicesByDepth.size() - 1; depth >= 0; depth--) {
            for (int index = 0; index < dimension; index++) {
                int minimum = Integer.MAX_VALUE;
                int maximum = 0;
                for (List<Integer> choice : choicesByDepth.get(depth)) {
                    minimum = Math.min(minimum, choice.get(index));
                    maximum = Math.max(maximum, choice.get(index));
                }
                minimumByDepth[depth][index] = minimumByDepth[depth + 1][index] + minimum;
                maximumByDepth[depth][index] = maximumByDepth[depth + 1][index] + maximum;
            }
        }
    }

    boolean canReach(long[] target) {
        visitedSteps.clear();
        return canReach(0, target);
    }

    String describeBounds() {
        return "the bounds are " + Arrays.toString(minimumByDepth[0]) + " and " + Arrays.toString(maximumByDepth[0]);
    }

    private boolean canReach(int depth, long[] remainder) {
        for (int index = 0; index < remainder.length; index++) {
            if (remainder[index] < minimumByDepth[depth][index] || remainder[index] > maximumByDepth[depth][index]) {
                return false;
            }
        }
        if (depth == choicesByDepth.size()) {
            return true;
        }
        List<List<Integer>> choices = choicesByDepth.get(depth);
        if (choices.size() > 1
                && !visitedSteps.add(
                        new Step(depth, Arrays.stream(remainder).boxed().toList()))) {
            return false;
        }
        for (List<Integer> choice : choices) {
            long[] next = new long[remainder.length];
            Arrays.setAll(next, index -> remainder[index] - choice.get(index));
            if (canReach(depth + 1, next)) {
                return true;
            }
        }
        return false;
    }
}
