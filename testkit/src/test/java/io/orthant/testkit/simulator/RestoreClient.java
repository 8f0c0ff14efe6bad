package io.orthant.testkit.simulator;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.backup.RestoreProtocol;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends the requests of a {@link RestoreRun}, each through a random node. */
final class RestoreClient {
    static final Duration TIMEOUT = Duration.ofSeconds(3);
    static final ReadOptions READ_OPTIONS = new ReadOptions(IdInterval.ALL, true, TIMEOUT.toMillis());

    /** Above the sum of all steps and stalls of a restore. */
    static final Duration RESTORE_TIMEOUT = Duration.ofSeconds(90);

    private record SentRequest(SimulatedNode node, NodeCore core, CompletableFuture<?> reply) {}

    private final SimulatedCluster cluster;
    private final List<SentRequest> requests = new ArrayList<>();
    private long sequence;

    RestoreClient(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    <T> CompletableFuture<T> sendRequest(String description, Function<NodeCore, CompletableFuture<T>> request) {
        return sendRequest(drawNode(), description, TIMEOUT, request);
    }

    /** All updates have one producer, so a delayed one never applies after a later one. */
    CompletableFuture<Long> sendUpdate(String description, UpdateBatch batch) {
        WriteOptions options = new WriteOptions("restore-run", ++sequence, TIMEOUT);
        return sendRequest(description, core -> core.getWrites().update(batch, options));
    }

    /** Sends an attempt to restore or to abandon. */
    <T> CompletableFuture<T> sendAttempt(String description, Function<RestoreProtocol, CompletableFuture<T>> request) {
        SimulatedNode node = drawNode();
        return sendRequest(
                node,
                description,
                RESTORE_TIMEOUT,
                core -> request.apply(new RestoreProtocol(
                        node.getMachine().findProcess().getEnvironment(),
                        core.getQueries(),
                        core.getWrites(),
                        TIMEOUT)));
    }

    /** A request whose process has died does not count. */
    boolean hasRunningRequest() {
        return requests.stream().anyMatch(sent -> !sent.reply.isDone() && sent.node.findCore() == sent.core);
    }

    private SimulatedNode drawNode() {
        return cluster.drawNode(cluster.getSimulation().getRandom());
    }

    private <T> CompletableFuture<T> sendRequest(
            SimulatedNode node,
            String description,
            Duration timeout,
            Function<NodeCore, CompletableFuture<T>> request) {
        CompletableFuture<T> reply = new CompletableFuture<>();
        requests.add(new SentRequest(node, node.findCore(), reply));
        node.<T>sendRequest(description, timeout, request::apply, (result, error) -> {
            if (error == null) {
                reply.complete(result);
            } else {
                reply.completeExceptionally(error);
            }
        });
        return reply;
    }
}
