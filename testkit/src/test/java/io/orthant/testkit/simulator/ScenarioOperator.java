package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.recovery.RecoveryOptions;
import io.orthant.server.recovery.RecoveryPlan;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The steps of docs/runbook.md, and the faults and requests around them, for scripted runs. */
final class ScenarioOperator {
    static final Duration TIMEOUT = Duration.ofSeconds(5);
    static final WriteOptions WRITE_OPTIONS = WriteOptions.withTimeout(TIMEOUT);

    private final SimulatedCluster cluster;
    private final Simulation simulation;

    ScenarioOperator(SimulatedCluster cluster) {
        this.cluster = cluster;
        simulation = cluster.getSimulation();
    }

    static RecoveryOptions createOptions(boolean isConfirmed, String... excludedNodeIds) {
        return new RecoveryOptions(Set.of(excludedNodeIds), Set.of(), isConfirmed, Scenario.TIMEOUT);
    }

    CompletableFuture<RecoveryPlan> beginRecovery(String nodeId, RecoveryOptions options) {
        return getCore(nodeId).getRecovery().recover(options);
    }

    /** Returns once the remaining nodes serve as the new cluster. */
    RecoveryPlan recover(String nodeId, String... excludedNodeIds) {
        return recover(nodeId, createOptions(true, excludedNodeIds));
    }

    RecoveryPlan recover(String nodeId, RecoveryOptions options) {
        RecoveryPlan plan = commitRecovery(nodeId, options);
        options.excludedNodeIds().stream()
                .map(cluster::getNode)
                .filter(cluster.getNodes()::contains)
                .forEach(cluster::removeMember);
        waitUntilRecovered(plan);
        return plan;
    }

    /** First gives the nodes that have just started the time to join. */
    RecoveryPlan commitRecovery(String nodeId, RecoveryOptions options) {
        runForSeconds(5);
        return simulation.awaitResult(beginRecovery(nodeId, options));
    }

    void waitUntilRecovered(RecoveryPlan plan) {
        waitUntilInstalled(plan);
        cluster.waitUntilRecovered();
        runForSeconds(3);
    }

    void waitUntilInstalled(RecoveryPlan plan) {
        simulation.waitUntil(
                () -> plan.participants().stream()
                        .map(participant -> getCore(participant.nodeId()))
                        .allMatch(core -> core != null && core.getView().getClusterId() == plan.clusterId()),
                Scenario.TIMEOUT);
    }

    /** Starts an excluded node on its old data, and then, after its exit, on an empty disk. */
    void rejoinNode(String nodeId) {
        assertExitsAsSuperseded(nodeId);
        restartWithEmptyDisk(nodeId);
        cluster.setMember(cluster.getNode(nodeId));
        cluster.waitUntilRecovered();
    }

    void assertExitsAsSuperseded(String nodeId) {
        cluster.getNode(nodeId).start();
        simulation.waitUntil(() -> getCore(nodeId) == null, Scenario.TIMEOUT);
        assertThat(getDisk(nodeId).listFiles()).contains("recovery");
    }

    void startNodes(String... nodeIds) {
        List.of(nodeIds).forEach(nodeId -> cluster.getNode(nodeId).start());
    }

    void killNodes(String... nodeIds) {
        List.of(nodeIds).forEach(nodeId -> cluster.getNode(nodeId).getMachine().killProcess());
    }

    void cutPower(String... nodeIds) {
        List.of(nodeIds).forEach(nodeId -> cluster.getNode(nodeId).getMachine().cutPower());
    }

    void restartWithEmptyDisk(String nodeId) {
        killNodes(nodeId);
        getDisk(nodeId).deleteAllFiles();
        startNodes(nodeId);
    }

    SimulatedDisk getDisk(String nodeId) {
        return cluster.getNode(nodeId).getMachine().getDisk();
    }

    NodeCore getCore(String nodeId) {
        return cluster.getNode(nodeId).findCore();
    }

    void runForSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    static UpdateBatch createAddition(String tag, long... userIds) {
        return new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, tag, IdSet.of(userIds))
                .build();
    }

    void addUsers(String nodeId, String tag, long... userIds) {
        simulation.awaitResult(getCore(nodeId).getWrites().update(createAddition(tag, userIds), WRITE_OPTIONS));
    }

    long[] listUsers(String nodeId, String expression) {
        return listUsers(nodeId, expression, IdInterval.ALL);
    }

    long[] listUsers(String nodeId, String expression, IdInterval interval) {
        ReadOptions options = new ReadOptions(interval, true, TIMEOUT.toMillis());
        return simulation
                .awaitResult(getCore(nodeId).getQueries().listUsers(expression, 10_000, options, _ -> {}))
                .userIds();
    }

    /** Checks the tag "a" through every member. */
    void assertUsers(long... expectedUserIds) {
        cluster.getNodes()
                .forEach(node -> assertThat(listUsers(node.getNodeId(), "a"))
                        .as("users through %s", node)
                        .containsExactly(expectedUserIds));
    }
}
