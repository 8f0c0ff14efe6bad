package io.orthant.server.placement;

import static io.orthant.server.placement.PlacementCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.simulated.SimulatedDisk;
import java.util.List;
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

        disk.restoreImage(realDisk, true);
        cluster.restartNode("n0");

        assertUserIsServed();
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

    private void addUser() {
        assertThat(cluster.await(cluster.addUsers("a", new long[] {1}))).hasSize(1);
    }

    private void assertUserIsServed() {
        cluster.runFor(5);
        assertThat(cluster.getView("n0").isReady()).isTrue();
        assertThat(cluster.countUsers()).isOne();
    }
}
