package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.simulated.CostModel;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts that enter at so many nodes that only their root sees the load. Times are simulated. See journal/root-admission.md. */
class RootAdmissionTest {
    private static final int NODE_COUNT = 30;
    private static final int RANGE_COUNT = 120;

    /** A count takes 120 times 0.6 ms of 60 cores, so the capacity is at most 830 counts per second. */
    private static final CostModel EXPENSIVE_COUNTS = new CostModel(10_000, 0, 2_000, 0, 600_000, 1, 500_000, 0.5);

    /** The counts of one client that ended during a measurement. */
    private static final class Outcomes {
        final List<Duration> latencies = new ArrayList<>();
        final List<ErrorCode> errorCodes = new ArrayList<>();
    }

    private final ReadCluster cluster = new ReadCluster(1, NODE_COUNT, FanOut.DEFAULT, true, 3);
    private final Simulation simulation = cluster.simulation;
    private Outcomes[] outcomesByClientId = {};

    @BeforeEach
    void loadRanges() {
        cluster.loadOneUserPerRange("a", RANGE_COUNT, 1 << 16, 150_000_000);
        simulation.runFor(Duration.ofSeconds(20));
    }

    @Test
    void overloadKeepsGoodputAndEndsWithItsCause() {
        simulation.setCostModel(EXPENSIVE_COUNTS);
        assertThat(runLoad(3, 3_000, 0)[0].errorCodes).containsOnly(ErrorCode.OVERLOADED);
        double startEvaluationCount = cluster.sumCounter("orthant.read.pass.counts");

        Outcomes overload = runLoad(3, 3_000, 0)[0];

        assertThat(overload.errorCodes).containsOnly(ErrorCode.OVERLOADED);
        assertThat(overload.latencies.size()).isGreaterThan(3 * 660);
        assertThat(Collections.max(overload.latencies)).isLessThan(Duration.ofSeconds(2));
        assertThat(cluster.sumCounter("orthant.read.pass.counts") - startEvaluationCount)
                .isLessThan(
                        1.2 * overload.latencies.size() * cluster.listRanges().size());

        var _ = runLoad(2, 100, 0);
        Outcomes recovery = runLoad(1, 100, 0)[0];
        assertThat(recovery.errorCodes).isEmpty();
        assertThat(Collections.max(recovery.latencies)).isLessThan(Duration.ofMillis(150));
    }

    @Test
    void rootRefusesOnlyTheClientThatOverloadsIt() {
        simulation.setCostModel(EXPENSIVE_COUNTS);
        assertThat(runLoad(3, 3_000, 50)[1].errorCodes).isEmpty();

        Outcomes[] outcomes = runLoad(2, 3_000, 50);

        assertThat(outcomes[0].errorCodes).containsOnly(ErrorCode.OVERLOADED);
        assertThat(outcomes[1].errorCodes).isEmpty();
        assertThat(Collections.max(outcomes[1].latencies)).isLessThan(Duration.ofSeconds(1));
    }

    /** Each client sends at a constant rate, through each node in turn. */
    private Outcomes[] runLoad(int seconds, int... countsPerSecondByClientId) {
        outcomesByClientId = new Outcomes[] {new Outcomes(), new Outcomes()};
        for (int index = 0; index < countsPerSecondByClientId.length; index++) {
            int clientId = index;
            int countsPerSecond = countsPerSecondByClientId[clientId];
            for (int turn = 0; turn < seconds * countsPerSecond; turn++) {
                ReadCluster.TestNode node = cluster.nodes.get(turn % NODE_COUNT);
                simulation.schedule(turn * 1_000_000_000L / countsPerSecond, () -> startCount(node, clientId));
            }
        }
        simulation.runFor(Duration.ofSeconds(seconds));
        return outcomesByClientId;
    }

    private void startCount(ReadCluster.TestNode node, int clientId) {
        long startNanos = simulation.getNanoTime();
        var _ = node.queries()
                .count("a", ReadCluster.EVERYWHERE.withClientId(clientId))
                .whenComplete((response, failure) -> {
                    Outcomes outcomes = outcomesByClientId[clientId];
                    if (failure != null) {
                        outcomes.errorCodes.add(OrthantException.from(failure).getCode());
                    } else if (response.count() == RANGE_COUNT) {
                        outcomes.latencies.add(Duration.ofNanos(simulation.getNanoTime() - startNanos));
                    } else {
                        simulation.reportFailure("count is " + response.count() + ", expected " + RANGE_COUNT, null);
                    }
                });
    }
}
