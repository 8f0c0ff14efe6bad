package io.orthant.testkit.limits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The limits of the HTTP server that follow the heap, on a real node with 256 MiB. */
class HttpLimitsTest {
    private static final int MAX_CONNECTION_COUNT = 8 * 256;
    private static final int MAX_BODY_BYTES = (256 << 20) / 8;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path directory;

    @AutoClose
    static TestCluster cluster;

    @BeforeAll
    static void startNode() throws IOException {
        cluster = TestCluster.builder(directory)
                .nodeCount(1)
                .withOptions(options -> options.withHeap("256m"))
                .start();
    }

    @Test
    void closesConnectionsAboveEightPerMebibyteOfHeap() throws IOException {
        URI url = URI.create(cluster.getUrl("n1"));
        List<Socket> sockets = new ArrayList<>();
        int answerCount = 0;
        try {
            while (sockets.size() < MAX_CONNECTION_COUNT + 50) {
                sockets.add(new Socket(url.getHost(), url.getPort()));
                answerCount += isAnswered(sockets.getLast()) ? 1 : 0;
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }

        // The cluster's own client holds a few connections.
        assertThat(answerCount).isBetween(MAX_CONNECTION_COUNT - 50, MAX_CONNECTION_COUNT);
        cluster.awaitReadiness();
    }

    @Test
    void refusesABodyAboveAnEighthOfTheHeap() throws InterruptedException {
        byte[] body = CheckedRequest.encodePaddedJson(Map.of("user_ids", List.of(1)), MAX_BODY_BYTES + 1);

        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            assertThat(CheckedRequest.expectLimitExceeded("one byte too many", "/v1/users/delete", body)
                            .trySend(client, cluster.getUrl("n1")))
                    .isTrue();
        }
    }

    private static boolean isAnswered(Socket socket) throws IOException {
        try {
            socket.getOutputStream().write("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
            return socket.getInputStream().read() >= 0;
        } catch (SocketException e) {
            return false;
        }
    }
}
