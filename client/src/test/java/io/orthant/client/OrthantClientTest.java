package io.orthant.client;

import static io.orthant.client.StubNode.respond;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.orthant.client.api.CountResponse;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.ExportPlan;
import io.orthant.client.api.IdType;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.Json;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.Update;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

@Timeout(60)
class OrthantClientTest extends StubNodeFixture {
    private static final StubNode.Handler COUNT = respond(200, "{\"count\": 7}");
    private static final StubNode.Handler UPDATED = respond(200, "{\"update_count\": 1}");
    private static final StubNode.Handler OVERLOADED = respond(429, "{\"code\": \"overloaded\"}");
    private static final StubNode.Handler DISCONNECT = (exchange, body) -> exchange.close();
    private static final StubNode.Handler REJECTED = respond(503, """
            {"code": "range_unavailable", "detail": "no majority",
             "failed_ranges": [{"from_id": 65536, "to_id": null, "outcome": "rejected"}]}""");
    private static final List<Update> UPDATES = List.of(Update.add("a", 1));

    @Test
    void fallsBackToOneStreamIfEveryPlanIsOutdated() throws IOException {
        String text =
                IntStream.range(0, 40_000).mapToObj(userId -> userId + "\n").collect(Collectors.joining());
        for (IdType idType : IdType.values()) {
            ExportPlan plan =
                    new ExportPlan(1, List.of(new ExportPlan.Part(0, null, List.of())), null, null, "7", idType);
            StubNode node = startNode((exchange, body) -> {
                if (exchange.getRequestURI().getPath().endsWith("plan")) {
                    StubNode.send(exchange, 200, Json.MAPPER.writeValueAsBytes(plan));
                } else if (body.contains("version")) {
                    respond(409, "{\"code\": \"conflict\", \"detail\": \"saved\"}")
                            .handle(exchange, body);
                } else if (body.contains("roaring64")) {
                    StubNode.send(
                            exchange,
                            200,
                            ExportTest.encodeBitmap(LongStream.range(0, 40_000).toArray()));
                } else {
                    respond(200, text + "\tend of export\n").handle(exchange, body);
                }
            });
            ByteArrayOutputStream output = new ByteArrayOutputStream();

            long idCount = connect(node).export("a", QueryOptions.DEFAULT).writeTo(output, ExportFormat.TEXT);

            assertThat(idCount).isEqualTo(40_000);
            assertThat(output.toString(StandardCharsets.UTF_8)).isEqualTo(text);
        }
    }

    @Test
    void keepsTheConnectionsOfCountsFromOtherRequests() throws IOException {
        List<Integer> ports = new CopyOnWriteArrayList<>();
        OrthantClient client = connect(startNode((exchange, body) -> {
            ports.add(exchange.getRemoteAddress().getPort());
            COUNT.handle(exchange, body);
        }));

        client.count("a");
        client.openExportStream("a", ExportFormat.ROARING64, QueryOptions.DEFAULT)
                .close();
        client.count("a");

        assertThat(ports.get(2)).isEqualTo(ports.get(0)).isNotEqualTo(ports.get(1));
    }

    @Test
    void sendsQueryOptionsAndToken() throws IOException {
        AtomicReference<String> authorization = new AtomicReference<>();
        StubNode node = startNode((exchange, body) -> {
            authorization.set(exchange.getRequestHeaders().getFirst("Authorization"));
            respond(200, "{\"count\": 3, \"unverified_tags\": [\"b\"]}").handle(exchange, body);
        });
        OrthantClient client = connect(OrthantClient.builder().token("secret"), node);

        CountResponse response = client.count("a OR b", new QueryOptions(5, 9L, true, Duration.ofSeconds(20)));

        assertThat(response).isEqualTo(new CountResponse(3, List.of("b"), null));
        assertThat(authorization).hasValue("Bearer secret");
        assertThat(Json.MAPPER.readTree(node.bodies.get(0))).isEqualTo(Json.MAPPER.readTree("""
                {"expression": "a OR b", "from_id": 5, "to_id": 9, "allow_unknown_tags": true, "timeout_ms": 20000}"""));
    }

    @Test
    void doesNotRetryAPermanentError() throws IOException {
        StubNode node = startNode(respond(400, "{\"code\": \"unknown_tag\", \"detail\": \"no tag x\"}"));

        OrthantException failure = catchFailure(() -> connect(node).count("x"));

        assertThat(failure.getCode()).isEqualTo(ErrorCode.UNKNOWN_TAG);
        assertThat(failure.getDetail()).isEqualTo("no tag x");
        assertThat(node.bodies).hasSize(1);
    }

