package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.node.NodeCore;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The third node of a cluster is cut off before it receives a replica. */
class DrainScenarioTest {
    private final SimulatedCluster cluster =
            new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(3, 16 << 20), _ -> "", 2);
    private final Simulation simulation = cluster.getSimulation();

    @BeforeEach
    void addAndIsolateThirdNode() {
        cluster.initialize();
        cluster.addNode();
        simulation.waitUntil(() -> getCore().getView().getNodes().size() == 3, Scenario.TIMEOUT);
        simulation.getNetwork().isolateNode("n3");
        simulation.runFor(Duration.ofSeconds(10));
    }

    @Test
    void drainThatLeavesTwoNodesIsRefusedForANodeWithoutReplicas() {
        assertThatThrownBy(() -> simulation.awaitResult(getCore().getAdmin().drainNode("n3", Scenario.TIMEOUT)))
                .hasMessageContaining("2 nodes would remain for 3 replicas");
        simulation.getNetwork().healLinks();
        cluster.waitUntilRecovered();
    }

    @Test
    void deadNodeWithoutReplicasIsRemoved() {
        simulation.runFor(Duration.ofSeconds(60));
        simulation.awaitResult(getCore().getAdmin().removeNode("n3", Scenario.TIMEOUT));
        assertThat(getCore().getView().getNodes()).map(NodeInfo::nodeId).containsExactlyInAnyOrder("n1", "n2");
    }

    private NodeCore getCore() {
        return cluster.getNode("n1").findCore();
    }
}
