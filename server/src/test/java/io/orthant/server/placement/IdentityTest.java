package io.orthant.server.placement;

import static io.orthant.server.placement.PlacementCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.simulated.SimulatedDisk;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A data directory keeps its cluster, whatever else has run on its machine. */
class IdentityTest {
    private final PlacementCluster cluster = PlacementCluster.found(1, 1, 0);
    private final SimulatedDisk disk = cluster.getNode("n0").machine().getDisk();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startOnAnEmptyDirectoryDoesNotMarkTheRealDiskAsOld(boolean foundsAnotherCluster) {
        addUser();
        cluster.getNode("n0").machine().cutPower();
        SimulatedDisk.Image realDisk = disk.copyImage();
        disk.listFiles().forEach(disk::deleteFile);
        cluster.restartNode("n0");
        cluster.runFor(5);
        if (foundsAnotherCluster) {
            cluster.await(cluster.getAdmin().initialize(1, TIMEOUT));
        }
        cluster.killNode("n0");

        disk.restoreImage(realDisk);
        cluster.restartNode("n0");

        assertUserIsServed();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void emptyStartsBesideARunningNodeDoNotMarkTheRealDisksAsOld(int startCount) {
        PlacementCluster replicated = foundWithThreeReplicas();
        List<String> nodeIds = List.of("n1", "n2");
        Map<String, SimulatedDisk.Image> realDisks = unmountDisks(replicated, nodeIds);
        for (int i = 0; i < startCount; i++) {
            nodeIds.forEach(replicated::restartNode);
            replicated.runFor(10);
            assertThat(replicated.getNode("n1").replicas().getReplicas()).hasSize(2);
            nodeIds.forEach(replicated::killNode);
        }

        restartOnDisks(replicated, realDisks);

        replicated.waitUntil(() -> replicated.findLeader(0) != null);
        assertThat(replicated.countUsers()).isOne();
    }

    @Test
    void acknowledgementFromAnEmptyStartMarksTheRealDiskAsOld() {
        PlacementCluster replicated = foundWithThreeReplicas();
        SimulatedDisk.Image realDisk = unmountDisk(replicated, "n2");
        replicated.restartNode("n2");
        replicated.runFor(10);
        replicated.killNode("n1");
        replicated.runFor(5);
        assertThat(replicated.await(replicated.addUsers("a", new long[] {2}))).hasSize(1);
        replicated.killNode("n0");
        replicated.killNode("n2");

        replicated.getNode("n2").machine().getDisk().restoreImage(realDisk);
        replicated.restartNode("n1");
        replicated.restartNode("n2");
        replicated.runFor(20);

        assertThat(replicated.getRunningNodeIds())
                .flatMap(nodeId -> List.<LocalReplica>copyOf(
                        replicated.getNode(nodeId).replicas().getReplicas()))
                .noneMatch(LocalReplica::isLeader);
        replicated.restartNode("n0");
        replicated.waitUntil(() -> replicated.findLeader(0) != null);
        assertThat(replicated.countUsers()).isEqualTo(2);
    }

    @Test
    void emptyStartThatFollowsOneRangeLeavesTheOtherRangesOfTheRealDiskIntact() {
        PlacementCluster replicated = PlacementCluster.found(1, 5, 0);
        replicated.splitIntoRanges(3);
        List<List<String>> placements =
                List.of(List.of("n0", "n1", "n2"), List.of("n1", "n3", "n4"), List.of("n2", "n3", "n4"));
        for (int rangeId = 0; rangeId < placements.size(); rangeId++) {
            placeRange(replicated, rangeId, placements.get(rangeId));
        }
        List<String> nodeIds = List.of("n1", "n2");
        Map<String, SimulatedDisk.Image> realDisks = unmountDisks(replicated, nodeIds);
        nodeIds.forEach(replicated::restartNode);
        replicated.runFor(10);
        nodeIds.forEach(replicated::killNode);

        restartOnDisks(replicated, realDisks);

        replicated.runFor(20);
        assertThat(replicated.findLeader(0)).isNotNull();
    }

    @Test
    void startRewritesADamagedIdentityFile() {
        addUser();
        for (String name : List.of("cluster-identity", "cluster-directory", "cluster-identity")) {
            cluster.killNode("n0");
            disk.flipBit(name);
            cluster.restartNode("n0");
            assertUserIsServed();
        }
    }

    private static PlacementCluster foundWithThreeReplicas() {
        PlacementCluster replicated = PlacementCluster.found(1, 3, 0);
        replicated.waitUntil(replicated::isFullyReplicated);
        assertThat(replicated.await(replicated.addUsers("a", new long[] {1}))).hasSize(1);
        replicated.runFor(2);
        return replicated;
    }

    /** Kills the node, and returns the former content of its disk, which is then empty. */
    private static SimulatedDisk.Image unmountDisk(PlacementCluster replicated, String nodeId) {
        replicated.killNode(nodeId);
        SimulatedDisk nodeDisk = replicated.getNode(nodeId).machine().getDisk();
        SimulatedDisk.Image image = nodeDisk.copyImage();
        nodeDisk.listFiles().forEach(nodeDisk::deleteFile);
        return image;
    }

    private static Map<String, SimulatedDisk.Image> unmountDisks(PlacementCluster replicated, List<String> nodeIds) {
        Map<String, SimulatedDisk.Image> images = new TreeMap<>();
        nodeIds.forEach(nodeId -> images.put(nodeId, unmountDisk(replicated, nodeId)));
        replicated.runFor(3);
        return images;
    }

    private static void restartOnDisks(PlacementCluster replicated, Map<String, SimulatedDisk.Image> images) {
        images.forEach((nodeId, image) -> {
            replicated.getNode(nodeId).machine().getDisk().restoreImage(image);
            replicated.restartNode(nodeId);
        });
    }

    private static void placeRange(PlacementCluster replicated, long rangeId, List<String> nodeIds) {
        replicated.waitUntil(replicated::isFullyReplicated);
        List<String> voters = replicated.listRanges().stream()
                .filter(range -> range.descriptor().getRangeId() == rangeId)
                .findFirst()
                .orElseThrow()
                .getVoterNodeIds();
        Iterator<String> targets =
                nodeIds.stream().filter(nodeId -> !voters.contains(nodeId)).iterator();
        for (String source : voters) {
            if (!nodeIds.contains(source)) {
                replicated.await(replicated.getAdmin().move(rangeId, source, targets.next(), TIMEOUT));
            }
        }
    }

    private void addUser() {
        assertThat(cluster.await(cluster.addUsers("a", new long[] {1}))).hasSize(1);
    }

    private void assertUserIsServed() {
        cluster.runFor(5);
        assertThat(cluster.getView("n0").isReady()).isTrue();
        assertThat(cluster.countUsers()).isOne();
    }
}
