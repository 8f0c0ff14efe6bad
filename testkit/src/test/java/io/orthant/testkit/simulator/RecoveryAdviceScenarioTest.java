package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.StdErr;
import org.junitpioneer.jupiter.StdIo;

/** The cause and the remedy that a node logs for a waiting replica. The ranges are on n1 to n3, and n4 has no replica. */
class RecoveryAdviceScenarioTest {
    private final SimulatedCluster cluster =
            new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(4, 16 << 20), _ -> "", 3);
    private final Simulation simulation = cluster.getSimulation();
    private final ScenarioOperator operator = new ScenarioOperator(cluster);

    @BeforeEach
    void initializeCluster() {
        cluster.initialize();
        cluster.addNode();
        simulation.runFor(Duration.ofSeconds(5));
    }

    @Test
    @StdIo
    void newReplicaOfAMoveDoesNotReportADamagedDisk(StdErr log) {
        SimulatedNode target = cluster.getNode("n4");
        var _ = cluster.getNode("n2").findCore().getAdmin().move(0, "n3", "n4", Scenario.TIMEOUT);
        simulation.waitUntil(() -> target.findReplica(0) != null, Scenario.TIMEOUT);
        // Without appends, the learner stores its snapshot and is not promoted.
        simulation
                .getNetwork()
                .setRewriter((_, receiverNodeId, message) ->
                        receiverNodeId.equals("n4") && message instanceof RaftFrame frame
                                ? frame.withEnvelopes(List.of())
                                : message);
        simulation.runFor(Duration.ofSeconds(1));
        cluster.getNodes().forEach(node -> node.getMachine().cutPower());
        simulation.getNetwork().setRewriter((_, _, message) -> message);

        List.of("n2", "n3", "n4").forEach(nodeId -> cluster.getNode(nodeId).start());
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(log.capturedString())
                .contains("nodes [n1] do not respond", "orthant recover")
                .doesNotContain("damaged or old disks");

        operator.recover("n2", "n1");
        assertThat(cluster.findLeader(0)).isNotNull();
    }

    /** A removal would need the system range. */
    @Test
    @StdIo
    void adviceLeadsToARecoveryWithoutTheSystemRange(StdErr log) {
        operator.killNodes("n4");
        List.of("n1", "n2").forEach(operator::restartWithEmptyDisk);
        simulation.runFor(Duration.ofSeconds(20));

        assertThat(log.capturedLines())
                .anySatisfy(line -> assertThat(line)
                        .contains(
                                "Ranges [-1, 0]",
                                "nodes [n1, n2] have empty, damaged or old disks",
                                "orthant recover"));
        assertThatThrownBy(() -> operator.recover("n3")).hasMessageContainingAll("[n4] do not answer", "--exclude n4");
        operator.recover("n3", "n4");
        assertThat(cluster.findLeader(0)).isNotNull();
    }
}
