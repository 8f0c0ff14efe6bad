package io.orthant.server.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The nodes have heaps of 256 MiB, so that is the threshold of a low disk. */
class DiskSpaceTest {
    @Test
    void replicasLeaveALowDiskAndReturnOnlyToAmpleSpace() {
        PlacementCluster cluster = PlacementCluster.found(1, 4, 0);
        cluster.splitIntoRanges(8);
        cluster.runFor(30);
        String nodeId = cluster.listRanges().getFirst().leaderNodeId();

        setFreeMib(cluster, nodeId, 200);
        cluster.waitUntil(() -> countReplicas(cluster, nodeId) == 0 && cluster.isFullyReplicated());

        setFreeMib(cluster, nodeId, 350);
        cluster.runFor(60);
        assertThat(countReplicas(cluster, nodeId)).isZero();

        setFreeMib(cluster, nodeId, 1000);
        cluster.waitUntil(() -> countReplicas(cluster, nodeId) > 0);
    }

    @Test
    void clusterOfLowDisksIsStillFounded() {
        PlacementCluster cluster = new PlacementCluster(1, 0);
        cluster.addNodes(3);
        cluster.getRunningNodeIds().forEach(nodeId -> setFreeMib(cluster, nodeId, 200));
        cluster.runFor(3);

        cluster.await(cluster.getAdmin("n0").initialize(3, PlacementCluster.TIMEOUT));

        cluster.waitUntil(cluster::isFullyReplicated);
    }

    private static void setFreeMib(PlacementCluster cluster, String nodeId, long freeMib) {
        cluster.getNode(nodeId).machine().getDisk().setFreeBytes(freeMib << 20);
    }

    private static long countReplicas(PlacementCluster cluster, String nodeId) {
        return cluster.listRanges().stream()
                .filter(range -> range.getVoterNodeIds().contains(nodeId))
                .count();
    }
}
