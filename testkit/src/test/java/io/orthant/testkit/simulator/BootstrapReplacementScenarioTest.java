package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.replica.range.RangeDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BootstrapReplacementScenarioTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final SimulatedCluster cluster =
            new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(3, 16 << 20));

    @Test
    void nodesWithAnotherValidBootstrapTokenArePending() {
        cluster.initialize();
        cluster.getNode("n1").restartWithBootstrapToken("replacement");
        cluster.waitUntilRecovered();

        assertThat(revokeBootstrapToken("n2")).containsExactly("n1");
        assertThat(cluster.getNode("n1").findCore().getTokens().findPrincipal("replacement"))
                .isNotNull();
        assertThat(revokeBootstrapToken("n1")).isEmpty();
        assertThat(revokeBootstrapToken("n2")).isEmpty();
    }

    @Test
    void nodeThatNeverHadTheOldTokenListsItsHoldersAsPending() {
        cluster.initialize();
        cluster.getNode("n1").getMachine().killProcess();
        cluster.getNode("n1").getMachine().getDisk().deleteAllFiles();
        cluster.getNode("n1").restartWithBootstrapToken("replacement");
        cluster.waitUntilRecovered();

        assertThat(revokeBootstrapToken("n1")).containsExactly("n2", "n3");
        assertThat(revokeBootstrapToken("n2")).isEmpty();
        assertThat(revokeBootstrapToken("n1")).isEmpty();
    }

    @Test
    void nodeThatIsCutOffFromTheControllerIsPendingToo() {
        cluster.initialize();
        String controllerNodeId =
                cluster.findLeader(RangeDescriptor.SYSTEM_RANGE_ID).getNodeId();
        List<String> otherNodeIds = Stream.of("n1", "n2", "n3")
                .filter(nodeId -> !nodeId.equals(controllerNodeId))
                .toList();
        cluster.getNode(otherNodeIds.getLast()).restartWithBootstrapToken("replacement");
        cluster.waitUntilRecovered();
        cluster.getSimulation().getNetwork().cutLink(otherNodeIds.getLast(), controllerNodeId);
        cluster.getSimulation().getNetwork().cutLink(controllerNodeId, otherNodeIds.getLast());
        cluster.getSimulation().runFor(Duration.ofSeconds(10));

        assertThat(revokeBootstrapToken(otherNodeIds.getFirst())).contains(otherNodeIds.getLast());
    }

    @Test
    void revocationThroughARestartedNodeRevokesTheOldToken() {
        cluster.initialize();
        cluster.getNode("n1").restartWithBootstrapToken("replacement");
        cluster.waitUntilRecovered();

        revokeBootstrapToken("n1");

        assertThat(cluster.getNode("n2").findCore().getTokens().findPrincipal(SimulatedCluster.BOOTSTRAP_TOKEN))
                .isNull();
    }

    @Test
    void revocationCoversTheOldTokenOfANodeThatIsDownAfterTwoReplacements() {
        cluster.initialize();
        for (String token : List.of("replacement", "second-replacement", "second-replacement")) {
            cluster.getNode("n1").restartWithBootstrapToken(token);
            cluster.waitUntilRecovered();
        }
        cluster.getNode("n3").getMachine().killProcess();

        assertThat(revokeBootstrapToken("n1")).containsExactly("n3");

        cluster.getNode("n3").start();
        cluster.waitUntilRecovered();
        assertThat(cluster.getNode("n3").findCore().getTokens().findPrincipal(SimulatedCluster.BOOTSTRAP_TOKEN))
                .isNull();
        assertThat(cluster.getNode("n1").findCore().getTokens().findPrincipal("second-replacement"))
                .isNull();
    }

    private List<String> revokeBootstrapToken(String nodeId) {
        return cluster.getSimulation()
                .awaitResult(cluster.getNode(nodeId).findCore().getTokens().revokeToken("bootstrap", TIMEOUT));
    }
}
