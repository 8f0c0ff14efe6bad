package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.trace.Stage;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Latencies are in simulated time, so they are deterministic. */
class LoadScenarioTest {
    /** The smallest cluster with roots, aggregators and relays in three cells. */
    private static final int CLUSTER_SIZE = 36;

    private static final int SMALL_CLUSTER_SIZE = 9;

    private record Measurement(LoadScenario scenario, int nodeCount) {}

    private static final Map<Measurement, CompletableFuture<LoadReport>> REPORTS = new HashMap<>();

    /** Each simulation uses one core, and they share no state. */
    @BeforeAll
    static void startMeasurements() {
        startMeasurement(LoadScenario.OVERLOADING_CLIENT, CLUSTER_SIZE);
        startMeasurement(LoadScenario.OVERLOADING_CLIENT, SMALL_CLUSTER_SIZE);
        startMeasurement(LoadScenario.OVERLOAD, CLUSTER_SIZE);
        startMeasurement(LoadScenario.BURSTS, CLUSTER_SIZE);
        startMeasurement(LoadScenario.SLOW_NODES, CLUSTER_SIZE);
        startMeasurement(LoadScenario.ZONE_LOSS, CLUSTER_SIZE);
    }

    @ParameterizedTest
    @EnumSource(names = {"BURSTS", "SLOW_NODES", "ZONE_LOSS"})
    void countsStayFast(LoadScenario scenario) {
        LoadReport report = awaitReport(scenario, CLUSTER_SIZE);
        assertThat(report.counts.getFailureCount() + report.updates.getFailureCount())
                .as("%s", report)
                .isZero();
        assertThat(report.counts.getQuantileMillis(0.99)).as("%s", report).isLessThan(250);
    }

    @ParameterizedTest
    @ValueSource(ints = {SMALL_CLUSTER_SIZE, CLUSTER_SIZE})
    void overloadRefusesOnlyTheClientThatCausesIt(int nodeCount) {
        LoadReport report = awaitReport(LoadScenario.OVERLOADING_CLIENT, nodeCount);
        assertThat(report.competingCounts.getFailureCount()).as("%s", report).isPositive();
        assertThat(report.counts.getFailureCount() + report.updates.getFailureCount())
                .as("%s", report)
                .isZero();
        assertThat(report.counts.getQuantileMillis(0.99)).as("%s", report).isLessThan(600);
    }

    @Test
    void overloadQueuesCountsButNotUpdates() {
        LoadReport report = awaitReport(LoadScenario.OVERLOAD, CLUSTER_SIZE);
        assertThat(report.counts.getMeanMillis(Stage.WORKER_QUEUE))
                .as("%s", report)
                .isGreaterThan(10);
        assertThat(report.updates.getQuantileMillis(0.99)).as("%s", report).isLessThan(250);
    }

    private static void startMeasurement(LoadScenario scenario, int nodeCount) {
        REPORTS.put(
                new Measurement(scenario, nodeCount),
                CompletableFuture.supplyAsync(() -> scenario.measure(1, nodeCount)));
    }

    private static LoadReport awaitReport(LoadScenario scenario, int nodeCount) {
        return Objects.requireNonNull(REPORTS.remove(new Measurement(scenario, nodeCount)))
                .join();
    }
}
