package io.orthant.benchmarks.workload;

import java.util.random.RandomGenerator;

/** Zipf(1) over the ranks 1 to {@code rankCount}. Immutable. */
final class ZipfDistribution {
    private static final double EULER_GAMMA = 0.5772156649015329;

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
        return findRank(weight);
    }

    /** Returns the first rank whose cumulative weight exceeds or equals {@code weight}. */
    int findRank(double weight) {
        // The harmonic number H(n) is about ln(n + 0.5) + EULER_GAMMA, so this starts just below the rank.
        int index = Math.clamp((long) (Math.exp(weight - EULER_GAMMA) - 1.5), 0, cumulativeWeights.length - 1);
        while (cumulativeWeights[index] < weight) {
            index++;
        }
        return index + 1;
    }
}
