package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Member;
import io.orthant.server.placement.cluster.PlacementMessages.MoveDirective;
import io.orthant.server.replica.ReplicaLogs;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.replica.protocol.ReplicaMessages.SnapshotOffer;
import io.orthant.server.replica.protocol.ReplicaMessages.StopAcknowledgement;
import io.orthant.server.replica.protocol.ReplicaMessages.StopNotice;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The voter n3 is down while the leader n1 or the follower n2 stops. The spare nodes get no snapshot, so no repair replaces n3, as in a cluster of three nodes. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class OrderlyStopScenarioTest {
    private static final long ABSENCE_MILLIS = 31_000;

    private final Scenario scenario = new Scenario();
    private final SimulatedNode absentNode = scenario.getNode("n3");

    /** False stands for a cluster whose upgrade from 0.4.0 has not ended, and which demotes n3. */
    @Parameter
    private boolean allowsHandover;

    @BeforeEach
    void splitRange() {
        if (!allowsHandover) {
            scenario.cluster.getNodes().forEach(SimulatedNode::disableHandover);
            scenario.cluster.addStartListener(SimulatedNode::disableHandover);
        }
        scenario.splitRange(Scenario.RIGHT_RANGE_ID);
        scenario.runForMillis(1000);
        delayMessages((_, _, _) -> 0);
    }

    @ParameterizedTest
    @CsvSource({"n1, 0", "n2, 0", "n1, 31000", "n2, 31000"})
    void rangesServeAfterAnOrderlyRebootAndTakeTheThirdVoterBack(String nodeId, long absenceMillis) {
        killThirdVoter(absenceMillis);

        rebootOrderly(nodeId);

        assertRangesServe();
        assertThat(ReplicaLogs.getLatestConfiguration(scenario.getNode(nodeId).findReplica(0))
                        .getVoters())
                .hasSize(3)
                .allMatch(Member::isSettled);
        scenario.getNode(nodeId).getMachine().killProcess();
        absentNode.start();
        scenario.runForMillis(5000);
        assertRangesServe();
        scenario.healAndCheck();
    }

    @Test
    void delayedFrameOfTheDeadVoterIsNoAnswerToTheStop() {
        long delayNanos = Duration.ofMillis(300).toNanos();
        delayMessages((senderNodeId, _, _) -> senderNodeId.equals("n3") ? delayNanos : 0);
        scenario.runForMillis(2000);
        killThirdVoter(0);

        rebootOrderly("n1");

        assertRangesServe();
        scenario.healAndCheck();
    }

    /** To the leader, that equals a delayed frame of a dead voter (journal/bugs/promotion-during-a-stop.md). */
    @Test
    void demotedVoterThatAnswersOnceAfterTheExitIsNotPromoted() {
        scenario.simulation.getNetwork().isolateNode("n3");
        SimulatedNode follower = scenario.getNode("n2");
        stopOrderly(follower);
        scenario.simulation.getNetwork().healLinks();
        scenario.runForMillis(250);
        killThirdVoter(0);

        reboot(follower);

        assertRangesServe();
        scenario.healAndCheck();
    }

    @Test
    void bothRemainingVotersRebootInTurn() {
        killThirdVoter(0);

        rebootOrderly("n2");
        rebootOrderly("n1");
        rebootOrderly("n1");

        assertRangesServe();
        scenario.healAndCheck();
    }

    @Test
    void rangesServeAfterAnOrderlyRebootDuringTheirRepair() {
        killThirdVoter(ABSENCE_MILLIS + 5000);
        assertThat(ReplicaLogs.getLatestConfiguration(scenario.getNode("n1").findReplica(0))
                        .members())
                .hasSize(4);

        rebootOrderly("n2");

        assertRangesServe();
        scenario.healAndCheck();
    }

    @Test
    void rebootWithoutAnOrderlyStopWaitsForTheThirdVoter() {
        killThirdVoter(0);

        reboot(scenario.getNode("n2"));

        assertThat(scenario.clients.tryCount(scenario.getEndpoint(), IdInterval.ALL))
                .isFalse();
        scenario.healAndCheck();
    }

    @Test
    void bothRemainingVotersRebootAtOnce() {
        killThirdVoter(5000);
        List<SimulatedNode> nodes = List.of(scenario.getNode("n1"), scenario.getNode("n2"));

        nodes.getFirst().stopOrderly(() -> {});
        scenario.runForMillis(5);
        stopOrderly(nodes.getLast());
        scenario.runForMillis(1000);
        nodes.forEach(this::reboot);

        assertRangesServe();
        scenario.healAndCheck();
    }

    @Test
    void voterThatWasJustStoppedStandsInForTheNextOne() {
        stopOrderly(absentNode);
        scenario.runForMillis(10_000);
        stopOrderly(scenario.getNode("n2"));

        absentNode.start();
        scenario.runForMillis(5000);

        assertRangesServe();
        scenario.healAndCheck();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stoppedVoterIsDemotedAfter30SecondsOrAfterAFurtherCrash(boolean restartsAndCrashes) {
        stopOrderly(absentNode);
        if (restartsAndCrashes) {
            absentNode.start();
            scenario.runForMillis(3000);
            killThirdVoter(0);
        } else {
            scenario.runForMillis(ABSENCE_MILLIS);
        }

        rebootOrderly("n2");

        assertRangesServe();
        scenario.healAndCheck();
    }

    /** The notice of the first process arrives after the second has started. */
    @Test
    void delayedStopNoticeDoesNotHideAFurtherCrash() {
        long delayNanos = Duration.ofSeconds(9).toNanos();
        delayMessages((_, _, message) -> switch (message) {
            case StopNotice _ -> delayNanos;
            default -> 0;
        });
        stopOrderly(absentNode);
        absentNode.start();
        scenario.runForMillis(12_000);
        delayMessages((_, _, _) -> 0);
        killThirdVoter(0);

        rebootOrderly("n2");

        assertRangesServe();
        scenario.healAndCheck();
    }

    /** The last frames of the first process arrive after the crash of the second. */
    @Test
    void delayedFrameOfAStoppedProcessDoesNotHideAFurtherCrash() {
        long delayNanos = Duration.ofSeconds(9).toNanos();
        delayMessages((senderNodeId, _, message) -> switch (message) {
            case RaftFrame _ when senderNodeId.equals("n3") -> delayNanos;
            default -> 0;
        });
        scenario.runForMillis(2500);
        stopOrderly(absentNode);
        delayMessages((_, _, _) -> 0);
        absentNode.start();
        scenario.runForMillis(4000);
        killThirdVoter(6000);

        rebootOrderly("n2");

        assertRangesServe();
        scenario.healAndCheck();
    }

    /** The acknowledgement of the first process's notice reaches the second. */
    @Test
    void acknowledgementOfAnEarlierStopIsNoAnswerToTheNext() {
        long delayNanos = Duration.ofSeconds(2).toNanos();
        delayMessages((_, _, message) -> switch (message) {
            case StopAcknowledgement _ -> delayNanos;
            default -> 0;
        });
        SimulatedNode follower = scenario.getNode("n2");
        follower.stopOrderly(() -> {});
        scenario.runForMillis(100);
        follower.restart();
        scenario.runForMillis(5000);
        delayMessages((_, _, _) -> 0);
        killThirdVoter(0);

        rebootOrderly("n2");

        assertRangesServe();
        scenario.healAndCheck();
    }

    @Test
    void acknowledgementOfAnEarlierStopThatArrivesDuringTheNextIsNoAnswer() {
        SimulatedNode follower = scenario.getNode("n2");
        stopOrderly(follower);
        StopAcknowledgement earlier =
                scenario.listMessagesTo("n2", StopAcknowledgement.class).getLast();
        follower.start();
        scenario.runForMillis(5000);
        delayMessages((senderNodeId, _, message) ->
                senderNodeId.equals("n3") && !message.equals(earlier) ? Interceptor.DROP : 0);

        follower.stopOrderly(() -> {});
        scenario.runForMillis(100);
        scenario.replayMessage("n3", "n2", earlier);
        killThirdVoter(8000);
        reboot(follower);

        assertRangesServe();
        scenario.healAndCheck();
    }

    @Test
    void leaderIgnoresADirectiveThatRemovesTheThirdVoterWithoutAReplacement() {
        long generation = scenario.getNode("n1").findReplica(0).getDescriptor().getGeneration();

        scenario.replayMessage("n6", "n1", new MoveDirective(0, generation, List.of("n1", "n2"), "n1", List.of()));

        assertThat(scenario.getNode("n1").findReplica(0).getDescriptor().getGeneration())
                .isEqualTo(generation);
    }

    private void killThirdVoter(long absenceMillis) {
        absentNode.getMachine().killProcess();
        scenario.runForMillis(absenceMillis);
    }

    private void delayMessages(Interceptor delays) {
        scenario.simulation
                .getNetwork()
                .setInterceptor((senderNodeId, receiverNodeId, message) ->
                        message instanceof SnapshotOffer && !receiverNodeId.equals("n3")
                                ? Interceptor.DROP
                                : delays.getExtraDelayNanos(senderNodeId, receiverNodeId, message));
    }

    private void rebootOrderly(String nodeId) {
        stopOrderly(scenario.getNode(nodeId));
        reboot(scenario.getNode(nodeId));
    }

    private void stopOrderly(SimulatedNode node) {
        AtomicBoolean hasExited = new AtomicBoolean();
        node.stopOrderly(() -> hasExited.set(true));
        scenario.simulation.waitUntil(hasExited::get, Scenario.TIMEOUT);
    }

    private void reboot(SimulatedNode node) {
        node.getMachine().cutPower();
        node.start();
        scenario.runForMillis(6000);
    }

    private void assertRangesServe() {
        scenario.updateInterval(IdInterval.ALL);
        scenario.countInterval(IdInterval.ALL);
    }
}
