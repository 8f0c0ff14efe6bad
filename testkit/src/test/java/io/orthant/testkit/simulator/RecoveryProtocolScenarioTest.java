package io.orthant.testkit.simulator;

import static io.orthant.testkit.simulator.Scenario.RIGHT_HALF;
import static io.orthant.testkit.simulator.Scenario.RIGHT_RANGE_ID;
import static io.orthant.testkit.simulator.ScenarioOperator.createOptions;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.server.recovery.RecoveryMessages.PrepareReply;
import io.orthant.server.recovery.RecoveryMessages.PrepareRequest;
import io.orthant.server.recovery.RecoveryMessages.Release;
import io.orthant.server.recovery.RecoveryOptions;
import io.orthant.server.recovery.RecoveryPlan;
import io.orthant.server.replica.protocol.ReplicaMessages.ReplicaRemoved;
import io.orthant.server.replica.protocol.ReplicaMessages.SnapshotOffer;
import io.orthant.server.replica.recovery.RangePlan;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.SimulatedNetwork.Interceptor;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps of {@code orthant recover}, and failures between them. Three nodes hold two ranges with one user each. */
class RecoveryProtocolScenarioTest {
    private static final long RIGHT_ID = RIGHT_HALF.firstId();

    private final SimulatedCluster cluster =
            new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(6, 16 << 20), _ -> "", 3);
    private final Simulation simulation = cluster.getSimulation();
    private final ScenarioOperator operator = new ScenarioOperator(cluster);

    @BeforeEach
    void initializeCluster() {
        cluster.initialize();
        simulation.awaitResult(operator.getCore("n1").getAdmin().split(RIGHT_ID, Scenario.TIMEOUT));
        operator.addUsers("n1", "a", 1, RIGHT_ID);
    }

    @Test
    void twoNodesContinueAfterAPowerLossWithoutACopyOfTheirData() {
        cutPowerAndLoseThirdNode();
        assertThatThrownBy(() -> operator.listUsers("n1", "a")).hasMessageContaining("range_unavailable");
        List<Record> offers = new ArrayList<>();
        simulation.getNetwork().setObserver((_, _, _, message, _) -> {
            if (message instanceof SnapshotOffer) {
                offers.add(message);
            }
        });

        RecoveryPlan plan = operator.recover("n1", "n3");

        assertThat(plan.ranges()).allMatch(RangePlan::isComplete);
        assertThat(offers).isEmpty();
        operator.addUsers("n2", "a", 2);
        operator.assertUsers(1, 2, RIGHT_ID);
        operator.rejoinNode("n3");
        operator.assertUsers(1, 2, RIGHT_ID);
        cluster.waitUntilNoDefect(cluster::findLeak, Scenario.TIMEOUT);
    }

    @Test
    void previewAndRefusalsPauseNothing() {
        long clusterId = operator.getCore("n1").getView().getClusterId();
        long term = cluster.findLeader(0).findReplica(0).getStatus().term();

        assertThat(awaitRecovery(createOptions(false)).ranges()).hasSize(3);
        assertThatThrownBy(() -> awaitRecovery(createOptions(true, "n3")))
                .hasMessageContaining("n3 is excluded, but answers");
        assertThatThrownBy(() -> awaitRecovery(createOptions(true, "n9")))
                .hasMessageContaining("[n9] are not among the members");
        cluster.addNode();
        operator.runForSeconds(5);
        operator.killNodes("n4");
        assertThatThrownBy(() -> awaitRecovery(createOptions(true)))
                .hasMessageContainingAll("[n4] do not answer", "--exclude n4");

        assertThat(operator.getCore("n1").getView().getClusterId()).isEqualTo(clusterId);
        assertThat(cluster.findLeader(0).findReplica(0).getStatus().term()).isEqualTo(term);
    }

    @Test
    void rangeWithoutAReplicaStartsEmptyOnlyIfItIsNamed() {
        for (String nodeId : List.of("n1", "n2", "n3")) {
            String targetNodeId = cluster.addNode().getNodeId();
            operator.runForSeconds(3);
            simulation.awaitResult(
                    operator.getCore("n1").getAdmin().move(RIGHT_RANGE_ID, nodeId, targetNodeId, Scenario.TIMEOUT));
        }
        operator.runForSeconds(5);
        operator.killNodes("n4", "n5", "n6");
        assertThatThrownBy(() -> awaitRecovery(createOptions(true, "n4", "n5", "n6")))
                .hasMessageContaining("--allow-empty-ranges " + RIGHT_RANGE_ID);

        operator.recover(
                "n1", new RecoveryOptions(Set.of("n4", "n5", "n6"), Set.of(RIGHT_RANGE_ID), true, Scenario.TIMEOUT));

        operator.addUsers("n1", "a", RIGHT_ID + 1);
        operator.assertUsers(1, RIGHT_ID + 1);
    }

    /** The route shows the removal of that replica, but no member can confirm it. */
    @Test
    void removedReplicaStaysAsTheSourceOfARangeThatHasLostAllOthers() {
        cluster.addNode();
        operator.runForSeconds(3);
        operator.killNodes("n3");
        simulation.awaitResult(operator.getCore("n1").getAdmin().move(RIGHT_RANGE_ID, "n3", "n4", Scenario.TIMEOUT));
        SimulatedNode router = cluster.addNode();
        operator.runForSeconds(8);
        List.of("n1", "n2", "n4").forEach(operator::killNodes);
        List.of("n1", "n2", "n4").forEach(operator::restartWithEmptyDisk);
        operator.startNodes("n3");
        operator.runForSeconds(30);
        assertThat(operator.getCore("n3")
                        .getView()
                        .findRoute(RIGHT_ID)
                        .descriptor()
                        .configuration()
                        .findMember("n3"))
                .isNull();

        operator.recover(router.getNodeId());
        operator.assertUsers(1, RIGHT_ID);
    }

    static IntStream listCrashDelayMillis() {
        return IntStream.concat(IntStream.of(0), IntStream.range(0, 20).map(index -> 2950 + 100 * index));
    }

    /** The phases after the check of the excluded node take about two seconds. */
    @ParameterizedTest
    @MethodSource("listCrashDelayMillis")
    void repetitionFinishesARecoveryAfterAPowerLossAtAnyTime(int delayMillis) {
        cutPowerAndLoseThirdNode();
        for (String[] nodeIds : new String[][] {{"n1"}, {"n2"}, {"n1", "n2"}}) {
            var _ = operator.beginRecovery("n1", createOptions(true, "n3"));
            simulation.runFor(Duration.ofMillis(delayMillis));
            operator.cutPower(nodeIds);
            operator.startNodes(nodeIds);
            operator.runForSeconds(10);
        }

        operator.recover("n2", "n3");

        operator.assertUsers(1, RIGHT_ID);
        operator.rejoinNode("n3");
    }

    /** A source that has missed a split writes files, and every write of the restart is a point for the power loss. */
    @ParameterizedTest
    @MethodSource("listWriteCounts")
    void installationSurvivesAPowerLossAtEveryWrite(int writeCount) {
        long[] userIds = LongStream.range(0, 500).map(index -> index * 1000).toArray();
        operator.addUsers("n1", "b", userIds);
        operator.runForSeconds(1);
        operator.killNodes("n3");
        simulation.awaitResult(operator.getCore("n1").getAdmin().split(2 * RIGHT_ID, Scenario.TIMEOUT));
        for (long rangeId : List.of(RIGHT_RANGE_ID, 2 * RIGHT_RANGE_ID)) {
            assertThat(cluster.collectDescriptors()).containsKey(rangeId);
        }
        operator.addUsers("n1", "a", 2 * RIGHT_ID);
        operator.killNodes("n1", "n2");
        operator.startNodes("n3");
        RecoveryPlan plan = operator.commitRecovery("n3", createOptions(true, "n1", "n2"));
        operator.getDisk("n3").cutPowerAfter(writeCount);
        operator.runForSeconds(3);
        operator.getDisk("n3").clearFaults();
        operator.startNodes("n3");
        List.of("n1", "n2").forEach(nodeId -> cluster.removeMember(cluster.getNode(nodeId)));
        operator.waitUntilRecovered(plan);

        operator.assertUsers(1, RIGHT_ID);
        assertThat(operator.listUsers("n3", "b")).containsExactly(userIds);
    }

    static IntStream listWriteCounts() {
        return IntStream.range(0, 24);
    }

    @Test
    void nodeThatMissesTheCommitInstallsThePlanWhenItReturns() {
        cutPowerAndLoseThirdNode();
        RecoveryPlan plan = operator.commitRecovery("n1", createOptions(true, "n3"));
        operator.cutPower("n2");
        operator.runForSeconds(100);
        assertThatThrownBy(() -> operator.addUsers("n1", "a", 2)).hasMessageContaining("range_unavailable");

        operator.startNodes("n2");
        cluster.removeMember(cluster.getNode("n3"));
        operator.waitUntilRecovered(plan);
        operator.assertUsers(1, RIGHT_ID);
    }

    /** The survivor is in the new cluster, or knows only that it has prepared. */
    @ParameterizedTest
    @ValueSource(strings = {"n1", "n2"})
    void secondRecoveryExcludesANodeThatFailsAfterTheCommit(String failedNodeId) {
        String survivorNodeId = failedNodeId.equals("n1") ? "n2" : "n1";
        cutPowerAndLoseThirdNode();
        operator.commitRecovery("n1", createOptions(true, "n3"));
        operator.cutPower(failedNodeId);

        operator.recover(survivorNodeId, failedNodeId, "n3");

        operator.addUsers(survivorNodeId, "a", 2);
        operator.assertExitsAsSuperseded(failedNodeId);
        operator.assertUsers(1, 2, RIGHT_ID);
    }

    @Test
    void freezeEndsByItselfIfTheCoordinatorFails() {
        dropMessages(message -> message instanceof PrepareRequest);
        var _ = operator.beginRecovery("n1", createOptions(true));
        operator.runForSeconds(3);
        operator.killNodes("n1");
        assertThatThrownBy(() -> operator.listUsers("n2", "a")).hasMessageContaining("range_unavailable");

        operator.runForSeconds(65);
        assertThat(operator.listUsers("n2", "a")).containsExactly(1, RIGHT_ID);
    }

    @Test
    void preparedNodesStayFrozenAcrossRestartsUntilTheCommandIsRepeated() {
        dropMessages(message -> message instanceof PrepareReply);
        var _ = operator.beginRecovery("n1", createOptions(true));
        operator.runForSeconds(3);
        operator.killNodes("n1", "n2", "n3");
        dropMessages(_ -> false);
        operator.startNodes("n1", "n2", "n3");
        operator.runForSeconds(100);
        assertThat(cluster.findLeader(0)).isNull();

        // The HTTP server awaits this before it accepts a token.
        simulation.awaitResult(operator.getCore("n3").getTokens().awaitFreshness());
        operator.recover("n3");
        operator.assertUsers(1, RIGHT_ID);
    }

    @Test
    void failedAttemptResumesTheOldClusterAlthoughItsFirstReleaseIsLost() {
        long clusterId = operator.getCore("n1").getView().getClusterId();
        dropMessages(message -> message instanceof PrepareReply || message instanceof Release);
        assertThatThrownBy(() -> awaitRecovery(createOptions(true))).hasMessageContaining("has changed nothing");
        dropMessages(_ -> false);

        cluster.waitUntilRecovered();
        operator.assertUsers(1, RIGHT_ID);
        assertThat(operator.getCore("n2").getView().getClusterId()).isEqualTo(clusterId);
    }

    /** Its log may have changed between its report and the plan. */
    @Test
    void nodeThatRestartsAfterItsReportRefusesThePlan() {
        dropMessages(message -> message instanceof PrepareRequest);
        CompletableFuture<RecoveryPlan> result = operator.beginRecovery("n1", createOptions(true));
        operator.runForSeconds(3);
        operator.killNodes("n2");
        operator.startNodes("n2");
        dropMessages(_ -> false);

        assertThatThrownBy(() -> simulation.awaitResult(result)).hasMessageContaining("interrupted it on node n2");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100, 300, 600, 900, 1200})
    void atMostOneOfTwoConcurrentRecoveriesCommits(int delayMillis) {
        CompletableFuture<RecoveryPlan> first = operator.beginRecovery("n1", createOptions(true));
        simulation.runFor(Duration.ofMillis(delayMillis));
        CompletableFuture<RecoveryPlan> second = operator.beginRecovery("n2", createOptions(true));
        operator.runForSeconds(40);

        assertThat(List.of(first, second))
                .filteredOn(result -> result.isDone() && !result.isCompletedExceptionally())
                .hasSizeLessThanOrEqualTo(1);
        operator.recover("n3");
        operator.assertUsers(1, RIGHT_ID);
    }

    /** The second attempt replaces the plan on some nodes, so a commit of the first would split the cluster. */
    @Test
    void coordinatorDoesNotCommitAfterAnotherAttemptHasFrozenIt() {
        simulation.getNetwork().setInterceptor((senderNodeId, receiverNodeId, message) -> {
            if (message instanceof PrepareRequest && senderNodeId.equals("n3") && receiverNodeId.equals("n1")) {
                return Interceptor.DROP;
            }
            return message instanceof PrepareReply ? Duration.ofSeconds(8).toNanos() : 0;
        });
        CompletableFuture<RecoveryPlan> first = operator.beginRecovery("n1", createOptions(true));
        operator.runForSeconds(3);
        var _ = operator.beginRecovery("n3", createOptions(true));

        assertThatThrownBy(() -> simulation.awaitResult(first)).hasMessageContaining("interrupted it on node n1");
    }

    @Test
    void replicaThatThePlanDoesNotUseStaysDeletedAfterARestart() {
        cluster.addNode();
        operator.runForSeconds(3);
        operator.killNodes("n3");
        simulation.awaitResult(operator.getCore("n1").getAdmin().move(RIGHT_RANGE_ID, "n3", "n4", Scenario.TIMEOUT));
        dropMessages(message -> message instanceof ReplicaRemoved);
        operator.startNodes("n3");
        operator.runForSeconds(3);
        assertThat(cluster.getNode("n3").findReplica(RIGHT_RANGE_ID)).isNotNull();

        RecoveryPlan plan = operator.commitRecovery("n1", createOptions(true));
        SimulatedDisk disk = operator.getDisk("n3");
        Map<String, byte[]> oldLogFiles = disk.listFiles().stream()
                .filter(name -> name.startsWith("wal-"))
                .collect(Collectors.toMap(name -> name, disk::getContent));
        operator.waitUntilRecovered(plan);
        operator.killNodes("n3");
        // A deletion is not durable.
        oldLogFiles.forEach(disk::setContent);
        operator.startNodes("n3");
        cluster.waitUntilRecovered();

        assertThat(cluster.getNode("n3").findReplica(RIGHT_RANGE_ID)).isNull();
    }

    @Test
    void supersededNodeExitsAlsoIfItReachesNoNode() {
        cutPowerAndLoseThirdNode();
        operator.recover("n1", "n3");
        operator.assertExitsAsSuperseded("n3");

        simulation.getNetwork().isolateNode("n3");
        operator.assertExitsAsSuperseded("n3");
    }

    private void cutPowerAndLoseThirdNode() {
        operator.runForSeconds(1);
        operator.cutPower("n1", "n2", "n3");
        operator.startNodes("n1", "n2");
        operator.runForSeconds(5);
    }

    private void dropMessages(Predicate<Record> isDropped) {
        simulation.getNetwork().setInterceptor((_, _, message) -> isDropped.test(message) ? Interceptor.DROP : 0);
    }

    private RecoveryPlan awaitRecovery(RecoveryOptions options) {
        return simulation.awaitResult(operator.beginRecovery("n1", options));
    }
}
