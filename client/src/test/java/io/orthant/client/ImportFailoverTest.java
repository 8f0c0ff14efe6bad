package io.orthant.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportParameters;
import io.orthant.client.api.TableColumns;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that cannot be hedged go to a node that answers. The client takes the nodes in turn, so two requests meet both. */
@Timeout(60)
class ImportFailoverTest extends StubNodeFixture {
    private static final ImportParameters PARAMETERS =
            new ImportParameters(ImportFormat.CSV, null, false, false, new TableColumns("uid", List.of("gender")));
    private static final StubNode.Handler HEALTHY = StubNode.respond(200, "{\"update_count\": 1}");
    private static final StubNode.Handler STARTING = StubNode.respond(503, """
            {"code": "range_unavailable", "detail": "starting",
             "failed_ranges": [{"from_id": 0, "to_id": null, "outcome": "rejected"}]}""");
    private static final int LARGE_BYTE_COUNT = 3 << 20;

    @ParameterizedTest
    @ValueSource(ints = {10, LARGE_BYTE_COUNT})
    void streamAvoidsANodeThatIsStarting(int byteCount) throws IOException {
        assertStreamsAvoid(STARTING, byteCount);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, LARGE_BYTE_COUNT})
    void streamAvoidsAPausedNode(int byteCount) throws IOException {
        assertStreamsAvoid(StubNode.PAUSED, byteCount);
    }

    @Test
    void smallStreamIsRepeatedAfterAnOverload() throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        StubNode node = startNode((exchange, body) -> (!body.isEmpty() && requestCount.getAndIncrement() == 0
                        ? StubNode.respond(429, "{\"code\": \"overloaded\", \"detail\": \"busy\"}")
                        : HEALTHY)
                .handle(exchange, body));

        connect(node).importData(PARAMETERS, new ByteArrayInputStream(new byte[10]));

        assertThat(node.bodies).map(String::length).containsExactly(10, 10);
    }

    @Test
    void commandAvoidsAPausedNode() throws IOException {
        StubNode healthy = startNode(HEALTHY);
        StubNode paused = startNode(StubNode.PAUSED);
        OrthantClient client = connect(OrthantClient.builder().discovery(false), healthy, paused);

        for (int index = 0; index < 3; index++) {
            client.post("/v1/admin/split", Map.of(), Map.class);
        }

        assertThat(healthy.bodies).hasSize(3);
        assertThat(paused.bodies).isEmpty();
    }

    private void assertStreamsAvoid(StubNode.Handler faultyHandler, int byteCount) throws IOException {
        StubNode healthy = startNode(HEALTHY);
        OrthantClient client = connect(OrthantClient.builder().discovery(false), healthy, startNode(faultyHandler));

        for (int index = 0; index < 3; index++) {
            client.importData(PARAMETERS, new ByteArrayInputStream(new byte[byteCount]));
        }

        assertThat(healthy.bodies).map(String::length).containsExactly(byteCount, byteCount, byteCount);
    }
}
