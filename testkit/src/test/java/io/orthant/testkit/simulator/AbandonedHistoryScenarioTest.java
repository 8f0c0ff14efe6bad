package io.orthant.testkit.simulator;

import static io.orthant.testkit.simulator.Scenario.RIGHT_HALF;
import static io.orthant.testkit.simulator.Scenario.RIGHT_RANGE_ID;
import static io.orthant.testkit.simulator.ScenarioOperator.TIMEOUT;
import static io.orthant.testkit.simulator.ScenarioOperator.WRITE_OPTIONS;
import static io.orthant.testkit.simulator.ScenarioOperator.createAddition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.raft.RaftMessage.Diverged;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.recovery.RecoveryOptions;
import io.orthant.server.recovery.RecoveryPlan;
import io.orthant.server.replica.ReplicaLogs;
import io.orthant.server.replica.protocol.ReplicaMessages.Envelope;
import io.orthant.server.replica.protocol.ReplicaMessages.RaftFrame;
import io.orthant.server.replica.recovery.RangePlan;
import io.orthant.server.runtime.AnchorStore;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedMachine;
import io.orthant.server.simulated.Simulation;
import io.orthant.server.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery excludes n1 although the disk of n2 was rolled back. Later n1 returns with the lost entries. */
class AbandonedHistoryScenarioTest {
    private static final long RIGHT_ID = RIGHT_HALF.firstId();

