package io.orthant.testkit.simulator;

import static io.orthant.testkit.simulator.Scenario.RIGHT_HALF;
import static io.orthant.testkit.simulator.Scenario.RIGHT_RANGE_ID;
import static io.orthant.testkit.simulator.ScenarioOperator.WRITE_OPTIONS;
import static io.orthant.testkit.simulator.ScenarioOperator.createAddition;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.server.coordinator.tags.TagReplacement;
import io.orthant.server.replica.protocol.ReplicaMessages.SnapshotOffer;
import io.orthant.server.replica.recovery.RangePlan;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import io.orthant.server.simulated.Simulation;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The waits after reboots and damaged disks that only {@code orthant recover} ends. */
class DamagedDiskRecoveryScenarioTest {
    private static final long RIGHT_ID = RIGHT_HALF.firstId();
    private static final int BATCH_HEADER_BYTES = 56;

    private SimulatedCluster cluster;
    private Simulation simulation;
    private ScenarioOperator operator;

    @ParameterizedTest
    @CsvSource({"0, false", "90, false", "90, true"})
    void onlyNodeContinuesWithoutItsDamagedLastBatch(byte fillByte, boolean losesEndMarker) {
        initializeCluster(1);
        operator.addUsers("n1", "a", 1);
        operator.addUsers("n1", "a", 2);
        operator.cutPower("n1");
        editNewestLogFile("n1", content -> {
            Arrays.fill(content, content.length - 24, content.length, fillByte);
            return content;
        });
        if (losesEndMarker) {
            operator.getDisk("n1").deleteFile("log-end");
        }
        assertRangeWaitsAfterStartOf("n1");

        assertThat(operator.recover("n1").ranges()).noneMatch(RangePlan::isComplete);
        operator.addUsers("n1", "a", 3);
        operator.assertUsers(1, 3);
    }

    @Test
    void twoNodesWithTornLogsContinueWithoutTheThird() {
        initializeCluster(3);
        operator.addUsers("n1", "a", 1);
        operator.cutPower("n1", "n2", "n3");
        for (String nodeId : List.of("n2", "n3")) {
            // Appends a valid header whose body is unwritten.
            editNewestLogFile(nodeId, content -> {
                byte[] torn = Arrays.copyOf(content, 2 * content.length);
                System.arraycopy(content, 0, torn, content.length, BATCH_HEADER_BYTES);
                return torn;
            });
        }
        assertRangeWaitsAfterStartOf("n2", "n3");

        assertThat(operator.recover("n2", "n1").ranges()).allMatch(RangePlan::isComplete);
        operator.addUsers("n2", "a", 2);
        operator.assertUsers(1, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2", "n3"})
    void powerLossWithOneLostDiskLosesNothing(String coordinatorNodeId) {
        initializeCluster(3);
        operator.cutPower("n3");
        operator.runForSeconds(3);
        operator.addUsers("n2", "a", 1);
        operator.cutPower("n1", "n2");
        operator.getDisk("n1").deleteAllFiles();
        assertRangeWaitsAfterStartOf("n1", "n2", "n3");
        assertThat(cluster.getNode("n3").describeRebootWait())
                .contains("nodes [n1] have empty, damaged or old disks", "orthant recover");

        assertThat(operator.recover(coordinatorNodeId).ranges()).allMatch(RangePlan::isComplete);
        operator.assertUsers(1);
    }

    /** n3 has only a pre-split replica of the right half. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rightHalfWhoseSplitWasSkippedContinuesFromTheOtherReplica(boolean losesDisk) {
        initializeCluster(3);
        operator.killNodes("n3");
        simulation.awaitResult(operator.getCore("n1").getAdmin().split(RIGHT_ID, Scenario.TIMEOUT));
        operator.addUsers("n1", "a", RIGHT_ID);
        // These writes truncate the log of the left half.
        LongStream.range(0, 3000).forEach(userId -> operator.addUsers("n1", "b", userId));
        simulation
                .getNetwork()
                .setInterceptor((_, _, message) -> message instanceof SnapshotOffer offer
                                && offer.image().descriptor().getRangeId() == RIGHT_RANGE_ID
                        ? Interceptor.DROP
                        : 0);
        operator.startNodes("n3");
        operator.runForSeconds(10);
        assertThat(cluster.getNode("n3").findReplica(RIGHT_RANGE_ID).attest()).isNull();
        operator.cutPower("n1", "n2", "n3");
        if (losesDisk) {
            operator.restartWithEmptyDisk("n1");
        }
        assertRangeWaitsAfterStartOf("n2", "n3");
        var plan = operator.commitRecovery(
                "n3", losesDisk ? ScenarioOperator.createOptions(true) : ScenarioOperator.createOptions(true, "n1"));
        simulation.getNetwork().setInterceptor(null);
        if (!losesDisk) {
            cluster.removeMember(cluster.getNode("n1"));
        }
        operator.waitUntilRecovered(plan);

        operator.assertUsers(RIGHT_ID);
        assertThat(operator.listUsers("n3", "b")).hasSize(3000);
    }

    /** The recovery restarts the node that drives the replace. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runningReplaceIsAbortedAndCanBeRepeated(boolean losesDisk) {
        initializeCluster(3);
        operator.addUsers("n3", "a", 1);
        stageReplacement();
        operator.cutPower("n1", "n2");
        operator.startNodes("n2");
        if (losesDisk) {
            operator.restartWithEmptyDisk("n1");
            operator.recover("n2");
        } else {
            operator.recover("n2", "n1");
        }

        operator.assertUsers(1);
        cluster.waitUntilNoDefect(cluster::findLeak, Scenario.TIMEOUT);
        simulation.awaitResult(stageReplacement().commit());
        operator.assertUsers(2);
    }

    private TagReplacement stageReplacement() {
        TagReplacement replacement = simulation.awaitResult(
                operator.getCore("n3").getTagOperations().beginReplacement(TagSet.ofName("a"), WRITE_OPTIONS));
        simulation.awaitResult(replacement.addMembers(createAddition("a", 2)));
        return replacement;
    }

    private void initializeCluster(int nodeCount) {
        cluster = new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(nodeCount, 256 << 10));
        simulation = cluster.getSimulation();
        operator = new ScenarioOperator(cluster);
        cluster.initialize();
    }

    private void assertRangeWaitsAfterStartOf(String... nodeIds) {
        operator.startNodes(nodeIds);
        operator.runForSeconds(10);
        assertThat(cluster.findLeader(0)).isNull();
    }

    private void editNewestLogFile(String nodeId, UnaryOperator<byte[]> edit) {
        SimulatedDisk disk = operator.getDisk(nodeId);
        String name = disk.listFiles().stream()
                .filter(file -> file.startsWith("wal-"))
                .toList()
                .getLast();
        disk.setContent(name, edit.apply(disk.getContent(name)));
    }
}
