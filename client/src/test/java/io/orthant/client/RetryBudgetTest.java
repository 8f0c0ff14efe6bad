package io.orthant.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.api.Update;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryBudgetTest extends StubNodeFixture {
    private static final int CALL_COUNT = 200;
    private static final StubNode.Handler UNAVAILABLE = StubNode.respond(503, "{\"code\": \"range_unavailable\"}");
    private static final StubNode.Handler SUCCESS = StubNode.respond(200, "{\"update_count\": 1}");

    @Test
    void failedRetriesStayWithinTheBudget() throws IOException {
        StubNode node = startNode(UNAVAILABLE);
        long startNanos = System.nanoTime();

        sendUpdates(node, CALL_COUNT, Duration.ofSeconds(3))
                .forEach(call -> call.exceptionally(failure -> null).join());

        long elapsedSeconds = 1 + TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
        assertThat((long) node.bodies.size())
                .isLessThanOrEqualTo(CALL_COUNT + RetryBudget.MAX_TOKENS + 10 * elapsedSeconds);
    }

    /** The tokens that time alone adds would serve half of these calls within their timeout. */
    @Test
    void callsWithoutATokenSucceedAfterAnOutage() throws IOException {
        int callCount = 3 * CALL_COUNT;
        StubNode node = startNode(UNAVAILABLE);
        node.handler =
                (exchange, body) -> (node.bodies.size() <= callCount + RetryBudget.MAX_TOKENS ? UNAVAILABLE : SUCCESS)
                        .handle(exchange, body);

        List<CompletableFuture<?>> calls = sendUpdates(node, callCount, Duration.ofSeconds(30));

        assertThat(calls).allSatisfy(CompletableFuture::join);
    }

    @Test
    void refusedCallsBeyondTheBacklogFailWithoutARetry() throws IOException, InterruptedException {
        StubNode node = startNode((exchange, body) -> {
            exchange.getResponseHeaders().add("Retry-After", "600");
            StubNode.respond(429, "{\"code\": \"overloaded\"}").handle(exchange, body);
        });
        int excessCount = 10;
        CountDownLatch failures = new CountDownLatch(excessCount);

        List<CompletableFuture<?>> calls =
                sendUpdates(node, RetryBudget.MAX_REFUSED_CALLS + excessCount, Duration.ofHours(1));
        calls.forEach(call -> call.whenComplete((response, failure) -> failures.countDown()));

        assertThat(failures.await(30, TimeUnit.SECONDS)).isTrue();
        assertThat(calls).filteredOn(CompletableFuture::isDone).hasSize(excessCount);
        calls.forEach(call -> call.cancel(false));
    }

    private List<CompletableFuture<?>> sendUpdates(StubNode node, int callCount, Duration timeout) {
        OrthantClient client = connect(OrthantClient.builder().hedging(false).writeTimeout(timeout), node);
        return IntStream.range(0, callCount)
                .<CompletableFuture<?>>mapToObj(index -> client.updateAsync(List.of(Update.add("a", index))))
                .toList();
    }
}
