package io.orthant.benchmarks.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ZipfDistributionTest {
    @Test
    void findsEachRankFromBothEndsOfItsWeightInterval() {
        int rankCount = 600_000;
        ZipfDistribution zipf = new ZipfDistribution(rankCount);
        double weight = 0;
        for (int rank = 1; rank <= rankCount; rank++) {
            assertThat(zipf.findRank(Math.nextUp(weight))).isEqualTo(rank);
            weight += 1.0 / rank;
            assertThat(zipf.findRank(weight)).isEqualTo(rank);
        }
    }
}
