package io.orthant.benchmarks.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Zipf(1) over the ranks 1 to {@code rankCount}. Immutable. */
final class ZipfDistribution {
    private final double[] cumulativeWeights;

    ZipfDistribution(int rankCount) {
        cumulativeWeights = new double[rankCount];
        double sum = 0;
        for (int rank = 1; rank <= rankCount; rank++) {
            sum += 1.0 / rank;
            cumulativeWeights[rank - 1] = sum;
        }
    }

    int drawRank(RandomGenerator random) {
        double weight = random.nextDouble() * cumulativeWeights[cumulativeWeights.length - 1];
        int index = Arrays.binarySearch(cumulativeWeights, weight);
        return index >= 0 ? index + 1 : -index;
    }
}
