package io.orthant.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.ExportPlan;
import io.orthant.client.api.IdType;
import io.orthant.client.api.Json;
import io.orthant.client.api.QueryOptions;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

@Timeout(60)
class ExportTest extends StubNodeFixture {
    private static final String END_MARKER = "\tend of export\n";

    private final List<ExportPlan.Part> parts =
            new CopyOnWriteArrayList<>(List.of(new ExportPlan.Part(0, 65_536L, List.of())));

    @Test
    void plansAgainForEachRead() throws IOException {
        Export export = connect(startExporter(
                        IdType.INTEGER,
                        (exchange, body) ->
                                StubNode.send(exchange, 200, encodeBitmap(body.contains("from_id") ? 70_000 : 1))))
                .export("a", QueryOptions.DEFAULT);
        assertThat(export.toBitmap().toArray()).containsExactly(1);

        parts.add(new ExportPlan.Part(65_536, null, List.of()));

        assertThat(export.toBitmap().toArray()).containsExactly(1, 70_000);
    }

    @Test
    void decodesALargeSparsePartInPieces() throws IOException {
        long[] userIds = LongStream.range(0, 120_001).map(index -> index << 33).toArray();
        byte[] bitmap = encodeBitmap(userIds);
        LongStream.Builder exported = LongStream.builder();

        connect(startExporter(IdType.INTEGER, (exchange, body) -> StubNode.send(exchange, 200, bitmap)))
                .export("a", QueryOptions.DEFAULT)
                .forEachBitmap(piece -> {
                    assertThat(piece.getLongCardinality()).isLessThan(10_000);
                    piece.forEach(exported::add);
                });

        assertThat(exported.build().toArray()).isEqualTo(userIds);
    }

    @Test
    void readsALargeTextPartByWholeLines() throws IOException {
        List<String> userIds =
                IntStream.range(0, 300_000).mapToObj(index -> "jörg" + index).toList();
        Export export = connect(startExporter(
                        IdType.STRING, StubNode.respond(200, String.join("\n", userIds) + "\n" + END_MARKER)))
                .export("a", QueryOptions.DEFAULT);
        List<String> exported = new ArrayList<>();

        export.forEachString(exported::add);

        assertThat(exported).isEqualTo(userIds);
        assertThat(export.writeTo(new ByteArrayOutputStream(), ExportFormat.TEXT))
                .isEqualTo(userIds.size());
    }

    @Test
    void continuesPastItsTimeoutWhileBytesArrive() throws IOException {
        StubNode node = startExporter(IdType.STRING, (exchange, body) -> {
            exchange.sendResponseHeaders(200, 0);
            for (int index = 0; index < 60; index++) {
                exchange.getResponseBody().write("a\n".getBytes(StandardCharsets.UTF_8));
                exchange.getResponseBody().flush();
                Thread.sleep(50);
            }
            exchange.getResponseBody().write(END_MARKER.getBytes(StandardCharsets.UTF_8));
            exchange.close();
        });
        ClientOptions options = new ClientOptions(
                List.of(URI.create(node.getUrl())), null, null, Duration.ZERO, Duration.ZERO, true, false, true);
        ExportPlan plan = new ExportPlan(60, parts, null, null, "1", IdType.STRING);
        try (Dispatcher dispatcher = new Dispatcher(options)) {
            // The part's timeout is 2 s.
            Export export = new Export(dispatcher, "a", Duration.ofMillis(167), () -> plan, format -> null, () -> null);

            assertThat(export.writeTo(new ByteArrayOutputStream(), ExportFormat.TEXT))
                    .isEqualTo(60);
        }
    }