    @Test
    void answersEveryCountWhileANodeIsPausedAndStopsUsingIt() throws IOException {
        StubNode paused = startNode(StubNode.PAUSED);
        OrthantClient client = connect(paused, startNode(COUNT));

        // More late requests at once than the hedge budget allows.
        List<CompletableFuture<CountResponse>> counts = IntStream.range(0, 100)
                .mapToObj(index -> client.countAsync("a"))
                .toList();
        assertThat(counts).allSatisfy(count -> assertThat(count.join().count()).isEqualTo(7));
        long hedgeCount = client.getHedgeCount();
        for (int index = 0; index < 50; index++) {
            assertThat(client.count("a")).isEqualTo(7);
        }

        assertThat(client.getHedgeCount() - hedgeCount).isLessThan(20);
    }

    @Test
    void findsManyFailedNodesWithoutHedgeTokens() throws IOException {
        StubNode[] nodes = new StubNode[18];
        for (int index = 0; index < nodes.length; index++) {
            nodes[index] = startNode(StubNode.PAUSED);
        }
        OrthantClient client = connect(nodes);
        // Hedges that win no race use up the tokens.
        QueryOptions query = QueryOptions.DEFAULT.withTimeout(Duration.ofMillis(200));
        IntStream.range(0, 10)
                .mapToObj(index -> client.countAsync("a", query))
                .toList()
                .forEach(count -> catchFailure(() -> Dispatcher.await(count)));
        nodes[0].handler = COUNT;
        nodes[9].handler = COUNT;

        List<CompletableFuture<CountResponse>> counts = IntStream.range(0, nodes.length)
                .mapToObj(index -> client.countAsync("a", QueryOptions.DEFAULT.withTimeout(Duration.ofSeconds(20))))
                .toList();

        assertThat(counts).allSatisfy(count -> assertThat(count.join().count()).isEqualTo(7));
    }

    @Test
    void limitsHedgesWhenEveryNodeIsSlow() throws IOException {
        // A late discovery would add a hedge from another budget.
        OrthantClient client = connect(
                OrthantClient.builder().discovery(false), startNode(StubNode.PAUSED), startNode(StubNode.PAUSED));
        QueryOptions query = QueryOptions.DEFAULT.withTimeout(Duration.ofMillis(400));

        List<CompletableFuture<CountResponse>> counts = IntStream.range(0, 100)
                .mapToObj(index -> client.countAsync("a", query))
                .toList();

        assertThat(counts)
                .allSatisfy(count -> assertThat(catchFailure(() -> Dispatcher.await(count))
                                .getCode()
                                .isRetryable())
                        .isTrue());
        assertThat(client.getHedgeCount()).isLessThanOrEqualTo(10);
    }

    @Test
    void failsOverToADiscoveredNodeAndReturnsAfterRecovery() throws Exception {
        StubNode own = startNode(COUNT);
        own.memberUrls =
                List.of(own.getUrl(), startNode(respond(200, "{\"count\": 8}")).getUrl());
        OrthantClient client = connect(own);
        assertThat(client.count("a")).isIn(7L, 8L);

        own.handler = StubNode.PAUSED;
        assertThat(client.count("a")).isEqualTo(8);

        own.handler = COUNT;
        while (client.count("a") != 7) {
            Thread.sleep(20);
        }
    }

    @Test
    void staysAwayFromANodeThatIsReadyButCannotCount() throws Exception {
        CountDownLatch probes = new CountDownLatch(3);
        StubNode cutOff = startNode((exchange, body) -> {
            probes.countDown();
            (body.isEmpty() ? respond(200, "{}") : StubNode.PAUSED).handle(exchange, body);
        });
        OrthantClient client = connect(cutOff, startNode(COUNT));
        while (client.getHedgeCount() == 0) {
            assertThat(client.count("a")).isEqualTo(7);
        }

        while (!probes.await(20, TimeUnit.MILLISECONDS)) {
            assertThat(client.count("a")).isEqualTo(7);
        }
        // The first request was hedged; the two later ones were probes, for which no caller waited.
        assertThat(cutOff.bodies).hasSizeGreaterThanOrEqualTo(3);
    }

