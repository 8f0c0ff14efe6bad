package io.orthant.client;

import static io.orthant.client.StubNode.respond;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.Json;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.Update;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A call reports what has happened, and sends nothing after it has reported a failure. */
@Timeout(60)
class CallOutcomeTest extends StubNodeFixture {
    private static final StubNode.Handler UPDATED = respond(200, "{\"update_count\": 1}");
    private static final StubNode.Handler UNKNOWN_TAG =
            respond(400, "{\"code\": \"unknown_tag\", \"detail\": \"no tag x\"}");
    private static final StubNode.Handler INTERNAL_ERROR = respond(500, "{\"code\": \"internal\"}");
    private static final FailedRange UNKNOWN_EVERYWHERE = new FailedRange(0, null, FailedRange.Outcome.UNKNOWN);
    private static final List<Update> UPDATES = List.of(Update.add("a", 1));

    @Test
    void needsNoThreadOfTheCommonPool() throws Exception {
        OrthantClient client = connect(startNode(respond(200, "{\"update_count\": 1, \"counts\": [1]}")));
        Semaphore started = new Semaphore(0);
        AtomicBoolean isDone = new AtomicBoolean();
        for (int index = 0; index < ForkJoinPool.getCommonPoolParallelism(); index++) {
            ForkJoinPool.commonPool().execute(() -> {
                started.release();
                while (!isDone.get()) {
                    LockSupport.parkNanos(1_000_000);
                }
            });
            started.acquire();
        }
        try {
            Producer producer = client.createProducer();
            producer.add("a", 1);

            producer.flushAsync().get(20, TimeUnit.SECONDS);
            assertThat(client.countAllAsync(List.of("a"), QueryOptions.DEFAULT)
                            .get(20, TimeUnit.SECONDS)
                            .counts())
                    .containsExactly(1);
        } finally {
            isDone.set(true);
        }
    }

    @Test
    void producerReportsAFailureOnlyAfterItsOtherRequestsHaveEnded() throws Exception {
        CountDownLatch arrival = new CountDownLatch(1);
        AtomicBoolean isAnswered = new AtomicBoolean();
        StubNode node = startNode((exchange, body) -> {
            if (body.contains("slow")) {
                arrival.countDown();
                Thread.sleep(500);
                isAnswered.set(true);
            }
            (body.contains("slow") ? UPDATED : INTERNAL_ERROR).handle(exchange, body);
        });
        Producer producer = connect(node).createProducer(2, 1);
        producer.add("slow", 0);
        arrival.await();

        OrthantException failure = catchFailure(() -> {
            while (true) {
                producer.add("failing", 65_536);
            }
        });

        assertThat(isAnswered).isTrue();
        assertThat(failure.getFailedRanges()).containsExactly(UNKNOWN_EVERYWHERE);
    }

    @Test
    void replacementContinuesTheProducerIdOfEachFailedLane() throws IOException {
        CountDownLatch arrivals = new CountDownLatch(3);
        StubNode node = startNode((exchange, body) -> {
            arrivals.countDown();
            arrivals.await();
            INTERNAL_ERROR.handle(exchange, body);
        });
        OrthantClient client = connect(node);
        Producer failed = client.createProducer(3, 10);
        failed.send(Update.add("a", 0, 1 << 16, 2 << 16));
        catchFailure(failed::flush);
        List<String> failedBodies = List.copyOf(node.bodies);
        node.handler = UPDATED;
        client.update(UPDATES);

        try (Producer unrelated = CompletableFuture.supplyAsync(() -> client.createProducer(3, 10))
                        .join();
                Producer replacement = client.createProducer(3, 10)) {
            unrelated.flush();
            replacement.send(Update.add("a", 2 << 16, 0, 1 << 16));
        }

        for (String body : failedBodies) {
            long sequence = Json.MAPPER.readTree(body).get("sequence").asLong();
            assertThat(node.bodies)
                    .contains(body.replace("\"sequence\":" + sequence, "\"sequence\":" + (sequence + 1)));
        }
    }

    @Test
    void reportsNoRefusalAfterAnAttemptThatMayApply() throws IOException {
        StubNode node = startNode(null);
        node.handler = (exchange, body) -> {
            if (node.bodies.size() == 1) {
                exchange.close();
            } else {
                UNKNOWN_TAG.handle(exchange, body);
            }
        };
        OrthantClient client = connect(node);

        OrthantException failure = catchFailure(() -> client.saveTag("a", "x"));

        assertThat(failure).hasMessageContaining("no tag x");
        assertThat(failure.getFailedRanges()).containsExactly(UNKNOWN_EVERYWHERE);
        assertThat(catchFailure(() -> client.saveTag("a", "x")).getCode()).isEqualTo(ErrorCode.UNKNOWN_TAG);
    }

