package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.replica.ReplicaLogs;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorDeposit;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorOffer;
import io.orthant.server.replica.protocol.ReplicaMessages.AnchorReturn;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The voter n3 has crashed, and n2 gets SIGTERM and hands its anchor to n1 (journal/anchor-handover.md). */
class AnchorHandoverScenarioTest {
    private final Scenario scenario = new Scenario();
    private final SimulatedNode holder = scenario.getNode("n1");
    private final SimulatedNode owner = scenario.getNode("n2");
    private final SimulatedNode absentNode = scenario.getNode("n3");
    private final long incarnationId = getIncarnationId(owner);

    @BeforeEach
    void killThirdVoter() {
        absentNode.getMachine().killProcess();
        scenario.runForMillis(1000);
        scenario.updateInterval(IdInterval.ALL);
    }

    @Test
    void rangeServesWhenTheCrashedVoterReturnsFirst() {
        stopOrderly(owner);

        startNode(absentNode);

        assertRangeServes();
    }

    /** The restart of n2 erases its memory of the stop of n3. */
    @Test
    void rangeServesWhenAVoterReturnsWhoseStopWasForgotten() {
        startNode(absentNode);
        stopOrderly(absentNode);
        owner.restart();
        scenario.runForMillis(3000);
        stopOrderly(owner);

        startNode(absentNode);

        assertRangeServes();
    }

    @Test
    void rebootedOwnerServesWhenTheHolderRestartsLater() {
        stopOrderly(owner);
        owner.getMachine().cutPower();
        stopOrderly(holder);
        startNode(owner);
        owner.restart();
        scenario.runForMillis(10_000);

        startNode(holder);

        assertThat(getIncarnationId(owner)).isEqualTo(incarnationId);
        assertRangeServes();
    }

    @Test
    void returnedAnchorOutlivesARestart() {
        stopOrderly(owner);
        startNode(owner);

        owner.restart();
        scenario.runForMillis(4000);

        assertThat(getIncarnationId(owner)).isEqualTo(incarnationId);
        assertRangeServes();
    }

    @Test
    void rangeWaitsForTheThirdVoterIfTheHolderReboots() {
        stopOrderly(owner);
        holder.getMachine().cutPower();

        startNode(holder);
        startNode(owner);

        assertThat(scenario.clients.tryCount(scenario.getEndpoint(), IdInterval.ALL))
                .isFalse();
        scenario.healAndCheck();
    }

    @Test
    void holderRepeatsALostReturn() {
        stopOrderly(owner);
        AtomicInteger returnCount = new AtomicInteger();
        scenario.simulation
                .getNetwork()
                .setInterceptor((_, _, message) ->
                        message instanceof AnchorReturn && returnCount.incrementAndGet() <= 3 ? Interceptor.DROP : 0);

        startNode(owner);

        assertRangeServes();
    }

    /** The holder gets SIGTERM between its grant and the deposit, and neither node reboots. */
    @Test
    void stoppingHolderWaitsForTheDeposit() {
        scenario.simulation
                .getNetwork()
                .setInterceptor((_, _, message) -> message instanceof AnchorDeposit ? 1_500_000_000 : 0);
        owner.stopOrderly(() -> {});
        scenario.simulation.waitUntil(() -> getIncarnationId(owner) != incarnationId, Scenario.TIMEOUT);
        stopOrderly(holder);
        scenario.simulation.waitUntil(() -> !owner.isRunning(), Scenario.TIMEOUT);

        startNode(owner);
        startNode(holder);

        assertRangeServes();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rolledBackDiskGetsNoAnchorASecondTime(boolean restartsHolder) {
        stopOrderly(owner);
        SimulatedDisk.Image stoppedDisk = owner.getMachine().getDisk().copyImage();
        startNode(owner);
        scenario.updateInterval(IdInterval.ALL);
        owner.getMachine().cutPower();
        owner.getMachine().getDisk().restoreImage(stoppedDisk);
        if (restartsHolder) {
            holder.restart();
            scenario.runForMillis(3000);
        }
        for (Class<? extends Record> type : List.of(AnchorOffer.class, AnchorDeposit.class)) {
            scenario.replayMessage(
                    "n4", "n1", scenario.listMessagesTo("n1", type).getLast());
        }
        hideWitnesses();

        startNode(owner);

        assertThat(scenario.listMessagesTo("n2", AnchorReturn.class).getLast().position())
                .isNull();
        assertThat(getIncarnationId(owner)).isNotEqualTo(incarnationId);
    }

    @Test
    void copyFromDuringTheHandoverRefusesTheAnchor() {
        SimulatedDisk disk = owner.getMachine().getDisk();
        owner.stopOrderly(() -> {});
        scenario.simulation.waitUntil(() -> disk.listFiles().contains("anchor-holder"), Scenario.TIMEOUT);
        SimulatedDisk.Image earlyDisk = disk.copyImage();
        scenario.simulation.waitUntil(() -> !owner.isRunning(), Scenario.TIMEOUT);
        disk.restoreImage(earlyDisk);
        hideWitnesses();

        startNode(owner);

        assertThat(scenario.listMessagesTo("n2", AnchorReturn.class).getLast().position())
                .isNotNull();
        assertThat(getIncarnationId(owner)).isNotEqualTo(incarnationId);
    }

    @Test
    void ownerHasNoAnchorLeftAndNoVoteWhenItSendsTheDeposit() {
        owner.stopOrderly(() -> {});

        scenario.simulation.waitUntil(
                () -> !scenario.listMessagesTo("n1", AnchorDeposit.class).isEmpty(), Scenario.TIMEOUT);

        assertThat(owner.getMachine().copyAnchors()).doesNotContainKey(incarnationId);
        assertThat(ReplicaLogs.getIdentity(owner.findReplica(0)).incarnationId())
                .isNotEqualTo(incarnationId);
    }

    @Test
    void stopWithoutAnAbsentVoterKeepsTheAnchor() {
        startNode(absentNode);

        stopOrderly(owner);

        assertThat(owner.getMachine().copyAnchors()).containsKey(incarnationId);
    }

    /** A witness would reveal the rollback, and so hide whether the anchor alone is safe. */
    private void hideWitnesses() {
        scenario.simulation
                .getNetwork()
                .setInterceptor((_, receiverNodeId, message) ->
                        receiverNodeId.equals("n2") && message instanceof RaftFrame ? Interceptor.DROP : 0);
    }

    private static long getIncarnationId(SimulatedNode node) {
        return ReplicaLogs.getNodeIdentity(node.findCore().getReplicas()).incarnationId();
    }

    private void stopOrderly(SimulatedNode node) {
        node.stopOrderly(() -> {});
        scenario.simulation.waitUntil(() -> !node.isRunning(), Scenario.TIMEOUT);
    }

    private void startNode(SimulatedNode node) {
        node.start();
        scenario.runForMillis(4000);
    }

    private void assertRangeServes() {
        scenario.updateInterval(IdInterval.ALL);
        scenario.countInterval(IdInterval.ALL);
        scenario.healAndCheck();
    }
}
