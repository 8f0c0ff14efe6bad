package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.node.NodeCore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One client uses a new producer ID for each request. */
class ProducerLimitTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int CONCURRENT_REQUEST_COUNT = 1000;
    private static final UpdateBatch ADD = new UpdateBatch.Builder()
            .append(UpdateBatch.Kind.ADD, "a", IdSet.of(1, 2))
            .build();

    private final SimulatedCluster cluster =
            new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(1, 512 << 20));
    private final SimulatedNode node = cluster.getNodes().getFirst();
    private int producerCount;

    @Test
    void refusesFurtherProducersAtOnceAndStillSavesDropsAndDeletes() {
        cluster.initialize();
        sendWrites(100_000, core -> core.getWrites().update(ADD, createProducer()));
        node.getMachine().killProcess();
        node.start();
        cluster.waitUntilRecovered();

        assertIsRefusedAtOnce(core -> core.getWrites().update(ADD, createProducer()));
        sendWrites(1, core -> core.getWrites().update(ADD, new WriteOptions("producer-1", 2, TIMEOUT)));
        sendWrites(1, core -> core.getWrites().deleteUsers(IdSet.of(1), createProducer()));
        sendWrites(1, core -> core.getTagOperations().saveTag("b", "a", false, createProducer()));
        sendWrites(1, core -> core.getTagOperations().dropTags(TagSet.ofName("b"), createProducer()));

        // The reserve has a limit too, and requests without a producer have their own.
        sendWrites(9_900, core -> core.getWrites().deleteUsers(IdSet.of(1), createProducer()));
        for (int index = 0; index < 100; index++) {
            cluster.getSimulation()
                    .awaitResult(startWrite(core -> core.getWrites().deleteUsers(IdSet.of(1), createProducer())));
        }
        assertIsRefusedAtOnce(core -> core.getWrites().deleteUsers(IdSet.of(2), createProducer()));
        sendWrites(10, core -> core.getWrites().deleteUsers(IdSet.of(2), WriteOptions.withTimeout(TIMEOUT)));
    }

    private WriteOptions createProducer() {
        return new WriteOptions("producer-" + ++producerCount, 1, TIMEOUT);
    }

    private void assertIsRefusedAtOnce(Function<NodeCore, CompletableFuture<?>> write) {
        long startNanos = cluster.getSimulation().getNanoTime();
        OrthantException error =
                cluster.getSimulation().awaitResult(startWrite(write)).orElseThrow();
        assertThat(error.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        assertThat(error.getDetail()).contains("producer", "100000");
        assertThat(error.getFailedRanges()).containsExactly(new FailedRange(0, null, FailedRange.Outcome.REJECTED));
        assertThat(Duration.ofNanos(cluster.getSimulation().getNanoTime() - startNanos))
                .isLessThan(Duration.ofSeconds(1));
    }

    private void sendWrites(int requestCount, Function<NodeCore, CompletableFuture<?>> write) {
        for (int remaining = requestCount; remaining > 0; remaining -= CONCURRENT_REQUEST_COUNT) {
            List<CompletableFuture<Optional<OrthantException>>> replies = IntStream.range(
                            0, Math.min(remaining, CONCURRENT_REQUEST_COUNT))
                    .mapToObj(_ -> startWrite(write))
                    .toList();
            replies.forEach(reply ->
                    assertThat(cluster.getSimulation().awaitResult(reply)).isEmpty());
        }
    }

    private CompletableFuture<Optional<OrthantException>> startWrite(Function<NodeCore, CompletableFuture<?>> write) {
        CompletableFuture<Optional<OrthantException>> reply = new CompletableFuture<>();
        node.<Object>sendRequest("write", TIMEOUT, write, (_, error) -> reply.complete(Optional.ofNullable(error)));
        return reply;
    }
}
