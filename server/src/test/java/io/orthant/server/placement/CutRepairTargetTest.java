package io.orthant.server.placement;

import static io.orthant.server.placement.PlacementCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.cluster.RangeInfo;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class CutRepairTargetTest {
    /** Of four nodes, n0 runs the controller and stays connected to all. */
    @Test
    void rangeIsRepairedAlthoughItsLeaderCannotReachTheOnlyTarget() {
        PlacementCluster cluster = PlacementCluster.found(1, 4, 0);
        cluster.runFor(10);
        List<String> voters = getRange(cluster).getVoterNodeIds();
        String spareNodeId = cluster.getRunningNodeIds().stream()
                .filter(nodeId -> !voters.contains(nodeId))
                .findFirst()
                .orElseThrow();
        // The target of a move inherits the leadership of its source, and n0 returns as a follower.
        cluster.await(cluster.getAdmin().move(0, "n0", spareNodeId, TIMEOUT));
        String leaderNodeId = Objects.requireNonNull(getRange(cluster).leaderNodeId());
        List<String> followers = getRange(cluster).getVoterNodeIds().stream()
                .filter(nodeId -> !nodeId.equals(leaderNodeId))
                .toList();
        String targetNodeId = followers.getFirst();
        String stoppedNodeId = followers.getLast();
        cluster.await(cluster.getAdmin().move(0, targetNodeId, "n0", TIMEOUT));
        cluster.runFor(10);
        assertThat(getRange(cluster).leaderNodeId()).isEqualTo(leaderNodeId);

        cluster.simulation.getNetwork().cutLink(leaderNodeId, targetNodeId);
        cluster.simulation.getNetwork().cutLink(targetNodeId, leaderNodeId);
        cluster.killNode(stoppedNodeId);
        cluster.runFor(240);

        assertThat(getRange(cluster).getVoterNodeIds()).containsExactlyInAnyOrder("n0", leaderNodeId, targetNodeId);
    }

    private static RangeInfo getRange(PlacementCluster cluster) {
        return cluster.await(cluster.getAdmin("n0").listRanges()).getFirst();
    }
}
