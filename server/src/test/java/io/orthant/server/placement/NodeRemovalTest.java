package io.orthant.server.placement;

import static io.orthant.server.placement.PlacementCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.PlacementMessages.MoveDirective;
import io.orthant.server.placement.cluster.PlacementMessages.ReportReply;
import io.orthant.server.placement.cluster.PlacementMessages.SurveyReply;
import io.orthant.server.placement.cluster.RangeInfo;
import io.orthant.server.placement.cluster.StopSafety;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import io.orthant.server.transport.Transport.Lane;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** What an operator learns before stopping a node stays true. */
class NodeRemovalTest {
    @Test
    void nodeThatWasRemovedWhileUnreachableStaysRemoved() {
        PlacementCluster cluster = PlacementCluster.found(1, 4, 0);
        cluster.splitIntoRanges(8);
        cluster.getNode("n3").process().pause();
        cluster.await(cluster.getAdmin("n1").drainNode("n3", TIMEOUT));
        // The next controller has never heard from n3.
        for (String nodeId : List.of("n0", "n1", "n2")) {
            cluster.killNode(nodeId);
            cluster.restartNode(nodeId);
        }
        cluster.runFor(5);
        cluster.await(cluster.getAdmin("n1").removeNode("n3", TIMEOUT));

        cluster.getNode("n3").process().resume();
        cluster.runFor(30);

        assertThat(cluster.getView("n1").findNode("n3")).isNull();
        assertThat(cluster.listRanges())
                .noneMatch(range -> range.getVoterNodeIds().contains("n3"));
    }

    @Test
    void nodeThatOnlyAFailedControllerHasListedCanBeRemoved() {
        PlacementCluster cluster = PlacementCluster.found(1, 3, 0);
        String controllerNodeId = addNodeAndKillController(cluster);
        String otherNodeId = cluster.getRunningNodeIds().getFirst();

        cluster.await(cluster.getAdmin(otherNodeId).removeNode("n3", TIMEOUT));

        cluster.restartNode(controllerNodeId);
        cluster.getNode("n3").process().resume();
        cluster.runFor(10);
        assertThat(cluster.getRunningNodeIds())
                .allMatch(nodeId -> cluster.getView(nodeId).findNode("n3") == null);
    }

    @Test
    void nodeThatOnlyARestartedControllerHasListedIsDownOnAllNodes() {
        PlacementCluster cluster = PlacementCluster.found(1, 3, 0);
        cluster.restartNode(addNodeAndKillController(cluster));

        cluster.runFor(10);

        assertThat(List.of("n0", "n1", "n2"))
                .map(nodeId -> cluster.getView(nodeId).findNode("n3"))
                .allMatch(node -> node != null && node.state() == NodeState.DOWN);
    }

    /** Leaves n3 paused and another controller running. Returns the ID of the killed node, which alone has stored the record of n3. */
    private static String addNodeAndKillController(PlacementCluster cluster) {
        cluster.runFor(5);
        String controllerNodeId =
                Objects.requireNonNull(Objects.requireNonNull(cluster.findLeader(RangeDescriptor.SYSTEM_RANGE_ID))
                        .getStatus()
                        .leaderNodeId());
        cluster.addNodes(1);
        cluster.simulation.waitUntil(() -> cluster.getView("n3").getNodes().size() == 4, TIMEOUT);
        cluster.simulation
                .getNetwork()
                .setInterceptor((_, receiverNodeId, message) ->
                        message instanceof ReportReply && !receiverNodeId.equals("n3") ? Interceptor.DROP : 0);
        cluster.simulation.waitUntil(() -> cluster.getView("n3").isReady(), TIMEOUT);
        cluster.getNode("n3").process().pause();
        cluster.simulation.runFor(Duration.ofMillis(150));
        cluster.killNode(controllerNodeId);
        cluster.simulation.getNetwork().setInterceptor(null);
        cluster.runFor(5);
        return controllerNodeId;
    }

    @Test
    void resumeDoesNotUndoARemoval() {
        PlacementCluster cluster = PlacementCluster.found(2, 4, 0);
        cluster.await(cluster.getAdmin("n1").removeNode("n3", TIMEOUT));

        assertThatThrownBy(() -> cluster.await(cluster.getAdmin("n1").resumeNode("n3", TIMEOUT)))
                .hasMessageContaining("was removed");
        assertThat(cluster.getView("n1").findNode("n3")).isNull();
    }

