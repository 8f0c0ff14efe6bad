package io.orthant.server.placement;

import static io.orthant.server.placement.PlacementCluster.CHUNK;
import static io.orthant.server.placement.PlacementCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.RangeDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Of four nodes, n0 runs the controller and the others hold range 0. */
class ControllerRelayTest {
    private final PlacementCluster cluster = PlacementCluster.found(1, 4, 0);
    private String leaderNodeId = "";

    @BeforeEach
    void separateRangeFromController() {
        LocalReplica controllerReplica = cluster.getNode("n0").replicas().findReplica(RangeDescriptor.SYSTEM_RANGE_ID);
        assertThat(cluster.findLeader(RangeDescriptor.SYSTEM_RANGE_ID)).isSameAs(controllerReplica);
        List<String> voters = cluster.listRanges().getFirst().getVoterNodeIds();
        for (String nodeId : List.of("n1", "n2", "n3")) {
            if (!voters.contains(nodeId)) {
                cluster.await(cluster.getAdmin().move(0, "n0", nodeId, TIMEOUT));
            }
        }
        cluster.runFor(10);
        leaderNodeId = Objects.requireNonNull(cluster.listRanges().getFirst().leaderNodeId());
    }

    @Test
    void rangeIsRepairedOntoTheControllersNodeAlthoughItsLeaderCannotReachThatNode() {
        cutLink("n0", leaderNodeId);
        cluster.runFor(5);
        // The controller keeps its majority only if the stopped node is no member of the system range, or the cut one
        // is none.
        List<String> systemVoters = cluster.getSystemVoters();
        String stoppedNodeId = cluster.getRunningNodeIds().stream()
                .filter(nodeId -> !nodeId.equals("n0") && !nodeId.equals(leaderNodeId))
                .filter(nodeId -> !systemVoters.contains(nodeId) || !systemVoters.contains(leaderNodeId))
                .findFirst()
                .orElseThrow();

        cluster.killNode(stoppedNodeId);
        cluster.runFor(40);

        assertThat(getLeader().getDescriptor().configuration().getVoters())
                .hasSize(3)
                .noneMatch(member -> member.nodeId().equals(stoppedNodeId));
    }

    @Test
    void commandsSucceedThroughTheCutNodeAndLeadershipLeavesItForGood() {
        cutLink("n0", leaderNodeId);
        ClusterAdmin admin = cluster.getAdmin(leaderNodeId);

        // A retention drop needs this request.
        assertThat(cluster.await(admin.issueFencingToken(Duration.ofSeconds(5))))
                .isNotNull();
        cluster.await(admin.split(CHUNK, Duration.ofSeconds(10)));
        // Balancing moves the two halves to different groups within this time.
        cluster.runFor(60);
        long term = getLeader().getView().leaderTerm();
        cluster.runFor(120);

        assertThat(cluster.listRanges()).noneMatch(range -> leaderNodeId.equals(range.leaderNodeId()));
        assertThat(getLeader().getView().leaderTerm()).isEqualTo(term);
    }

    @Test
    void rangeSplitsIfOnlyTheControllersMessagesAreLost() {
        cluster.simulation.getNetwork().cutLink("n0", leaderNodeId);

        cluster.await(cluster.getAdmin("n0").split(CHUNK, Duration.ofSeconds(10)));

        assertThat(cluster.listRanges()).hasSize(2);
    }

    @Test
    void isolatedOrStoppedControllerMovesNoLeadership() {
        long term = getLeader().getView().leaderTerm();

        cluster.simulation.getNetwork().isolateNode("n0");
        cluster.runFor(20);
        cluster.killNode("n0");
        cluster.runFor(20);

        assertThat(getLeader().getView().leaderTerm()).isEqualTo(term);
    }

    private LocalReplica getLeader() {
        return Objects.requireNonNull(cluster.findLeader(0));
    }

    private void cutLink(String firstNodeId, String secondNodeId) {
        cluster.simulation.getNetwork().cutLink(firstNodeId, secondNodeId);
        cluster.simulation.getNetwork().cutLink(secondNodeId, firstNodeId);
    }
}
