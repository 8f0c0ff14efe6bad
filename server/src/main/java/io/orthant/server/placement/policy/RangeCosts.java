package io.orthant.server.placement.policy;

import java.util.List;

/**
 * Estimates each range's share of the work of evaluating counts.
 *
 * <p>Most counts read every range, so the estimate is the range's size. Measured time also varies with the machine, the
 * compiler's progress and the wait for a core, and following it kept clusters splitting and moving
 * (journal/placement-policies.md). It only counts where it shows that queries concentrate on some ranges.
 */
final class RangeCosts {
    /** A range's tag lookups cost about a quarter of a typical range's scan, whatever its size. */
    private static final double LOOKUP_COST_FRACTION = 0.25;

    /** Measured time per byte counts only beyond this multiple of the median. Machines alone differ by a factor of 2. */
    private static final double NOISE_FACTOR = 6;

    /** Stands in for the median time per byte if most ranges get no queries at all, as a fraction of the mean. */
    private static final double MIN_MEDIAN_FRACTION = 0.01;

    /** Below this many cores per node, evaluation is too little to matter. */
    private static final double MIN_EVALUATION_CORES = 0.02;

    /** With this many nodes, the controller's work is estimated to equal a node's mean leader cost. */
    private static final double CONTROLLER_SATURATION_NODES = 2500;

    private RangeCosts() {}

    /** Sets the {@code cost} of every range; those of the data ranges add up to 1. */
    static void assignCosts(List<RangeModel> ranges, int nodeCount) {
        List<RangeModel> dataRanges =
                ranges.stream().filter(range -> !range.isSystem()).toList();
        double meanBytes =
                dataRanges.stream().mapToDouble(range -> range.bytes).average().orElse(0);
        for (RangeModel range : dataRanges) {
            // Lookups in a nearly empty range hit the cache.
            range.cost = range.bytes + Math.min(range.bytes, LOOKUP_COST_FRACTION * meanBytes);
        }
        raiseCostsOfHotRanges(dataRanges, nodeCount);
        double totalCost = dataRanges.stream().mapToDouble(range -> range.cost).sum();
        for (RangeModel range : ranges) {
            range.cost = range.isSystem() ? 1 / CONTROLLER_SATURATION_NODES : range.cost / totalCost;
        }
    }

    private static void raiseCostsOfHotRanges(List<RangeModel> ranges, int nodeCount) {
        List<RangeModel> measured = ranges.stream()
                .filter(range -> !Double.isNaN(range.facts.evaluationCores()))
                .toList();
        double totalCores = measured.stream()
                .mapToDouble(range -> range.facts.evaluationCores())
                .sum();
        if (totalCores < MIN_EVALUATION_CORES * nodeCount) {
            return;
        }
        double[] coresPerCost = measured.stream()
                .mapToDouble(range -> range.facts.evaluationCores() / range.cost)
                .sorted()
                .toArray();
        double meanCoresPerCost =
                totalCores / measured.stream().mapToDouble(range -> range.cost).sum();
        double noiseLimit =
                NOISE_FACTOR * Math.max(coresPerCost[coresPerCost.length / 2], MIN_MEDIAN_FRACTION * meanCoresPerCost);
        for (RangeModel range : measured) {
            range.cost = Math.max(range.cost, range.facts.evaluationCores() / noiseLimit);
        }
    }
}