    @Test
    void replicaThatADelayedDirectiveGivesToARemovedNodeLeavesAgain() {
        PlacementCluster cluster = PlacementCluster.found(3, 4, 0);
        cluster.await(cluster.getAdmin("n1").removeNode("n3", TIMEOUT));
        cluster.runFor(5);
        RangeInfo range = cluster.listRanges().getFirst();
        String leaderId = Objects.requireNonNull(range.leaderNodeId());
        // A move that changes nothing keeps balancing away from the range.
        cluster.await(cluster.getAdmin("n1").move(0, "n3", leaderId, TIMEOUT));
        List<String> voters = new ArrayList<>(range.getVoterNodeIds());
        voters.set((voters.indexOf(leaderId) + 1) % voters.size(), "n3");
        MoveDirective directive = new MoveDirective(0, range.descriptor().getGeneration(), voters, leaderId, List.of());
        cluster.getNode("n3").process().getTransport().send(leaderId, Lane.INTERACTIVE, directive);
        cluster.waitUntil(
                () -> cluster.listRanges().getFirst().getVoterNodeIds().contains("n3"));

        cluster.runFor(30);

        assertThat(cluster.listRanges().getFirst().getVoterNodeIds()).containsExactlyInAnyOrder("n0", "n1", "n2");
    }

    @Test
    void deadNodeIsRemovedWhileDrainedNodesAreSwitchedOff() {
        PlacementCluster cluster = PlacementCluster.found(5, 7, 0);
        for (String nodeId : List.of("n4", "n5", "n6")) {
            cluster.await(cluster.getAdmin("n0").drainNode(nodeId, TIMEOUT));
            cluster.killNode(nodeId);
        }
        String deadNodeId = cluster.listRanges().getFirst().getVoterNodeIds().getFirst();
        cluster.killNode(deadNodeId);
        cluster.runFor(40);

        cluster.await(cluster.getAdmin().removeNode(deadNodeId, TIMEOUT));

        cluster.waitUntil(cluster::isFullyReplicated);
    }

    @Test
    void learnerThatIsInSyncMakesNoVoterSafeToStop() {
        PlacementCluster cluster = PlacementCluster.found(6, 4, 0);
        cluster.runFor(5);
        RangeInfo range = cluster.listRanges().getFirst();
        String leaderId = Objects.requireNonNull(range.leaderNodeId());
        List<String> followerIds = new ArrayList<>(range.getVoterNodeIds());
        followerIds.remove(leaderId);
        List<String> spareIds = new ArrayList<>(cluster.getRunningNodeIds());
        spareIds.removeAll(range.getVoterNodeIds());
        cluster.killNode(followerIds.getLast());
        // A real learner is in sync only for the moment before its promotion is applied.
        RangeDescriptor descriptor = new RangeDescriptor(
                range.descriptor().interval(),
                range.descriptor().configuration().withLearner(spareIds.getFirst()));
        RangeInfo reported = new RangeInfo(
                descriptor,
                leaderId,
                range.term(),
                List.of(leaderId, followerIds.getFirst(), spareIds.getFirst()),
                range.load());
        cluster.simulation
                .getNetwork()
                .setRewriter((senderNodeId, _, message) ->
                        message instanceof SurveyReply reply && senderNodeId.equals(leaderId)
                                ? new SurveyReply(reply.surveyId(), List.of(reported), reply.reachedNodeIds())
                                : message);

        StopSafety safety = cluster.await(cluster.getAdmin(spareIds.getFirst()).checkSafeToStop(leaderId));

        assertThat(safety.blockingRangeIds()).contains(0L);
    }

    @Test
    void leaderIsSafeToStopOnlyWhileItsFollowersReachEachOther() {
        PlacementCluster cluster = PlacementCluster.found(4, 3, 0);
        cluster.runFor(5);
        RangeInfo range = cluster.listRanges().getFirst();
        String leaderId = Objects.requireNonNull(range.leaderNodeId());
        List<String> followerIds = new ArrayList<>(range.getVoterNodeIds());
        followerIds.remove(leaderId);
        cluster.simulation.getNetwork().cutLink(followerIds.getFirst(), followerIds.getLast());
        cluster.simulation.getNetwork().cutLink(followerIds.getLast(), followerIds.getFirst());

        assertThat(cluster.await(cluster.getAdmin(leaderId).checkSafeToStop(leaderId))
                        .blockingRangeIds())
                .contains(0L);

        cluster.simulation.getNetwork().healLinks();
        cluster.runFor(5);
        assertThat(cluster.await(cluster.getAdmin(leaderId).checkSafeToStop(leaderId))
                        .isSafe())
                .isTrue();
    }

    @Test
    void noNodeIsSafeToStopRightAfterAnotherHasExited() {
        PlacementCluster cluster = PlacementCluster.found(4, 3, 0);
        cluster.runFor(5);
        assertThat(cluster.await(cluster.getAdmin("n0").checkSafeToStop("n2")).isSafe())
                .isTrue();

        cluster.killNode("n1");
        cluster.simulation.runFor(Duration.ofMillis(10));

        assertThat(cluster.await(cluster.getAdmin("n0").checkSafeToStop("n2")).isSafe())
                .isFalse();
    }
}