    @Test
    void reportsFailedRangesAfterThreeRefusals() throws IOException {
        StubNode node = startNode(REJECTED);
        OrthantClient client = connect(OrthantClient.builder().discovery(false), node);

        OrthantException failure = catchFailure(() -> client.count("a"));

        assertThat(failure.getFailedRanges()).extracting(FailedRange::fromId).containsExactly(65_536L);
        assertThat(node.bodies).hasSize(3);
        assertThat(client.getRetryCount()).isEqualTo(2);
    }

    @Test
    void repeatsProducerIdAndSequenceThroughAnotherNode() throws IOException {
        StubNode paused = startNode(StubNode.PAUSED);
        StubNode healthy = startNode(UPDATED);
        OrthantClient client = connect(paused, healthy);

        while (paused.bodies.isEmpty() || healthy.bodies.size() < 2) {
            assertThat(client.update(UPDATES)).isEqualTo(1);
        }

        assertThat(healthy.bodies).containsAll(paused.bodies);
        JsonNode first = Json.MAPPER.readTree(healthy.bodies.get(0));
        JsonNode second = Json.MAPPER.readTree(healthy.bodies.get(1));
        assertThat(second.get("producer_id")).isEqualTo(first.get("producer_id"));
        assertThat(second.get("sequence").asLong())
                .isEqualTo(first.get("sequence").asLong() + 1);
    }

    @Test
    void reportsAnUnknownOutcomeIfAnEarlierAttemptMayHaveApplied() throws IOException {
        StubNode node = startNode(null);
        node.handler = (exchange, body) -> (node.bodies.size() == 1
                        ? DISCONNECT
                        : node.bodies.size() == 2 ? REJECTED : OVERLOADED)
                .handle(exchange, body);
        OrthantClient client = connect(OrthantClient.builder().writeTimeout(Duration.ofSeconds(2)), node);

        OrthantException failure = catchFailure(() -> client.update(UPDATES));

        assertThat(failure.getFailedRanges())
                .containsExactly(new FailedRange(65_536, null, FailedRange.Outcome.UNKNOWN));
    }

    @Test
    void repeatsAnImportOnlyIfNothingWasApplied() throws IOException {
        StubNode node = startNode(null);
        node.handler = (exchange, body) -> (node.bodies.size() == 1 ? OVERLOADED : DISCONNECT).handle(exchange, body);

        OrthantException failure =
                catchFailure(() -> connect(node).importData(ImportFormat.IDS, "a", false, new byte[] {'7'}));

        assertThat(failure.getCode()).isEqualTo(ErrorCode.TRANSPORT);
        assertThat(node.bodies).hasSize(2);
    }

    @Test
    void repetitionOfAFailedImportContinuesItsProducer() throws IOException {
        StubNode node = startNode(null);
        node.handler = (exchange, body) -> (node.bodies.size() <= 2 ? DISCONNECT : UPDATED).handle(exchange, body);
        OrthantClient client = connect(node);

        catchFailure(() -> client.importData(ImportFormat.IDS, "a", false, new byte[] {'1'}));
        catchFailure(() -> client.importData(ImportFormat.IDS, "a", false, new byte[] {'2'}));
        client.importData(ImportFormat.IDS, "a", false, new byte[] {'3'});
        client.importData(ImportFormat.IDS, "a", false, new ByteArrayInputStream(new byte[] {'2'}));
        client.importData(ImportFormat.IDS, "a", false, new byte[] {'1'});

        assertThat(node.queries.subList(0, 3)).doesNotHaveDuplicates().allMatch(query -> query.contains("sequence=1&"));
        assertThat(node.queries.get(3)).isEqualTo(node.queries.get(1).replace("sequence=1", "sequence=2"));
        assertThat(node.queries.get(4)).isEqualTo(node.queries.get(0).replace("sequence=1", "sequence=2"));
    }

