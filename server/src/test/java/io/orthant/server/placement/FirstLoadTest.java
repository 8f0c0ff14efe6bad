package io.orthant.server.placement;

import static io.orthant.server.placement.PlacementCluster.CHUNK;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Many imports announce their ranges at once, over a slow network that stands in for busy machines. */
class FirstLoadTest {
    private static final int IMPORT_COUNT = 160;
    private static final long IMPORT_WIDTH = 16 * CHUNK;

    private int maxReplicaCount;

    @Test
    void rangesSpreadWhileTheyAreCutAndAvoidTheController() {
        PlacementCluster cluster = PlacementCluster.found(1, Integer.getInteger("nodes", 300), 3);

        awaitPreparations(cluster, startPreparations(cluster, Duration.ofMillis(20)));

        assertThat(maxReplicaCount).isLessThan(30);
        assertThat(cluster.listRanges())
                .noneMatch(range -> range.getVoterNodeIds().contains("n0"));
    }

    @Test
    void importsWaitAsLongAsPlacementProgresses() {
        PlacementCluster cluster = PlacementCluster.found(2, 60, 3);
        long startNanos = cluster.simulation.getNanoTime();

        awaitPreparations(cluster, startPreparations(cluster, Duration.ofMillis(250)));

        assertThat(Duration.ofNanos(cluster.simulation.getNanoTime() - startNanos))
                .isGreaterThan(Duration.ofSeconds(50));
        assertThat(findMaxReplicaCount(cluster)).isLessThan(20);
    }

    @Test
    void importsWaitForAControllerThatIsSilentForSeconds() {
        PlacementCluster cluster = PlacementCluster.found(3, 60, 3);
        List<String> systemVoters = cluster.getSystemVoters();
        systemVoters.forEach(nodeId -> cluster.getNode(nodeId).process().pause());
        List<CompletableFuture<Void>> preparations = startPreparations(cluster, Duration.ofMillis(1));

        cluster.runFor(3);
        assertThat(preparations).noneMatch(CompletableFuture::isDone);

        // I7: in the end, an import needs no controller.
        cluster.runFor(4);
        assertThat(preparations)
                .filteredOn(CompletableFuture::isDone)
                .hasSizeGreaterThanOrEqualTo(IMPORT_COUNT - 3 * systemVoters.size());
    }

    private static List<CompletableFuture<Void>> startPreparations(PlacementCluster cluster, Duration maxLatency) {
        cluster.simulation.getNetwork().setMaxLatencyNanos(maxLatency.toNanos());
        List<String> nodeIds = cluster.getRunningNodeIds();
        List<CompletableFuture<Void>> preparations = new ArrayList<>();
        for (int index = 0; index < IMPORT_COUNT; index++) {
            IdInterval interval = new IdInterval(index * IMPORT_WIDTH, (index + 1) * IMPORT_WIDTH - 1);
            preparations.add(cluster.getAdmin(nodeIds.get(index % nodeIds.size()))
                    .prepareImport(interval, nodeIds.size() < 64 ? 90_000_000 : 45_000_000, 1));
        }
        return preparations;
    }

    private void awaitPreparations(PlacementCluster cluster, List<CompletableFuture<Void>> preparations) {
        preparations.forEach(preparation -> cluster.waitUntil(() -> {
            maxReplicaCount = Math.max(maxReplicaCount, findMaxReplicaCount(cluster));
            return preparation.isDone();
        }));
    }

    private static int findMaxReplicaCount(PlacementCluster cluster) {
        return cluster.getRunningNodeIds().stream()
                .mapToInt(nodeId ->
                        cluster.getNode(nodeId).replicas().getReplicas().size())
                .max()
                .orElseThrow();
    }
}
