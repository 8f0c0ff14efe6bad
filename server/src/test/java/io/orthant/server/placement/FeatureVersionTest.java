package io.orthant.server.placement;

import static io.orthant.server.placement.PlacementCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.Release;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A rolling upgrade of four nodes to a release with the next feature version. */
class FeatureVersionTest {
    private static final int OLD_VERSION = Release.CURRENT.featureVersion();
    private static final Release NEXT_RELEASE = new Release("9.0.0", OLD_VERSION + 1);

    private final PlacementCluster cluster = PlacementCluster.found(1, 4, 0);

    @Test
    void versionRisesOnlyWithTheLastNode() {
        upgradeNodes("n0", "n1", "n2");
        assertThat(listFeatureVersions()).containsOnly(OLD_VERSION);
        assertThat(cluster.getView("n0").getNodes())
                .extracting(NodeInfo::release)
                .containsExactly(NEXT_RELEASE, NEXT_RELEASE, NEXT_RELEASE, Release.CURRENT);

        upgradeNodes("n3");

        assertThat(listFeatureVersions()).containsOnly(OLD_VERSION + 1);
    }

    @Test
    void deadNodeHoldsTheVersionBackUntilItIsRemoved() {
        upgradeNodes("n0", "n1", "n2");
        cluster.killNode("n3");
        cluster.runFor(40);
        assertThat(listFeatureVersions()).containsOnly(OLD_VERSION);

        cluster.await(cluster.getAdmin().removeNode("n3", TIMEOUT));
        cluster.runFor(3);

        assertThat(listFeatureVersions()).containsOnly(OLD_VERSION + 1);
    }

    @Test
    void downgradedNodeExits() {
        upgradeNodes("n0", "n1", "n2", "n3");
        cluster.killNode("n3");
        cluster.setRelease("n3", Release.CURRENT);

        cluster.restartNode("n3");

        assertNodeExits("n3");
        assertThat(listFeatureVersions()).containsOnly(OLD_VERSION + 1);
    }

    @Test
    void newNodeOfTheOldReleaseExitsAndIsNeverListed() {
        upgradeNodes("n0", "n1", "n2", "n3");

        cluster.addNodes(1);

        assertNodeExits("n4");
        assertThat(cluster.getView("n0").findNode("n4")).isNull();
    }

    private void upgradeNodes(String... nodeIds) {
        for (String nodeId : nodeIds) {
            cluster.killNode(nodeId);
            cluster.setRelease(nodeId, NEXT_RELEASE);
            cluster.restartNode(nodeId);
            cluster.runFor(6);
        }
    }

    private void assertNodeExits(String nodeId) {
        assertThatThrownBy(() -> cluster.runFor(10))
                .hasStackTraceContaining("node " + nodeId + " runs release " + Release.CURRENT_VERSION);
        assertThat(cluster.getRunningNodeIds()).doesNotContain(nodeId);
    }

    private List<Integer> listFeatureVersions() {
        return cluster.getRunningNodeIds().stream()
                .map(nodeId -> cluster.getView(nodeId).getFeatureVersion())
                .toList();
    }
}
