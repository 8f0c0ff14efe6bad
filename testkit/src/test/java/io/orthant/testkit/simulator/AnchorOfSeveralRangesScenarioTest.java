package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorDeposit;
import io.orthant.server.replica.protocol.ReplicaMessages.StopAcknowledgement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** n2 gets SIGTERM while n3 is down, and the right range has other voters than range 0. No machine reboots (journal/anchor-handover.md). */
class AnchorOfSeveralRangesScenarioTest {
    private final Scenario scenario = new Scenario();

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n4"})
    void restartedNodeVotesAtOnceInARangeWithoutTheAbsentVoter(String failedNodeId) {
        stopBesideAbsentVoter(List.of("n1", "n2", "n4"));
        killNode(failedNodeId);

        startNode("n2");

        assertServes(Scenario.RIGHT_HALF);
    }

    @Test
    void returnOfAPeerDoesNotStopARangeWithoutIt() {
        stopBesideAbsentVoter(List.of("n4", "n2", "n5"));
        killNode("n1");
        startNode("n2");
        killNode("n5");
        // Otherwise range 0 may admit n2 before n1 answers the request for the anchor.
        killNode("n3");
        scenario.updateInterval(Scenario.RIGHT_HALF);

        startNode("n1");

        assertServes(Scenario.RIGHT_HALF);
    }

    @Test
    void returnedAnchorDoesNotStopARangeThatNeedsTheTemporaryIncarnation() {
        addReplicaWhileHolderIsDown();
        killNode("n5");
        scenario.updateInterval(Scenario.RIGHT_HALF);

        startNode("n1");

        assertServes(IdInterval.ALL);
    }

    @Test
    void returnedAnchorIsUsedIfTheOtherRangeCanReadmitTheNode() {
        addReplicaWhileHolderIsDown();
        killNode("n3");

        startNode("n1");

        assertServes(IdInterval.ALL);
    }

    @Test
    @ExpectedToFail(reason = "the stop has demoted n3", message = "update of .0, end.")
    void rangeServesWhenTheAbsentVoterReturnsFirst() {
        stopBesideAbsentVoter(List.of("n1", "n2", "n4"));

        assertServes(IdInterval.ALL);
    }

    private void addReplicaWhileHolderIsDown() {
        stopBesideAbsentVoter(List.of("n4", "n5", "n3"));
        assertThat(scenario.listMessagesTo("n1", AnchorDeposit.class)).isNotEmpty();
        killNode("n1");
        startNode("n2");
        scenario.moveReplica(Scenario.RIGHT_RANGE_ID, "n3", "n2");
    }

    /** n1 answers first, and so is the preferred holder. n3 runs again afterwards. */
    private void stopBesideAbsentVoter(List<String> rightNodeIds) {
        scenario.splitRange(Scenario.RIGHT_RANGE_ID);
        scenario.runForMillis(1000);
        scenario.placeRange(Scenario.RIGHT_RANGE_ID, rightNodeIds);
        scenario.runForMillis(5000);
        scenario.simulation
                .getNetwork()
                .setInterceptor((senderNodeId, _, message) ->
                        message instanceof StopAcknowledgement && !senderNodeId.equals("n1") ? 50_000_000 : 0);
        killNode("n3");
        SimulatedNode stoppedNode = scenario.getNode("n2");
        stoppedNode.stopOrderly(() -> {});
        scenario.simulation.waitUntil(() -> !stoppedNode.isRunning(), Scenario.TIMEOUT);
        startNode("n3");
    }

    private void killNode(String nodeId) {
        scenario.getNode(nodeId).getMachine().killProcess();
        scenario.runForMillis(4000);
    }

    private void startNode(String nodeId) {
        scenario.getNode(nodeId).start();
        scenario.runForMillis(4000);
    }

    private void assertServes(IdInterval interval) {
        scenario.updateInterval(interval);
        scenario.countInterval(interval);
        scenario.healAndCheck();
    }
}
