package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.coordinator.write.protocol.WriteMessages.RelayReply;
import io.orthant.server.coordinator.write.protocol.WriteMessages.WriteReplies;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.simulated.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RelayScenarioTest {
    private static final int RANGE_COUNT = 12;

    /** The relay's budget holds fewer parts than the save has (journal/bugs/relay-admits-one-part.md). */
    @Test
    void idleRelayAdmitsAllPartsOfARequest() {
        SimulatedCluster cluster = new SimulatedCluster(
                1, new SimulatedCluster.Settings(3, 64 << 10, PlacementOptions.DEFAULT_RANGE_BYTES, false, true));
        Simulation simulation = cluster.getSimulation();
        ScenarioOperator operator = new ScenarioOperator(cluster);
        cluster.initialize();
        for (long chunk = 1; chunk < RANGE_COUNT; chunk++) {
            simulation.awaitResult(
                    operator.getCore("n1").getAdmin().split(chunk << IdInterval.CHUNK_BITS, Scenario.TIMEOUT));
        }
        cluster.waitUntilRecovered();
        operator.runForSeconds(3);
        List<RelayReply> replies = new ArrayList<>();
        simulation.getNetwork().setObserver((_, _, _, message, _) -> {
            if (message instanceof WriteReplies frame) {
                frame.replies().stream()
                        .filter(RelayReply.class::isInstance)
                        .forEach(reply -> replies.add((RelayReply) reply));
            }
        });

        for (SimulatedNode node : cluster.getNodes()) {
            simulation.awaitResult(
                    node.findCore().getTagOperations().saveTag("a", "ALL", true, ScenarioOperator.WRITE_OPTIONS));
            operator.runForSeconds(1);
        }

        assertThat(replies)
                .hasSizeGreaterThan(RANGE_COUNT)
                .allMatch(reply -> reply.result().failures().isEmpty());
    }
}