    @Test
    void importsWithTheSameStartDoNotTakeTheProducerOfAFailedOne() throws IOException {
        StubNode node = startNode(null);
        node.handler = (exchange, body) -> (node.bodies.size() % 2 == 1 ? DISCONNECT : UPDATED).handle(exchange, body);
        OrthantClient client = connect(node);
        String start = "1\n".repeat(ImportProducers.IDENTIFYING_BYTES);
        byte[] original = (start + "2").getBytes(StandardCharsets.UTF_8);

        CompletableFuture<Long> failed = client.importDataAsync(ImportFormat.IDS, "a", false, original);
        client.importData(ImportFormat.IDS, "a", false, (start + "3").getBytes(StandardCharsets.UTF_8));
        // An unrelated failure would keep the producer if the success had returned it to the pool.
        catchFailure(() -> client.importData(ImportFormat.IDS, "b", false, new byte[] {'4'}));
        client.importData(ImportFormat.IDS, "a", false, new ByteArrayInputStream(original));

        assertThat(failed).isCompletedExceptionally();
        assertThat(node.queries.get(1)).isEqualTo(node.queries.get(0).replace("sequence=1", "sequence=2"));
        assertThat(node.queries.get(3)).isEqualTo(node.queries.get(0).replace("sequence=1", "sequence=3"));
    }

    @Test
    void repeatsASaveWithTheSameSequence() throws IOException {
        StubNode node = startNode(null);
        node.handler = (exchange, body) -> (node.bodies.size() == 1 ? DISCONNECT : COUNT).handle(exchange, body);

        assertThat(connect(node).saveTag("a", "a XOR b")).isEqualTo(7);

        assertThat(node.bodies).hasSize(2).containsOnly(node.bodies.get(0));
        assertThat(node.bodies.get(0)).contains("producer_id", "sequence");
    }

    @Test
    void exportsPartsInOrderFromAnyLiveReplica() throws IOException {
        long[] userIds = {0, 9_999, 10_000, 10_007, 70_000, 1L << 32, (1L << 53) + 1, Long.MAX_VALUE};
        StubNode broken = startNode(DISCONNECT);
        StubNode node = startNode(null);
        node.memberUrls = List.of(broken.getUrl());
        List<String> urls = List.of(broken.getUrl(), node.getUrl());
        ExportPlan plan = new ExportPlan(
                userIds.length,
                List.of(new ExportPlan.Part(0, 65_536L, urls), new ExportPlan.Part(65_536, null, urls)),
                List.of("b"),
                null,
                "0",
                IdType.INTEGER);
        node.handler = (exchange, body) -> {
            if (exchange.getRequestURI().getPath().endsWith("plan")) {
                StubNode.send(exchange, 200, Json.MAPPER.writeValueAsBytes(plan));
                return;
            }
            boolean isFirstPart = body.contains("to_id");
            Roaring64NavigableMap part = Roaring64NavigableMap.bitmapOf(LongStream.of(userIds)
                    .filter(id -> id < 65_536 == isFirstPart)
                    .toArray());
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            part.serializePortable(new DataOutputStream(bytes));
            StubNode.send(exchange, 200, bytes.toByteArray());
        };
        Export export = connect(node).export("a", QueryOptions.DEFAULT);

        ByteArrayOutputStream text = new ByteArrayOutputStream();
        assertThat(export.writeTo(text, ExportFormat.TEXT)).isEqualTo(userIds.length);

        assertThat(text.toString(StandardCharsets.US_ASCII)
                        .lines()
                        .mapToLong(Long::parseLong)
                        .toArray())
                .isEqualTo(userIds);
        assertThat(export.toBitmap().toArray()).isEqualTo(userIds);
        assertThat(broken.bodies).isNotEmpty();
        assertThat(export.getUnverifiedTags()).containsExactly("b");
    }

    @Test
    void repeatsAnOutdatedExport() throws IOException {
        ExportPlan plan = new ExportPlan(
                2,
                List.of(new ExportPlan.Part(0, 65_536L, List.of()), new ExportPlan.Part(65_536, null, List.of())),
                null,
                null,
                "7-8",
                IdType.INTEGER);
        AtomicInteger planCount = new AtomicInteger();
        StubNode node = startNode((exchange, body) -> {
            if (exchange.getRequestURI().getPath().endsWith("plan")) {
                planCount.incrementAndGet();
                StubNode.send(exchange, 200, Json.MAPPER.writeValueAsBytes(plan));
            } else if (planCount.get() == 1 && !body.contains("to_id") && body.contains("7-8")) {
                StubNode.send(
                        exchange,
                        409,
                        "{\"code\": \"conflict\", \"detail\": \"saved\"}".getBytes(StandardCharsets.UTF_8));
            } else {
                ByteArrayOutputStream bytes = new ByteArrayOutputStream();
                Roaring64NavigableMap.bitmapOf(planCount.get()).serializePortable(new DataOutputStream(bytes));
                StubNode.send(exchange, 200, bytes.toByteArray());
            }
        });
        Export export = connect(node).export("a", QueryOptions.DEFAULT);

        List<Long> userIds = new ArrayList<>();
        export.forEach(userIds::add);
        assertThat(userIds).containsExactly(2L, 2L);

        planCount.set(0);
        assertThat(export.toBitmap().toArray()).containsExactly(2);
    }