    private final SimulatedCluster cluster =
            new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(6, 16 << 20), _ -> "", 3);
    private final Simulation simulation = cluster.getSimulation();
    private final ScenarioOperator operator = new ScenarioOperator(cluster);

    @BeforeEach
    void initializeCluster() {
        cluster.initialize();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returningRightHalfKeepsLaterWrites(boolean runsOwnRecovery) {
        addUsers(1, RIGHT_ID + 1);
        rollBackSecondNode(() -> splitRange(RIGHT_RANGE_ID));
        recoverWithout("n1");
        deleteUsers(1, RIGHT_ID + 1);
        addUsers(2, RIGHT_ID + 2);

        if (runsOwnRecovery) {
            recoverSeparately(List.of("n1"));
            operator.assertUsers(2, RIGHT_ID + 2);
            eraseAndRejoin(List.of("n1"));
        } else {
            operator.rejoinNode("n1");
        }
        operator.assertUsers(2, RIGHT_ID + 2);
    }

    /**
     * The snapshot precedes the first recovery, so only the stopped n1 knows of it. An earlier recovery and the wall clock of n2,
     * which is slow, corrected, or passes that earlier one between the two, have no effect.
     */
    @ParameterizedTest
    @CsvSource({"0, 0, 0", "1, 0, 0", "-1, 0, 0", "-12, 0, 0", "-12, 12, 0", "-12, 11, 2"})
    void secondRecoveryFromOneSnapshotKeepsItsWritesWhateverTheClocks(
            int skewDays, int firstShiftDays, int secondShiftDays) {
        shiftSecondClock(skewDays);
        operator.recover("n1");
        addUsers(1, RIGHT_ID + 1);
        rollBackSecondNode(() -> {
            shiftSecondClock(firstShiftDays);
            operator.recover("n2", "n3");
            splitRange(RIGHT_RANGE_ID);
            IntStream.range(0, 20).forEach(index -> putMetadata("lost-" + index));
        });
        cluster.setMember(cluster.getNode("n3"));
        shiftSecondClock(secondShiftDays);
        recoverWithout("n1");
        deleteUsers(1, RIGHT_ID + 1);
        addUsers(2, RIGHT_ID + 2);
        putMetadata("later");

        operator.startNodes("n1");
        for (int round = 0; round < 5; round++) {
            operator.runForSeconds(10);
            assertThat(findUsers("n1", IdInterval.ALL)).isNull();
            operator.assertUsers(2, RIGHT_ID + 2);
        }
        operator.recover("n3", "n1");
        eraseAndRejoin(List.of("n1"));
        operator.assertUsers(2, RIGHT_ID + 2);
        assertMetadata("later");
        putMetadata("last");
        assertMetadata("last");
    }

    @Test
    void returningNodeKeepsLaterMetadata() {
        rollBackSecondNode(() -> IntStream.range(0, 20).forEach(index -> putMetadata("lost-" + index)));
        recoverWithout("n1");
        putMetadata("later");

        operator.rejoinNode("n1");
        assertMetadata("later");
    }

    @Test
    void returningReplicaAnswersNoReadFromItsHistory() {
        rollBackSecondNode(() -> IntStream.range(0, 50).forEach(_ -> addUsers(1)));
        recoverWithout("n1");
        addUsers(2);

        // No notice reaches n1, so it keeps running.
        List.of("n2", "n3").forEach(nodeId -> simulation.getNetwork().cutLink("n1", nodeId));
        operator.startNodes("n1");
        for (int round = 0; round < 3; round++) {
            operator.runForSeconds(3);
            assertThat(findUsers("n1", IdInterval.ALL)).isNull();
            operator.assertUsers(2);
        }
    }

    /** Only a rollback with the memory makes histories diverge. The second one is shorter than the first, about as long, or longer. */
    @ParameterizedTest
    @CsvSource({"1, true", "19, true", "40, true", "19, false"})
    void operatorChoosesOneOfTwoHistories(int laterUserCount, boolean keepsSecondHistory) {
        divergeFromFirstNode(laterUserCount);
        operator.startNodes("n1");
        operator.runForSeconds(10);
        assertThat(cluster.findLeader(0)).isNull();
        assertThatThrownBy(() -> operator.recover("n2")).hasMessageContainingAll("two histories", "[n1]", "[n2, n3]");

        String[] excludedNodeIds = keepsSecondHistory ? new String[] {"n1"} : new String[] {"n2", "n3"};
        operator.killNodes(excludedNodeIds);
        operator.recover(keepsSecondHistory ? "n2" : "n1", excludedNodeIds);
        List.of(excludedNodeIds).forEach(operator::rejoinNode);
        operator.assertUsers(keepsSecondHistory ? 2 : 1);
    }

    /**
     * The report describes the log that n1 had before it was rebuilt. It is a real one, or one that is forged to name the current term
     * and replica IDs of the new cluster (journal/bugs/stale-conflict-report.md).
     */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void delayedConflictReportDoesNotStopTheRebuiltReplica(boolean hasCurrentTerm) {
        divergeFromFirstNode(1);
        List<RaftFrame> reports = new ArrayList<>();
        simulation.getNetwork().setObserver((_, receiverNodeId, _, message, _) -> {
            if (receiverNodeId.equals("n1") && message instanceof RaftFrame frame && hasConflictReport(frame)) {
                reports.add(frame);
            }
        });
        operator.startNodes("n1");
        operator.runForSeconds(5);
        RaftFrame report = reports.getFirst();
        SimulatedNode oldSender = cloneSecondNode();
        operator.killNodes("n1");
        operator.recover("n2", "n1");
        operator.rejoinNode("n1");

        if (hasCurrentTerm) {
            var members = cluster.getNode("n1").findReplica(0).getDescriptor().configuration();
            Diverged forged = new Diverged(
                    cluster.findLeader(0).findReplica(0).getStatus().term(), true);
            report = report.withEnvelopes(List.of(new Envelope(
                    0,
                    members.findMember("n2").replicaId(),
                    members.findMember("n1").replicaId(),
                    forged)));
        }
        sendFromOldCluster(oldSender, report);
        operator.runForSeconds(10);

        assertThat(cluster.findDefect()).isNull();
        cluster.waitUntilRecovered();
        operator.assertUsers(2);
    }

    /** Returns a stopped machine with the disk that n2 has now. */
    private SimulatedNode cloneSecondNode() {
        SimulatedNode clone = cluster.getNode("n2").createDuplicate();
        clone.getMachine().getDisk().restoreImage(operator.getDisk("n2").copyImage());
        return clone;
    }

    /** A delayed message arrives with the cluster ID that its sender had. */
    private void sendFromOldCluster(SimulatedNode sender, RaftFrame frame) {
        sender.start();
        Transport transport = sender.getMachine().findProcess().getTransport();
        simulation.waitUntil(() -> sender.findCore().getView().getClusterId() != 0, TIMEOUT);
        transport.setSuspended(false);
        assertThat(transport.send("n1", Transport.Lane.REPLICATION, frame)).isTrue();
    }

    private static boolean hasConflictReport(RaftFrame frame) {
        return frame.envelopes().stream()
                .anyMatch(envelope -> envelope.rangeId() == 0 && envelope.message() instanceof Diverged);
    }

    @Test
    void returningNodeServesNoLostRightHalf() {
        addUsers(RIGHT_ID + 1);
        rollBackSecondNode(() -> {
            for (long rangeId = RIGHT_RANGE_ID + 7; rangeId >= RIGHT_RANGE_ID; rangeId--) {
                splitRange(rangeId);
            }
        });
        recoverWithout("n1");
        cluster.addNode();
        cluster.waitUntilRecovered();
        addUsers(RIGHT_ID + 2);

        operator.rejoinNode("n1");
        operator.addUsers("n1", "a", RIGHT_ID + 3);
        operator.assertUsers(RIGHT_ID + 1, RIGHT_ID + 2, RIGHT_ID + 3);
        assertThat(cluster.collectDescriptors()).hasSize(2);
    }

    @Test
    void lostRightHalfWithAMajorityStopsOnceASurvivorIsReachable() {
        startLostRightHalfWhileSurvivorsArePaused();
        List.of("n2", "n3").forEach(nodeId -> cluster.getNode(nodeId).resume());
        operator.assertUsers(RIGHT_ID + 1);
        operator.runForSeconds(5);
        assertThat(List.of("n1", "n4"))
                .noneMatch(nodeId -> cluster.getNode(nodeId).isRunning());

        eraseAndRejoin(List.of("n1", "n4"));
        operator.assertUsers(RIGHT_ID + 1);
    }

    /** To n1 and n4, this is an ordinary restart beside two nodes that are down (docs/guarantees.md). */
    @Test
    @ExpectedToFail(
            reason = "a majority must serve while the other nodes are down",
            message = "users of the lost half.*expected: null")
    void lostRightHalfWithAMajorityAnswersNoReadWhileNoSurvivorIsReachable() {
        startLostRightHalfWhileSurvivorsArePaused();
        assertThat(findUsers("n1", RIGHT_HALF)).as("users of the lost half").isNull();
    }

    /**
     * The excluded nodes have a majority of one half or of both, and run a recovery of their own. The first cluster may have repeated the
     * split, or have split inside the lost half. The two clusters then meet, also after a power loss of all.
     */
    @ParameterizedTest
    @CsvSource({
        "false, 0, false",
        "true, 0, false",
        "false, 2, false",
        "true, 2, false",
        "false, 7, false",
        "false, 0, true",
        "false, 2, true"
    })
    void secondRecoveryOnTheExcludedNodesKeepsTheFirstHistory(
            boolean movesBothHalves, long laterRangeId, boolean cutsPower) {
        long laterUserId = 7L << IdInterval.CHUNK_BITS;
        loseMovedHalves(movesBothHalves ? List.of(RIGHT_RANGE_ID, 0L) : List.of(RIGHT_RANGE_ID));
        if (laterRangeId != 0) {
            splitRange(laterRangeId);
        }
        addUsers(laterUserId);
        recoverSeparately(List.of("n1", "n4"));
        if (cutsPower) {
            operator.cutPower("n1", "n2", "n3", "n4");
            operator.startNodes("n1", "n2", "n3", "n4");
        }

        for (int round = 0; round < 5; round++) {
            operator.runForSeconds(10);
            operator.assertUsers(RIGHT_ID + 1, laterUserId);
        }
        operator.recover("n2");
        eraseAndRejoin(List.of("n1", "n4"));
        addUsers(RIGHT_ID + 2);
        operator.assertUsers(RIGHT_ID + 1, RIGHT_ID + 2, laterUserId);
    }

    @Test
    void excludedNodeDoesNotKeepAnEmptyOneOutOfSync() {
        rollBackSecondNode(() -> addUsers(1));
        recoverWithout("n1");
        cluster.addNode();
        cluster.waitUntilRecovered();
        addUsers(2);
        // Within a minute of its start, n1 has an image of its history.
        simulation.getNetwork().isolateNode("n1");
        operator.startNodes("n1");
        operator.runForSeconds(65);

        operator.restartWithEmptyDisk("n3");
        simulation.getNetwork().healLinks();

        cluster.waitUntilRecovered();
        operator.assertUsers(2);
    }

    /** The right half appears on n2 only through the recovery, while n1 has a lost history of it. */
    @Test
    void rightHalfOfASplitThatOnlyTheRecoveryCommitsTakesLaterWrites() {
        operator.runForSeconds(3);
        cluster.findLeader(0).findReplica(0).transferLeadership("n1");
        operator.runForSeconds(1);
        operator.killNodes("n3");
        operator.runForSeconds(3);
        // The split reaches n2 before the fsync of n1, so n2 cannot infer its commit.
        operator.getDisk("n1").setSyncLatencyNanos(Duration.ofMillis(600).toNanos());
        cluster.getNode("n1").findReplica(0).proposeSplit(RIGHT_ID, _ -> {});
        var parent = cluster.getNode("n2").findReplica(0);
        simulation.waitUntil(
                () -> !ReplicaLogs.getLatestConfiguration(parent)
                        .equals(parent.getDescriptor().configuration()),
                TIMEOUT);
        simulation.runFor(Duration.ofMillis(10));
        assertThat(cluster.getNode("n2").findReplica(RIGHT_RANGE_ID)).isNull();
        SimulatedDisk.Image oldDisk = operator.getDisk("n2").copyImage();
        operator.getDisk("n1").clearFaults();
        addUsers(RIGHT_ID + 1);
        restoreSecondNode(oldDisk);

        recoverWithout("n1");
        addUsers(RIGHT_ID + 2);

        assertThat(cluster.collectDescriptors()).containsKey(RIGHT_RANGE_ID);
        operator.rejoinNode("n1");
        operator.assertUsers(RIGHT_ID + 2);
    }

    @Test
    void emptyDiskDoesNotConfirmARolledBackOne() {
        rollBackSecondNode(() -> addUsers(1));
        operator.getDisk("n1").deleteAllFiles();
        operator.startNodes("n1", "n2", "n3");
        operator.runForSeconds(20);
        assertThat(cluster.findLeader(0)).isNull();
    }

    @Test
    void recoveryLosesNothingOfARolledBackDiskWhileAllMembersAreUp() {
        rollBackSecondNode(() -> addUsers(1));
        operator.cutPower("n1", "n3");
        operator.startNodes("n1", "n2", "n3");
        operator.recover("n2");
        operator.assertUsers(1);
    }

    /** n4 proves the rollback, so n1 certainly has a later state than n2. */
    @Test
    void planShowsThePossibleLossAfterAWitnessedRollback() {
        cluster.addNode();
        addUsers(1);
        rollBackSecondNode(() -> {
            addUsers(2);
            operator.runForSeconds(3);
        });

        assertThat(recoverWithout("n1").ranges()).noneMatch(RangePlan::isComplete);
        addUsers(3);
        operator.rejoinNode("n1");
        operator.assertUsers(1, 3);
    }

    /** Runs a recovery on excluded nodes while they reach no member, and then heals the network. */
    private void recoverSeparately(List<String> nodeIds) {
        List<String> memberNodeIds =
                cluster.getNodes().stream().map(SimulatedNode::getNodeId).toList();
        memberNodeIds.forEach(memberNodeId -> nodeIds.forEach(nodeId -> {
            simulation.getNetwork().cutLink(nodeId, memberNodeId);
            simulation.getNetwork().cutLink(memberNodeId, nodeId);
        }));
        nodeIds.forEach(operator::startNodes);
        RecoveryOptions options = new RecoveryOptions(Set.copyOf(memberNodeIds), Set.of(), true, Scenario.TIMEOUT);
        operator.waitUntilInstalled(operator.commitRecovery(nodeIds.getFirst(), options));
        operator.runForSeconds(10);
        assertThat(findUsers(nodeIds.getFirst(), RIGHT_HALF)).isNotNull();
        simulation.getNetwork().healLinks();
        operator.runForSeconds(10);
    }

    private void eraseAndRejoin(List<String> nodeIds) {
        nodeIds.forEach(operator::killNodes);
        nodeIds.forEach(operator::restartWithEmptyDisk);
        nodeIds.forEach(nodeId -> cluster.setMember(cluster.getNode(nodeId)));
        cluster.waitUntilRecovered();
    }

    private void startLostRightHalfWhileSurvivorsArePaused() {
        loseMovedHalves(List.of(RIGHT_RANGE_ID));
        List.of("n2", "n3").forEach(nodeId -> cluster.getNode(nodeId).pause());
        operator.startNodes("n1", "n4");
        operator.runForSeconds(12);
    }

    /** Leaves n1 and n4 stopped. Only n2 and n3 have the user {@code RIGHT_ID + 1}. */
    private void loseMovedHalves(List<Long> movedRangeIds) {
        cluster.addNode();
        rollBackSecondNode(() -> {
            splitRange(RIGHT_RANGE_ID);
            movedRangeIds.forEach(
                    rangeId -> awaitResult(getCore().getAdmin().move(rangeId, "n3", "n4", Scenario.TIMEOUT)));
        });
        operator.killNodes("n4");
        recoverWithout("n1", "n4");
        addUsers(RIGHT_ID + 1);
    }

    /** Leaves n1 stopped with user 1, while n2 and n3 serve with user 2 and have noticed nothing. */
    private void divergeFromFirstNode(int laterWriteCount) {
        SimulatedMachine machine = cluster.getNode("n2").getMachine();
        operator.runForSeconds(3);
        operator.killNodes("n3");
        operator.runForSeconds(3);
        SimulatedDisk.Image oldDisk = machine.getDisk().copyImage();
        Map<Long, AnchorStore.Position> oldAnchors = machine.copyAnchors();
        IntStream.range(0, 20).forEach(_ -> addUsers(1));
        restoreSecondNode(oldDisk);
        machine.restoreAnchors(oldAnchors);
        operator.startNodes("n2", "n3");
        operator.runForSeconds(5);
        IntStream.range(0, laterWriteCount).forEach(_ -> addUsers(2));
    }

    /** Leaves n1 to n3 stopped, and only n1 with the effects of {@code lostRequests}. */
    private void rollBackSecondNode(Runnable lostRequests) {
        operator.runForSeconds(3);
        operator.killNodes("n3");
        operator.runForSeconds(3);
        SimulatedDisk.Image oldDisk = operator.getDisk("n2").copyImage();
        lostRequests.run();
        restoreSecondNode(oldDisk);
    }

    private void restoreSecondNode(SimulatedDisk.Image oldDisk) {
        operator.runForSeconds(2);
        operator.killNodes("n1");
        operator.cutPower("n2");
        operator.getDisk("n2").restoreImage(oldDisk);
        cluster.clearReplicaHistory();
    }

    private RecoveryPlan recoverWithout(String... excludedNodeIds) {
        operator.startNodes("n2", "n3");
        return operator.recover("n2", excludedNodeIds);
    }

    private void shiftSecondClock(int dayCount) {
        cluster.getNode("n2")
                .getMachine()
                .shiftWallClock(Duration.ofDays(dayCount).toMillis());
    }

    private NodeCore getCore() {
        return operator.getCore("n2");
    }

    private void splitRange(long rangeId) {
        awaitResult(getCore().getAdmin().split(rangeId << IdInterval.CHUNK_BITS, Scenario.TIMEOUT));
    }

    private void putMetadata(String value) {
        awaitResult(getCore().getAdmin().updateMetadata("key", () -> value, TIMEOUT));
    }

    private void assertMetadata(String expectedValue) {
        operator.runForSeconds(3);
        cluster.getNodes()
                .forEach(node ->
                        assertThat(node.findCore().getView().getMetadata()).containsEntry("key", expectedValue));
    }

    private void addUsers(long... userIds) {
        awaitResult(getCore().getWrites().update(createAddition("a", userIds), WRITE_OPTIONS));
    }

    private void deleteUsers(long... userIds) {
        awaitResult(getCore().getWrites().deleteUsers(IdSet.of(userIds), WRITE_OPTIONS));
    }

    /** Returns null if the query fails. */
    private long[] findUsers(String nodeId, IdInterval interval) {
        return awaitResult(operator.getCore(nodeId)
                .getQueries()
                .listUsers("a", 100, new ReadOptions(interval, true, 1000), _ -> {})
                .thenApply(page -> page.userIds())
                .exceptionally(_ -> null));
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        return simulation.awaitResult(future);
    }
}
