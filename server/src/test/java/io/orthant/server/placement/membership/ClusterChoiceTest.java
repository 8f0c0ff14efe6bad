package io.orthant.server.placement.membership;

import static io.orthant.server.placement.PlacementCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.PlacementCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The machine n3 is erased, while its cluster of n0 to n3 still lists and invites it. */
class ClusterChoiceTest {
    private final PlacementCluster cluster = PlacementCluster.found(1, 4, 0);

    @BeforeEach
    void eraseMachine() {
        cluster.await(cluster.getAdmin().updateMetadata("cluster", () -> "old", TIMEOUT));
        eraseNode("n3");
        // Its replicas are rebuilt, so that the old cluster keeps a controller if n2 leaves too.
        cluster.runFor(45);
    }

    @Test
    void waitsForItsSeedAndJoinsThatCluster() {
        foundNewCluster("n4");
        cluster.killNode("n4");
        cluster.setSeeds("n3", "n4");
        cluster.restartNode("n3");
        cluster.runFor(20);
        assertThat(cluster.getView("n3").isReady()).isFalse();

        cluster.restartNode("n4");
        assertJoins("n3", "new");
    }

    @Test
    void followsItsSeedAlsoIfTheOldClusterListsThatAddress() {
        cluster.killNode("n2");
        cluster.getNode("n2").machine().getDisk().deleteAllFiles();
        foundNewCluster("n2");
        cluster.setSeeds("n3", "n2");
        cluster.simulation
                .getNetwork()
                .setInterceptor((senderNodeId, _, _) -> senderNodeId.equals("n2") ? 2_500_000_000L : 0);
        cluster.restartNode("n3");

        assertJoins("n3", "new");
    }

    @Test
    void foundsANewClusterWithAnotherEmptyMachine() {
        cluster.setSeeds("n3", "n4");
        cluster.setSeeds("n4", "n3");
        cluster.addNodes(1);
        cluster.restartNode("n3");
        cluster.runFor(20);

        cluster.await(cluster.getAdmin("n3").initialize(2, TIMEOUT));

        assertThat(cluster.getView("n3").getMetadata()).isEmpty();
    }

    @Test
    void rejoinsIfItsSeedIsAMemberThatHasLostItsDiskToo() {
        eraseNode("n2");
        cluster.setSeeds("n2", "n3");
        cluster.setSeeds("n3", "n2");
        List.of("n2", "n3").forEach(cluster::restartNode);

        assertJoins("n3", "old");
    }

    @Test
    void founderNeedNotBeASeed() {
        List.of("n4", "n5", "n6").forEach(nodeId -> cluster.setSeeds(nodeId, "n4", "n5"));
        cluster.addNodes(3);

        cluster.await(cluster.getAdmin("n6").initialize(3, TIMEOUT));

        assertThat(cluster.getView("n6").getNodes()).hasSize(3);
    }

    private void eraseNode(String nodeId) {
        cluster.killNode(nodeId);
        cluster.getNode(nodeId).machine().getDisk().deleteAllFiles();
    }

    private void foundNewCluster(String nodeId) {
        cluster.setSeeds(nodeId, nodeId);
        // The old cluster must not reach a node without seeds before the init does.
        cluster.simulation.getNetwork().isolateNode(nodeId);
        if (nodeId.equals("n4")) {
            cluster.addNodes(1);
        } else {
            cluster.restartNode(nodeId);
        }
        cluster.await(cluster.getAdmin(nodeId).initialize(1, TIMEOUT));
        cluster.await(cluster.getAdmin(nodeId).updateMetadata("cluster", () -> "new", TIMEOUT));
        cluster.simulation.getNetwork().healLinks();
    }

    private void assertJoins(String nodeId, String clusterName) {
        cluster.waitUntil(() -> cluster.getView(nodeId).isReady());
        assertThat(cluster.getView(nodeId).getMetadata()).containsEntry("cluster", clusterName);
    }
}