    @Test
    void streamsAnExportAndDetectsTruncation() throws IOException {
        byte[] content = "1\n".repeat(2_000_000).getBytes(StandardCharsets.US_ASCII);
        StubNode node = startNode((exchange, body) -> {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(content);
            exchange.getResponseBody().flush();
            if (body.contains("broken")) {
                throw new IOException("closes the connection without the last chunk");
            }
            if (body.contains("\"end_marker\":true") && !body.contains("proxied")) {
                exchange.getResponseBody().write("\tend of export\n".getBytes(StandardCharsets.US_ASCII));
            }
            exchange.close();
        });
        OrthantClient client = connect(node);

        try (InputStream complete = client.openExportStream("a", ExportFormat.TEXT, QueryOptions.DEFAULT);
                InputStream truncated = client.openExportStream("broken", ExportFormat.TEXT, QueryOptions.DEFAULT)) {
            assertThat(complete.readAllBytes()).isEqualTo(content);
            assertThatThrownBy(truncated::readAllBytes)
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("incomplete");
        }
        // A proxy can end a truncated response as if it were complete.
        try (InputStream proxied = client.openExportStream("proxied", ExportFormat.TEXT, QueryOptions.DEFAULT)) {
            assertThatThrownBy(proxied::readAllBytes).hasMessageContaining("lacks its end marker");
        }
    }

    @Test
    void detectsAnExportPartThatIsTruncatedAtAnyByte() throws IOException {
        ByteArrayOutputStream bitmap = new ByteArrayOutputStream();
        Roaring64NavigableMap.bitmapOf(1, 70_000, 1L << 40).serializePortable(new DataOutputStream(bitmap));
        byte[] plan = Json.MAPPER.writeValueAsBytes(
                new ExportPlan(3, List.of(new ExportPlan.Part(0, null, List.of())), null, null, "0", IdType.INTEGER));
        StubNode node = startNode(null);
        OrthantClient client = connect(node);
        for (int byteCount = 0; byteCount < bitmap.size(); byteCount++) {
            byte[] part = Arrays.copyOf(bitmap.toByteArray(), byteCount);
            node.handler = (exchange, body) -> StubNode.send(exchange, 200, body.contains("roaring64") ? part : plan);

            assertThatThrownBy(client.export("a", QueryOptions.DEFAULT)::toBitmap)
                    .hasMessageContaining("incomplete");
        }
    }

    @Test
    void abortsAnImportWhoseSourceFails() throws IOException {
        StubNode node = startNode(UPDATED);
        InputStream source = new InputStream() {
            private int readCount;

            @Override
            public int read() throws IOException {
                if (++readCount > 1_000_000) {
                    throw new IOException("bad sector");
                }
                return '1';
            }

            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                if (length > 0) {
                    buffer[offset] = (byte) read();
                }
                return Math.min(1, length);
            }
        };

        assertThatThrownBy(() -> connect(node).importData(ImportFormat.IDS, "a", false, source))
                .hasMessage("bad sector");
        assertThat(node.bodies).isEmpty();
    }

    @Test
    void streamsAnImportThroughAnotherNodeIfOneIsDown() throws IOException {
        StubNode down = startNode(UPDATED);
        StubNode node = startNode(UPDATED);
        OrthantClient client = connect(down, node);
        down.close();

        for (int index = 0; index < 4; index++) {
            client.importData(ImportFormat.IDS, "a", false, new ByteArrayInputStream(new byte[] {'7'}));
        }

        assertThat(node.bodies).containsExactly("7", "7", "7", "7");
    }

    @Test
    void refusesInvalidSettingsWithoutPrintingTheToken() {
        assertThatThrownBy(() -> OrthantClient.connect("localhost:7700")).hasMessageContaining("http://HOST:PORT");
        assertThatThrownBy(() -> OrthantClient.builder().token("secret\n")).hasMessageNotContaining("secret");
    }
}
