package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.client.api.CountResponse;
import io.orthant.server.coordinator.read.ReadOptions;
import io.orthant.server.coordinator.write.WriteOptions;
import io.orthant.server.node.NodeCore;
import io.orthant.server.simulated.SimulatedDisk;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Takes the operator's step on a rolled-back disk, while the node with the lost writes is down. Whatever is acknowledged after the
 * step must hold, also once that node has returned.
 */
final class RollbackRun {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);

    /** The wait for peers, the grace period and the survey. */
    private static final Duration STEP_DURATION = Duration.ofSeconds(9);

    private static final String METADATA_KEY = "rollback";

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final FaultInjector faults;
    private final RunStatistics statistics;
    private final RandomGenerator random;

    /** Also the value of {@link #METADATA_KEY}. */
    private final String tag;

    private final List<Long> acknowledgedUserIds = new ArrayList<>();

    RollbackRun(SimulatedCluster cluster, FaultInjector faults, RunStatistics statistics) {
        this.cluster = cluster;
        this.faults = faults;
        this.statistics = statistics;
        simulation = cluster.getSimulation();
        random = simulation.getRandom().split();
        tag = "after-rollback-" + simulation.getNanoTime();
    }

    /** @param stopLoad ends the unchecked requests, whose users must include the first marker of each chunk */
    void checkRollback(Runnable stopLoad) {
        List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
        Collections.shuffle(nodes, random);
        rollBackDisk(nodes.get(0), nodes.get(1), nodes.get(2));
        SimulatedNode endpoint = nodes.get(2);
        for (int chunk = 0; chunk < Users.CHUNK_COUNT; chunk++) {
            addUser(endpoint, Users.getChunkFirstId(chunk) + 1);
        }
        boolean hasMetadata = tryRequest(
                        endpoint,
                        "set metadata",
                        core -> core.getAdmin()
                                .updateMetadata(METADATA_KEY, () -> tag, REQUEST_TIMEOUT)
                                .thenApply(_ -> true))
                != null;
        statistics.addToCounter("writes after the step on a rolled-back disk", acknowledgedUserIds.size());

        simulation.trace(() -> "return of " + nodes.getFirst());
        nodes.getFirst().restart(random.nextBoolean());
        if (random.nextBoolean()) {
            faults.start();
        }
        runForUpTo(3000);
        acknowledgedUserIds.forEach(this::findReadFailure);
        runForUpTo(3000);
        faults.stop();
        stopLoad.run();
        restartNodes(true);
        for (long userId : acknowledgedUserIds) {
            cluster.waitUntilNoDefect(() -> findReadFailure(userId), RECOVERY_TIMEOUT);
        }
        if (hasMetadata) {
            cluster.waitUntilNoDefect(this::findStaleMetadata, RECOVERY_TIMEOUT);
        }
        // Without the option, a delayed report of the divergence would stop its range again.
        simulation.runFor(STEP_DURATION);
        restartNodes(false);
    }

    /** Leaves {@code absentNode} stopped. */
    private void rollBackDisk(SimulatedNode absentNode, SimulatedNode restoredNode, SimulatedNode laggingNode) {
        runForUpTo(2000);
        laggingNode.getMachine().killProcess();
        runForUpTo(1000);
        SimulatedDisk disk = restoredNode.getMachine().getDisk();
        SimulatedDisk.Image oldImage = disk.copyImage();
        if (random.nextInt(3) == 0) {
            statistics.incrementCounter("steps that a rollback undid");
            restoredNode.getMachine().cutPower();
            restoredNode.restart(true);
            simulation.runFor(STEP_DURATION);
        }
        runForUpTo(4000);

        simulation.trace(
                () -> "rollback of " + restoredNode + " while " + laggingNode + " lags and " + absentNode + " is down");
        statistics.incrementCounter("steps on a rolled-back disk");
        absentNode.getMachine().killProcess();
        restoredNode.getMachine().cutPower();
        disk.restoreImage(oldImage, true);
        cluster.clearReplicaHistory();
        restoredNode.restart(true);
        laggingNode.start();
        simulation.runFor(STEP_DURATION);
    }

    /** A range stays unavailable if a witness has revealed the rollback. */
    private void addUser(SimulatedNode endpoint, long userId) {
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(Kind.ADD, tag, IdSet.of(userId))
                .build();
        WriteOptions options = WriteOptions.withTimeout(REQUEST_TIMEOUT);
        if (tryRequest(
                        endpoint,
                        "add " + userId + " to " + tag,
                        core -> core.getWrites().update(batch, options).thenApply(_ -> true))
                != null) {
            acknowledgedUserIds.add(userId);
        }
    }

    /** Returns null if a random node has answered. */
    private @Nullable String findReadFailure(long userId) {
        IdInterval interval = new IdInterval(userId, userId);
        ReadOptions options = new ReadOptions(interval, true, REQUEST_TIMEOUT.toMillis());
        CountResponse response = tryRequest(
                cluster.drawNode(random),
                "count " + tag + " in " + interval,
                core -> core.getQueries().count('"' + tag + '"', options));
        if (response != null && response.count() != 1) {
            throw new Violation(
                    Violation.Check.ANSWER,
                    "user " + userId + " lacks a tag that was added after the operator's step"
                            + cluster.describeReplicas());
        }
        return response == null ? "the count of " + interval + " fails" : null;
    }

    private @Nullable String findStaleMetadata() {
        return cluster.getNodes().stream()
                .filter(node ->
                        !tag.equals(node.findCore().getView().getMetadata().get(METADATA_KEY)))
                .map(node -> "node " + node + " lacks metadata that was set after the operator's step")
                .findFirst()
                .orElse(null);
    }

    private void restartNodes(boolean acceptsDataLoss) {
        cluster.getNodes().forEach(node -> node.restart(acceptsDataLoss));
        cluster.waitUntilRecovered();
    }

    /** Returns null if the request fails. */
    private <T> @Nullable T tryRequest(
            SimulatedNode endpoint, String description, Function<NodeCore, CompletableFuture<? extends T>> request) {
        CompletableFuture<@Nullable T> reply = new CompletableFuture<>();
        endpoint.<T>sendRequest(
                description, REQUEST_TIMEOUT, request, (value, error) -> reply.complete(error == null ? value : null));
        return simulation.awaitResult(reply);
    }

    private void runForUpTo(long millis) {
        simulation.runFor(Duration.ofMillis(random.nextLong(millis)));
    }
}
