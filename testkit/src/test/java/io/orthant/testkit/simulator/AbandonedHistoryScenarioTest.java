package io.orthant.testkit.simulator;

import static io.orthant.testkit.simulator.Scenario.RIGHT_HALF;
import static io.orthant.testkit.simulator.Scenario.RIGHT_RANGE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.server.coordinator.read.ReadOptions;
import io.orthant.server.coordinator.tags.TagReplacement;
import io.orthant.server.coordinator.write.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.replica.RangeDescriptor;
import io.orthant.server.replica.ReplicaMessages.ChunkResponse;
import io.orthant.server.replica.ReplicaMessages.RaftFrame;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The operator ends the wait after a reboot although the disk of n2 was rolled back. Later n1 returns with the lost entries. */
class AbandonedHistoryScenarioTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final WriteOptions OPTIONS = WriteOptions.withTimeout(TIMEOUT);
    private static final long RIGHT_ID = RIGHT_HALF.firstId();
    private static final List<String> MEMBER_NODE_IDS = List.of("n1", "n2", "n3");

    private final SimulatedCluster cluster =
            new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(4, 16 << 20), _ -> "", 3);
    private final Simulation simulation = cluster.getSimulation();

    @BeforeEach
    void initializeCluster() {
        cluster.initialize();
    }

    @Test
    void returningRightHalfKeepsLaterWrites() {
        assertLaterWritesSurviveALostSplit(false);
    }

    @Test
    void rightHalfThatReturnsWithTheOptionKeepsLaterWrites() {
        assertLaterWritesSurviveALostSplit(true);
    }

    private void assertLaterWritesSurviveALostSplit(boolean returnsWithOption) {
        addUsers(1, RIGHT_ID + 1);
        rollBackSecondNode(() -> splitRange(RIGHT_RANGE_ID));
        acceptRollback();
        awaitResult(getCore("n2").getWrites().deleteUsers(IdSet.of(1, RIGHT_ID + 1), OPTIONS));
        addUsers(2, RIGHT_ID + 2);

        cluster.getNode("n1").restart(returnsWithOption);
        simulation.runFor(Duration.ofSeconds(10));
        if (!returnsWithOption) {
            restartMembersWithOption();
        }
        waitUntilRecovered();
        MEMBER_NODE_IDS.forEach(
                nodeId -> assertThat(awaitResult(listUsers(nodeId))).containsExactly(2, RIGHT_ID + 2));
    }

    @Test
    void returningNodeKeepsLaterMetadata() {
        rollBackSecondNode(() -> IntStream.range(0, 20).forEach(index -> putMetadata("lost-" + index)));
        acceptRollback();
        putMetadata("later");

        cluster.getNode("n1").start();
        simulation.runFor(Duration.ofSeconds(10));
        restartMembersWithOption();
        waitUntilRecovered();
        MEMBER_NODE_IDS.forEach(
                nodeId -> assertThat(getCore(nodeId).getView().getMetadata()).containsEntry("key", "later"));
    }

    @Test
    void returningReplicaAnswersNoReadFromItsHistory() {
        rollBackSecondNode(() -> IntStream.range(0, 50).forEach(_ -> addUsers(1)));
        acceptRollback();
        addUsers(2);
        assertThat(awaitResult(listUsers("n2"))).containsExactly(2);

        // No append reveals the conflict, so reads may fail.
        simulation
                .getNetwork()
                .setRewriter((_, receiverNodeId, message) -> receiverNodeId.equals("n1")
                                && message instanceof RaftFrame frame
                        ? new RaftFrame(
                                frame.bootId(), frame.echoedBootId(), frame.position(), frame.seenPosition(), List.of())
                        : message);
        cluster.getNode("n1").start();
        simulation.runFor(Duration.ofSeconds(3));
        List<List<Long>> answers = new ArrayList<>();
        for (int index = 0; index < 9; index++) {
            awaitResult(listUsers(MEMBER_NODE_IDS.get(index % 3))
                    .thenAccept(userIds ->
                            answers.add(LongStream.of(userIds).boxed().toList()))
                    .exceptionally(_ -> null));
        }
        assertThat(answers).isSubsetOf(List.of(List.of(2L)));
    }

    @Test
    void replacedNodeServesNoLostRightHalf() {
        addUsers(RIGHT_ID + 1);
        rollBackSecondNode(() -> {
            for (long rangeId = RIGHT_RANGE_ID + 7; rangeId >= RIGHT_RANGE_ID; rangeId--) {
                splitRange(rangeId);
            }
        });
        acceptRollback();
        cluster.addNode();
        simulation.runFor(Duration.ofSeconds(5));
        awaitResult(getCore("n2").getAdmin().move(0, "n1", "n4", Scenario.TIMEOUT));
        cluster.getNode("n2").restart(false);
        simulation.runFor(Duration.ofSeconds(3));
        addUsers(RIGHT_ID + 2);

        cluster.getNode("n1").start();
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(awaitResult(listUsers("n1"))).containsExactly(RIGHT_ID + 1, RIGHT_ID + 2);
        awaitResult(getCore("n1").getWrites().update(createAddition(RIGHT_ID + 3), OPTIONS));
        assertThat(cluster.getNode("n1").getReplicas()).hasSize(10);

        cluster.getNode("n1").restart(true);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(cluster.getNode("n1").findReplica(RIGHT_RANGE_ID)).isNull();
    }

    @Test
    void replacedNodeDoesNotKeepAnEmptyOneOutOfSync() {
        rollBackSecondNode(() -> addUsers(1));
        acceptRollback();
        cluster.addNode();
        simulation.runFor(Duration.ofSeconds(5));
        for (long rangeId : List.of(RangeDescriptor.SYSTEM_RANGE_ID, 0L)) {
            awaitResult(getCore("n2").getAdmin().move(rangeId, "n1", "n4", Scenario.TIMEOUT));
        }
        addUsers(2);
        // Within a minute of its start, n1 has an image of its history.
        simulation.getNetwork().isolateNode("n1");
        cluster.getNode("n1").start();
        simulation.runFor(Duration.ofSeconds(65));

        cluster.getNode("n3").getMachine().killProcess();
        getDisk("n3").deleteAllFiles();
        simulation.runFor(Duration.ofSeconds(3));
        simulation.getNetwork().healLinks();
        simulation
                .getNetwork()
                .setInterceptor(
                        (senderNodeId, _, message) -> message instanceof ChunkResponse && !senderNodeId.equals("n1")
                                ? Duration.ofSeconds(2).toNanos()
                                : 0);
        cluster.getNode("n3").restart(true);

        waitUntilRecovered();
        assertThat(awaitResult(listUsers("n3"))).containsExactly(2);
    }

    @Test
    void operatorsStepKeepsARunningReplaceIfTheDisksAreIntact() {
        addUsers(1);
        TagReplacement replacement =
                awaitResult(getCore("n3").getTagOperations().beginReplacement(TagSet.ofName("a"), OPTIONS));
        awaitResult(replacement.addMembers(createAddition(2)));
        cluster.getNode("n1").getMachine().killProcess();
        cluster.getNode("n2").getMachine().cutPower();
        acceptRollback();

        awaitResult(replacement.commit());
        assertThat(awaitResult(listUsers("n2"))).containsExactly(2);
    }

    @Test
    @ExpectedToFail(value = "it equals a power loss with one lost disk", withExceptions = AssertionError.class)
    void emptyDiskDoesNotConfirmARolledBackOne() {
        rollBackSecondNode(() -> addUsers(1));
        getDisk("n1").deleteAllFiles();
        cluster.getNodes().forEach(SimulatedNode::start);
        simulation.runFor(Duration.ofSeconds(20));
        assertThat(cluster.findLeader(0)).isNull();
    }

    /** Leaves all nodes stopped, and only n1 with the effects of {@code lostRequests}. */
    private void rollBackSecondNode(Runnable lostRequests) {
        simulation.runFor(Duration.ofSeconds(3));
        cluster.getNode("n3").getMachine().killProcess();
        simulation.runFor(Duration.ofSeconds(3));
        SimulatedDisk.Image oldDisk = getDisk("n2").copyImage();
        lostRequests.run();
        simulation.runFor(Duration.ofSeconds(2));
        cluster.getNode("n1").getMachine().killProcess();
        cluster.getNode("n2").getMachine().cutPower();
        getDisk("n2").restoreImage(oldDisk, true);
        cluster.clearReplicaHistory();
    }

    private void acceptRollback() {
        cluster.getNode("n2").restart(true);
        cluster.getNode("n3").start();
        simulation.runFor(Duration.ofSeconds(12));
    }

    private void restartMembersWithOption() {
        MEMBER_NODE_IDS.forEach(nodeId -> cluster.getNode(nodeId).restart(true));
    }

    private void waitUntilRecovered() {
        cluster.waitUntilRecovered();
        simulation.runFor(Duration.ofSeconds(3));
    }

    private SimulatedDisk getDisk(String nodeId) {
        return cluster.getNode(nodeId).getMachine().getDisk();
    }

    private NodeCore getCore(String nodeId) {
        return cluster.getNode(nodeId).findCore();
    }

    private void splitRange(long rangeId) {
        awaitResult(getCore("n2").getAdmin().split(rangeId << IdInterval.CHUNK_BITS, Scenario.TIMEOUT));
    }

    private void putMetadata(String value) {
        awaitResult(getCore("n2").getAdmin().updateMetadata("key", () -> value, TIMEOUT));
    }

    private static UpdateBatch createAddition(long... userIds) {
        return new UpdateBatch.Builder()
                .append(Kind.ADD, "a", IdSet.of(userIds))
                .build();
    }

    private void addUsers(long... userIds) {
        awaitResult(getCore("n2").getWrites().update(createAddition(userIds), OPTIONS));
    }

    private CompletableFuture<long[]> listUsers(String nodeId) {
        ReadOptions options = new ReadOptions(IdInterval.ALL, true, TIMEOUT.toMillis());
        return getCore(nodeId)
                .getQueries()
                .listUsers("a", 100, options, _ -> {})
                .thenApply(page -> page.userIds());
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        return simulation.awaitResult(future);
    }
}
