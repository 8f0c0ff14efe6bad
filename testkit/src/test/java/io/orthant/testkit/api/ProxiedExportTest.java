package io.orthant.testkit.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.api.Update;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sends the requests of a proxy that speaks HTTP/1.1 to the node and HTTP/1.0 to its client, and so removes the chunks. */
class ProxiedExportTest {
    private static final String RAW_EXPORT = "{\"expression\": \"a\"}";

    @AutoClose
    static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.builder(directory).nodeCount(1).start();
        cluster.getClient().update(List.of(Update.add("a", 1, 70_000)));
    }

    @Test
    void needsTheEndMarkerIfAProxyNamesHttp10() throws Exception {
        for (String via : List.of("1.0 outer", "1.1 outer, HTTP/1.0 inner")) {
            assertThat(sendExport(RAW_EXPORT, "Via", via).body()).contains("invalid_request", "end_marker");
            assertThat(sendExport("{\"expression\": \"a\", \"end_marker\": true}", "Via", via)
                            .body())
                    .isEqualTo("1\n70000\n\tend of export\n");
        }
        assertThat(sendExport(RAW_EXPORT, "Via", "1.1 proxy (squid/1.0 beta)").body())
                .isEqualTo("1\n70000\n");
    }

    @Test
    @ExpectedToFail(
            value = "the node cannot see a proxy that omits Via, and a stream has no length",
            withExceptions = AssertionError.class)
    void truncationIsDetectableBehindAProxyWithoutVia() throws Exception {
        HttpResponse<String> response = sendExport(RAW_EXPORT, "Accept", "*/*");

        // In HTTP/1.0, only this header tells "1\n" from "1\n70000\n" that was cut short.
        assertThat(response.statusCode() != 200
                        || response.headers().firstValue("Content-Length").isPresent())
                .isTrue();
    }

    private static HttpResponse<String> sendExport(String body, String headerName, String headerValue)
            throws IOException, InterruptedException {
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            HttpRequest request = HttpRequest.newBuilder(
                            URI.create(cluster.getUrls().getFirst() + "/v1/export"))
                    .headers("Content-Type", "application/json", headerName, headerValue)
                    .POST(HttpRequest.BodyPublishers.ofString(body))
                    .build();
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }
}
