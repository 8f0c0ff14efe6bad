package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class BootstrapReplacementScenarioTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final SimulatedCluster cluster =
            new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(3, 16 << 20));

    @Test
    void nodesWithAnotherValidBootstrapTokenArePending() {
        cluster.initialize();
        cluster.getNode("n1").restartWithBootstrapToken("replacement");
        cluster.waitUntilRecovered();

        assertThat(revokeBootstrapToken("n1")).containsExactly("n2", "n3");
        assertThat(revokeBootstrapToken("n2")).isEmpty();
        assertThat(revokeBootstrapToken("n1")).isEmpty();
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void revocationThroughARestartedNodeRevokesTheOldToken() {
        cluster.initialize();
        cluster.getNode("n1").restartWithBootstrapToken("replacement");
        cluster.waitUntilRecovered();

        revokeBootstrapToken("n1");

        assertThat(cluster.getNode("n2").findCore().getTokens().findPrincipal(SimulatedCluster.BOOTSTRAP_TOKEN))
                .isNull();
    }

    private List<String> revokeBootstrapToken(String nodeId) {
        return cluster.getSimulation()
                .awaitResult(cluster.getNode(nodeId).findCore().getTokens().revokeToken("bootstrap", TIMEOUT));
    }
}