    @Test
    void refusedHedgeWaitsForTheFirstAttempt() throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        CountDownLatch refusal = new CountDownLatch(1);
        StubNode.Handler handler = (exchange, body) -> {
            if (!body.isEmpty() && requestCount.incrementAndGet() == 1) {
                refusal.await();
                Thread.sleep(200);
                UPDATED.handle(exchange, body);
            } else {
                UNKNOWN_TAG.handle(exchange, body);
                refusal.countDown();
            }
        };

        assertThat(connect(startNode(handler), startNode(handler)).update(UPDATES))
                .isEqualTo(1);
    }

    @Test
    void stopsRetryingAfterACancellationOrAnInterrupt() throws Exception {
        StubNode node = startNode(respond(429, "{\"code\": \"overloaded\"}"));
        OrthantClient client = connect(node);
        Producer producer = client.createProducer();

        client.updateAsync(UPDATES).cancel(true);
        client.importDataAsync(ImportFormat.IDS, "b", false, new byte[] {'1'}).cancel(true);
        producer.add("c", 1);
        for (Runnable call : List.<Runnable>of(() -> client.saveTag("d", "a"), producer::close)) {
            Thread.currentThread().interrupt();
            OrthantException failure = catchFailure(call);
            assertThat(Thread.interrupted()).isTrue();
            assertThat(failure).hasMessageContaining("interrupted");
        }
        int attemptCount = node.bodies.size();
        Thread.sleep(700);

        // Each of the four calls may have had one attempt in flight.
        assertThat(node.bodies).hasSizeLessThanOrEqualTo(attemptCount + 4);
    }

    @Test
    void cancelledImportStopsUploading() throws IOException {
        byte[] body = new byte[32 << 20];
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                OrthantClient client = connectToSocket(listener)) {
            CompletableFuture<Long> result = client.importDataAsync(ImportFormat.IDS, "a", true, body);
            try (Socket socket = listener.accept()) {
                InputStream input = socket.getInputStream();
                assertThat(input.read()).isEqualTo('P');

                result.cancel(true);

                // Urgent data is no response, and fails once the client has reset the connection.
                assertThatThrownBy(() -> {
                            while (true) {
                                socket.sendUrgentData(0);
                                Thread.sleep(10);
                            }
                        })
                        .isInstanceOf(IOException.class);
            }
        }
    }

    @Test
    void skipsInterimResponses() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                OrthantClient client = connectToSocket(listener)) {
            CompletableFuture<Long> result = client.updateAsync(UPDATES);
            try (Socket socket = listener.accept()) {
                assertThat(socket.getInputStream().read()).isEqualTo('P');
                OutputStream output = socket.getOutputStream();
                output.write(("HTTP/1.1 102 Processing\r\n\r\n".repeat(2)
                                + "HTTP/1.1 200 OK\r\nContent-Length: 18\r\n\r\n{\"update_count\":7}")
                        .getBytes(StandardCharsets.US_ASCII));

                assertThat(result.get()).isEqualTo(7);
            }
        }
    }

    @Test
    void takesNoForeignResponseAsSuccess() throws IOException {
        for (String page : List.of("<html>", "null", "{\"login\": true}", "{\"count\": null}", "{\"count\": 1}x")) {
            OrthantClient client = connect(startNode(respond(200, page)));
            for (Runnable call : List.<Runnable>of(
                    () -> client.count("a"),
                    () -> client.update(UPDATES),
                    () -> client.dropTag("a"),
                    () -> client.deleteUsers(1),
                    () -> client.suppressUsers(1),
                    () -> client.unsuppressUsers(1),
                    () -> client.listTags("", null, 1),
                    () -> client.importData(ImportFormat.IDS, "a", false, new byte[] {'1'}))) {
                assertThat(catchFailure(call)).as(page).isNotNull();
            }
        }
    }

    @Test
    void givesASaveTheWholeWriteTimeout() throws IOException {
        StubNode node = startNode(respond(200, "{\"count\": 1}"));

        connect(OrthantClient.builder().writeTimeout(Duration.ofMinutes(10)), node)
                .saveTag("a", "b");

        JsonNode request = Json.MAPPER.readTree(node.bodies.get(0));
        assertThat(request.get("timeout_ms").asLong()).isGreaterThan(500_000);
    }

    @Test
    void sendsNoTimeoutAboveTheLimitOfTheNodes() throws IOException {
        StubNode node = startNode(respond(200, "{\"count\": 1}"));

        connect(OrthantClient.builder().writeTimeout(Duration.ofDays(2)), node).saveTag("a", "b");

        assertThat(Json.MAPPER.readTree(node.bodies.get(0)).get("timeout_ms").asLong())
                .isEqualTo(86_400_000);
    }

    @Test
    void reportsAnUnknownCountForARepeatedDrop() throws IOException {
        StubNode node = startNode(respond(200, "{\"dropped_count\": 0, \"repeated\": true}"));

        assertThat(connect(node).dropPrefix("a")).isEqualTo(-1);
    }

    private static OrthantClient connectToSocket(ServerSocket listener) {
        return OrthantClient.builder()
                .urls("http://127.0.0.1:" + listener.getLocalPort())
                .discovery(false)
                .build();
    }
}