    @Test
    void streamGetsOnlyTheSecondPlanIfTheLastPartIsOutdated() throws IOException {
        parts.add(new ExportPlan.Part(65_536, 131_072L, List.of()));
        parts.add(new ExportPlan.Part(131_072, null, List.of()));
        ByteArrayOutputStream output = new ByteArrayOutputStream();

        exportWithOutdatedLastPart().writeTo(output, ExportFormat.TEXT);

        assertThat(output.toString(StandardCharsets.UTF_8))
                .isEqualTo("2-0\n".repeat(400_000) + "2-1\n".repeat(400_000) + "2-2\n".repeat(400_000));
    }

    @Test
    void exportThatCannotHoldBackItsPartsFailsWithoutRepeatingIds() throws IOException {
        parts.add(new ExportPlan.Part(65_536, 131_072L, List.of()));
        parts.add(new ExportPlan.Part(131_072, null, List.of()));
        Export export = exportWithOutdatedLastPart();
        ByteArrayOutputStream output = new ByteArrayOutputStream();

        String directory = System.setProperty("java.io.tmpdir", "/missing-directory");
        try {
            assertThatThrownBy(() -> export.writeTo(output, ExportFormat.TEXT)).hasMessageContaining("tag_incomplete");
        } finally {
            System.setProperty("java.io.tmpdir", directory);
        }

        assertThat(output.toString(StandardCharsets.UTF_8))
                .isEqualTo("1-0\n".repeat(400_000) + "1-1\n".repeat(400_000));
    }

    @ParameterizedTest
    @EnumSource(IdType.class)
    void streamAfterOutdatedPlansIsRepeatedIfItIsCut(IdType idType) throws IOException {
        AtomicInteger streamCount = new AtomicInteger();
        StubNode node = startExporter(idType, (exchange, body) -> {
            if (Json.MAPPER.readTree(body).hasNonNull("version")) {
                StubNode.respond(409, "{\"code\": \"conflict\", \"detail\": \"saved\"}")
                        .handle(exchange, body);
                return;
            }
            byte[] content = body.contains("roaring64")
                    ? encodeBitmap(1, 2)
                    : ("1\n2\n" + END_MARKER).getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, content.length);
            exchange.getResponseBody().write(content, 0, streamCount.getAndIncrement() == 0 ? 2 : content.length);
            exchange.getResponseBody().flush();
            exchange.close();
        });
        ByteArrayOutputStream output = new ByteArrayOutputStream();

        connect(node).export("a", QueryOptions.DEFAULT).writeTo(output, ExportFormat.TEXT);

        assertThat(output.toString(StandardCharsets.UTF_8)).isEqualTo("1\n2\n");
    }

    /** Each part has 1.6 MB of lines with the number of its plan and its own index. */
    private Export exportWithOutdatedLastPart() throws IOException {
        StubNode node = startExporter(IdType.STRING, (exchange, body) -> {
            JsonNode request = Json.MAPPER.readTree(body);
            String partId = request.path("version").asText() + "-"
                    + request.path("from_id").asLong() / 65_536;
            if (partId.equals("1-2")) {
                StubNode.respond(409, "{\"code\": \"conflict\", \"detail\": \"saved\"}")
                        .handle(exchange, body);
            } else {
                StubNode.respond(200, (partId + "\n").repeat(400_000) + END_MARKER)
                        .handle(exchange, body);
            }
        });
        return connect(node).export("a", QueryOptions.DEFAULT);
    }

    private StubNode startExporter(IdType idType, StubNode.Handler partHandler) throws IOException {
        AtomicInteger planCount = new AtomicInteger();
        return startNode((exchange, body) -> {
            if (exchange.getRequestURI().getPath().endsWith("plan")) {
                ExportPlan plan =
                        new ExportPlan(1, parts, null, null, String.valueOf(planCount.incrementAndGet()), idType);
                StubNode.send(exchange, 200, Json.MAPPER.writeValueAsBytes(plan));
            } else {
                partHandler.handle(exchange, body);
            }
        });
    }

    static byte[] encodeBitmap(long... userIds) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Roaring64NavigableMap.bitmapOf(userIds).serializePortable(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }
}
