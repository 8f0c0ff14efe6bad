package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.replica.Cursors.Cursor;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CursorRelayScenarioTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void cursorAdvancesThroughANodeWhoseLinkToTheLeaderIsCut(boolean isFollower) {
        SimulatedCluster cluster = new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(5, 16 << 20));
        cluster.initialize();
        Simulation simulation = cluster.getSimulation();
        String leaderNodeId = cluster.findLeader(0).getNodeId();
        SimulatedNode entry = cluster.getNodes().stream()
                .filter(node -> !node.getNodeId().equals(leaderNodeId) && (node.findReplica(0) != null) == isFollower)
                .findFirst()
                .orElseThrow();
        simulation.getNetwork().cutLink(leaderNodeId, entry.getNodeId());
        simulation.getNetwork().cutLink(entry.getNodeId(), leaderNodeId);

        for (int sequence = 1; sequence <= 5; sequence++) {
            Cursor proposal = new Cursor(sequence, "offset " + sequence);
            assertThat(simulation
                            .awaitResult(entry.findCore()
                                    .getWrites()
                                    .proposeCursor("consumer", proposal, Duration.ofSeconds(1)))
                            .cursor())
                    .isEqualTo(proposal);
            simulation.runFor(Duration.ofSeconds(10));
        }
        assertThat(cluster.findLeader(0).getNodeId()).isEqualTo(leaderNodeId);
    }
}
