package io.orthant.server.placement;

import static io.orthant.server.placement.PlacementCluster.CHUNK;
import static io.orthant.server.placement.PlacementCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.cluster.RangeInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose disk is stalled still reports and answers heartbeats. */
class StalledDiskTest {
    private static void stallDisk(PlacementCluster cluster, String nodeId) {
        cluster.getNode(nodeId)
                .machine()
                .getDisk()
                .setSyncLatencyNanos(Duration.ofDays(1).toNanos());
    }

    private static String findFollower(PlacementCluster cluster) {
        RangeInfo range = cluster.listRanges().getFirst();
        return range.getVoterNodeIds().stream()
                .filter(nodeId -> !nodeId.equals(range.leaderNodeId()))
                .reduce((_, last) -> last)
                .orElseThrow();
    }

    @Test
    void rangeSplitsAndLeavesAStalledFollower() {
        PlacementCluster cluster = PlacementCluster.found(1, 4, 0);
        cluster.runFor(10);
        String followerId = findFollower(cluster);
        stallDisk(cluster, followerId);
        cluster.await(cluster.getAdmin().split(CHUNK, TIMEOUT));
        cluster.await(cluster.addUsers("a", new long[] {1}));
        cluster.runFor(2);

        cluster.await(cluster.getAdmin().split(CHUNK * 2, TIMEOUT));
        cluster.await(cluster.getAdmin().removeNode(followerId, TIMEOUT));

        assertThat(cluster.listRanges())
                .hasSize(3)
                .noneMatch(range -> range.getVoterNodeIds().contains(followerId));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void repairGivesUpAStalledTarget(int spareIndex) {
        PlacementCluster cluster = PlacementCluster.found(2, 5, 0);
        cluster.runFor(10);
        List<String> voters = cluster.listRanges().getFirst().getVoterNodeIds();
        stallDisk(
                cluster,
                cluster.getRunningNodeIds().stream()
                        .filter(nodeId -> !voters.contains(nodeId))
                        .toList()
                        .get(spareIndex));
        String deadNodeId = findFollower(cluster);
        cluster.killNode(deadNodeId);

        cluster.runFor(240);

        RangeInfo range = cluster.listRanges().getFirst();
        assertThat(range.getVoterNodeIds()).hasSize(3).doesNotContain(deadNodeId);
        assertThat(range.inSyncNodeIds()).containsAll(range.getVoterNodeIds());
    }
}
