package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.trace.Stage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Latencies are in simulated time, so they are deterministic. */
class LoadScenarioTest {
    /** The smallest cluster with roots, aggregators and relays in three cells. */
    private static final int CLUSTER_SIZE = 36;

    @ParameterizedTest
    @EnumSource(names = {"BURSTS", "SLOW_NODES", "ZONE_LOSS"})
    void countsStayFast(LoadScenario scenario) {
        LoadReport report = scenario.measure(1, CLUSTER_SIZE);
        assertThat(report.counts.getFailureCount() + report.updates.getFailureCount())
                .as("%s", report)
                .isZero();
        assertThat(report.counts.getQuantileMillis(0.99)).as("%s", report).isLessThan(250);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, CLUSTER_SIZE})
    void overloadRefusesOnlyTheClientThatCausesIt(int nodeCount) {
        LoadReport report = LoadScenario.OVERLOADING_CLIENT.measure(1, nodeCount);
        assertThat(report.competingCounts.getFailureCount()).as("%s", report).isPositive();
        assertThat(report.counts.getFailureCount() + report.updates.getFailureCount())
                .as("%s", report)
                .isZero();
        assertThat(report.counts.getQuantileMillis(0.99)).as("%s", report).isLessThan(600);
    }

    @Test
    void overloadQueuesCountsButNotUpdates() {
        LoadReport report = LoadScenario.OVERLOAD.measure(1, CLUSTER_SIZE);
        assertThat(report.counts.getMeanMillis(Stage.WORKER_QUEUE))
                .as("%s", report)
                .isGreaterThan(10);
        assertThat(report.updates.getQuantileMillis(0.99)).as("%s", report).isLessThan(250);
    }
}
