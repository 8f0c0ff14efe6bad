package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.node.NodeCore;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryDelta;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryReply;
import io.orthant.server.placement.cluster.PlacementMessages.ReportReply;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** The controller moves from n1 to n2, which has n3's ID from the metadata and lacks its member record. */
class UnlistedNodeDrainScenarioTest {
    private final SimulatedCluster cluster =
            new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(3, 16 << 20), _ -> "", 2);
    private final Simulation simulation = cluster.getSimulation();

    @Test
    void drainOfAnUnlistedThirdNodeWithoutReplicasIsRefused() {
        changeControllerAfter(this::isListedByFounder);
        assertThat(hasVoterCount(2)).isTrue();
        checkDrainIsRefused();
    }

    @Test
    void drainOfAnUnlistedThirdVoterIsRefused() {
        changeControllerAfter(() -> hasVoterCount(3));
        checkDrainIsRefused();
    }

    @Test
    void unlistedNodeWithoutReplicasIsRemovedOnceItIsDead() {
        changeControllerAfter(this::isListedByFounder);
        simulation.runFor(Duration.ofSeconds(60));
        assertThat(listNodeIds("n2")).containsExactly("n1", "n2");
        simulation.awaitResult(getCore("n2").getAdmin().removeNode("n3", Scenario.TIMEOUT));
        simulation.waitUntil(() -> !isListedByFounder(), Scenario.TIMEOUT);
    }

    private void changeControllerAfter(BooleanSupplier condition) {
        cluster.initialize();
        simulation
                .getNetwork()
                .setInterceptor((senderNodeId, receiverNodeId, _) ->
                        senderNodeId.equals("n3") && receiverNodeId.equals("n2") ? Interceptor.DROP : 0);
        simulation
                .getNetwork()
                .setRewriter((_, receiverNodeId, message) ->
                        receiverNodeId.equals("n2") ? removeMemberRecords(message) : message);
        cluster.addNode();
        simulation.waitUntil(condition, Scenario.TIMEOUT);
        simulation.getNetwork().isolateNode("n3");
        simulation.runFor(Duration.ofSeconds(10));
        long systemRangeId = RangeDescriptor.SYSTEM_RANGE_ID;
        cluster.getNode("n1").findReplica(systemRangeId).transferLeadership("n2");
        simulation.waitUntil(() -> cluster.getNode("n2").equals(cluster.findLeader(systemRangeId)), Scenario.TIMEOUT);
        assertThat(listNodeIds("n2")).containsExactly("n1", "n2");
    }

    private void checkDrainIsRefused() {
        assertThatThrownBy(() -> simulation.awaitResult(getCore("n2").getAdmin().drainNode("n3", Scenario.TIMEOUT)))
                .hasMessageContaining("2 nodes would remain for 3 replicas");
        simulation.getNetwork().setInterceptor(null);
        simulation.getNetwork().setRewriter(null);
        simulation.getNetwork().healLinks();
        cluster.waitUntilRecovered();
    }

    private static Record removeMemberRecords(Record message) {
        return switch (message) {
            case ReportReply reply ->
                new ReportReply(
                        removeMemberRecords(reply.delta()),
                        reply.nodeCount(),
                        reply.confirmedNanos(),
                        reply.requestCursor());
            case DirectoryReply reply -> new DirectoryReply(removeMemberRecords(reply.delta()));
            default -> message;
        };
    }

    private static DirectoryDelta removeMemberRecords(DirectoryDelta delta) {
        return new DirectoryDelta(delta.cursor(), List.of(), delta.routes(), delta.metadata());
    }

    private boolean isListedByFounder() {
        return listNodeIds("n1").contains("n3");
    }

    private boolean hasVoterCount(int voterCount) {
        return cluster.collectDescriptors().values().stream()
                .allMatch(range -> range.configuration().getVoterCount() == voterCount);
    }

    private List<String> listNodeIds(String nodeId) {
        return getCore(nodeId).getView().getNodes().stream()
                .map(NodeInfo::nodeId)
                .toList();
    }

    private NodeCore getCore(String nodeId) {
        return cluster.getNode(nodeId).findCore();
    }
}
