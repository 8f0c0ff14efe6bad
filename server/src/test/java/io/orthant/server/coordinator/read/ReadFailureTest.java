package io.orthant.server.coordinator.read;

import static io.orthant.server.coordinator.read.ReadCluster.EVERYWHERE;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.api.CountResponse;
import io.orthant.client.api.TagSelection;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.read.service.ReadFailures;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.runtime.MemoryUse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Evaluators rely on the coordinator's validation, so a malformed expression makes them throw. */
class ReadFailureTest {
    private static final String MALFORMED = "a AND (";
    private static final long RANGE_SIZE = 1 << 20;

    private ReadCluster cluster;
    private QueryCoordinator queries;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anExceptionFailsOnlyItsOwnQueryAmongThoseOfAPass(boolean usesDelegates) {
        startCluster(usesDelegates ? FanOut.FORWARD_TREE : FanOut.DEFAULT);
        List<CompletableFuture<CountResponse>> counts = new ArrayList<>();
        IntStream.range(0, 20).forEach(_ -> counts.add(queries.count("a", EVERYWHERE)));
        CompletableFuture<?> failing =
                queries.readRangeState(new Computation.Count(MALFORMED), Query.Mode.SHARED, EVERYWHERE);
        IntStream.range(0, 20).forEach(_ -> counts.add(queries.count("a", EVERYWHERE)));

        assertThat(cluster.awaitError(failing, ErrorCode.INTERNAL).getDetail()).contains("ExpressionException");
        assertThat(counts)
                .extracting(count -> cluster.simulation.awaitResult(count).count())
                .containsOnly(3L);
        assertThat(cluster.sumCounter(ReadFailures.COUNTER_NAME)).isPositive();
        assertNothingIsHeld();
    }

    @Test
    void anExceptionOnAPinnedVersionFailsItsQueryAndReleasesThePin() {
        startCluster(FanOut.DEFAULT);
        cluster.simulation
                .getNetwork()
                .setRewriter((_, _, message) -> message instanceof Message.Call call
                        ? new Message.Call(call.callId(), call.timeoutNanos(), corruptExpression(call.request()))
                        : message);

        cluster.awaitError(queries.computeBreakdown("a", TagSelection.ALL, EVERYWHERE), ErrorCode.INTERNAL);
        cluster.awaitError(queries.listUsers("a", 10, EVERYWHERE, _ -> {}), ErrorCode.INTERNAL);
        assertNothingIsHeld();
    }

    @Test
    void anEvaluationAboveTheHeapLimitIsRefused() {
        cluster = new ReadCluster(1, 3, FanOut.DEFAULT, false, 0, 128 << 20);
        queries = cluster.nodes.getFirst().queries();
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        IntStream.range(0, 50_000).forEach(index -> batch.append(UpdateBatch.Kind.ADD, "t" + index, IdSet.of(index)));
        cluster.simulation.awaitResult(cluster.nodes
                .getFirst()
                .writes()
                .update(batch.build(), WriteOptions.withTimeout(Duration.ofSeconds(30))));
        List<String> sums =
                IntStream.range(0, 64).mapToObj(index -> "SUM(t*) > " + index).toList();

        assertThat(cluster.awaitError(queries.computeOverlap(sums, EVERYWHERE), ErrorCode.LIMIT_EXCEEDED)
                        .getDetail())
                .contains("32 MiB");
        assertThat(cluster.simulation.awaitResult(queries.computeOverlap(sums.subList(0, 2), EVERYWHERE))
                        .counts()[0])
                .containsExactly(50_000, 0);
        assertNothingIsHeld();
    }

    private void startCluster(FanOut fanOut) {
        cluster = new ReadCluster(1, 7, fanOut).createRanges(2, RANGE_SIZE);
        cluster.nodes.forEach(node -> node.process().allowFailedEvaluations());
        queries = cluster.nodes.getLast().queries();
        cluster.addUsers("a", 1, 2, RANGE_SIZE);
    }

    private void assertNothingIsHeld() {
        cluster.simulation.runFor(Duration.ofSeconds(2));
        for (ReadCluster.TestNode node : cluster.nodes) {
            for (MemoryUse use : List.of(
                    MemoryUse.PINS,
                    MemoryUse.LARGE_RESULTS,
                    MemoryUse.FRAME_PLANS,
                    MemoryUse.INTERACTIVE_EVALUATIONS,
                    MemoryUse.BULK_EVALUATIONS)) {
                assertThat(node.process().getEnvironment().getPool(use).getUsedBytes())
                        .as("%s of %s", use, node.getNodeId())
                        .isZero();
            }
        }
    }

    private static Request corruptExpression(Request request) {
        return switch (request) {
            case Request.CountTags tags ->
                new Request.CountTags(
                        tags.pinId(), tags.query().withExpression(MALFORMED), tags.shares(), tags.clientId());
            case Request.SelectIds ids ->
                new Request.SelectIds(
                        ids.pinId(),
                        ids.version(),
                        MALFORMED,
                        ids.fromId(),
                        ids.maxIdCount(),
                        ids.content(),
                        ids.clientId());
            case Request.SelectRanges ranges ->
                new Request.SelectRanges(
                        ranges.pinId(),
                        ranges.versions(),
                        MALFORMED,
                        ranges.maxBytes(),
                        ranges.content(),
                        ranges.clientId());
            default -> request;
        };
    }
}
