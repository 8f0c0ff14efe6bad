package io.orthant.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.cluster.NodeInfo;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeListingTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void reportsKilledAndPausedNodesWithoutAController(int survivorIndex) {
        PlacementCluster cluster = PlacementCluster.found(1, 3, 0);
        String survivorId = "n" + survivorIndex;
        String killedId = "n" + (survivorIndex + 1) % 3;
        String pausedId = "n" + (survivorIndex + 2) % 3;
        cluster.killNode(killedId);
        cluster.getNode(pausedId).process().pause();

        cluster.runFor(4);

        assertThat(listRunningNodeIds(cluster, survivorId)).containsExactly(survivorId);

        cluster.restartNode(killedId);
        cluster.getNode(pausedId).process().resume();
        cluster.runFor(4);

        assertThat(listRunningNodeIds(cluster, survivorId)).containsExactly("n0", "n1", "n2");
    }

    private static List<String> listRunningNodeIds(PlacementCluster cluster, String nodeId) {
        return cluster.await(cluster.getAdmin(nodeId).surveyNodes()).stream()
                .filter(node -> node.state().isRunning())
                .map(NodeInfo::nodeId)
                .toList();
    }
}
