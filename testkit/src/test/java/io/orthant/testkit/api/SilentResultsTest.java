package io.orthant.testkit.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.server.ExpectedToFail;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests that succeed with another result than their author meant. Each test has its own tags and users. */
class SilentResultsTest {
    private static final HttpClient HTTP = HttpClient.newHttpClient();
    private static TestCluster cluster;
    private static ApiClient api;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.builder(directory).nodeCount(1).start();
        api = new ApiClient(HTTP, cluster.getUrl("n1"), null);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        HTTP.close();
        cluster.close();
    }

    @Test
    @ExpectedToFail(reason = "an import over HTTP appends by default", message = "expected: 0L.*but was: 1L")
    void changedAttributeRowLeavesNoUserInTwoTags() {
        api.post("/v1/import?format=csv&tag_columns=city", "user_id,city\n1,Paris\n")
                .expectSuccess();

        api.post("/v1/import?format=csv&tag_columns=city", "user_id,city\n1,Rome\n");

        assertThat(cluster.getClient().count("AT_LEAST(2, city:*)")).isZero();
    }

    @Test
    @ExpectedToFail(reason = "a replace expects one row per user", message = "expected: 0L.*but was: 1L")
    void replaceKeepsOnlyTheLastRowOfAUser() {
        api.post("/v1/import?format=csv&tag_columns=tier&mode=replace", "user_id,tier\n2,silver\n2,gold\n")
                .expectSuccess();

        assertThat(cluster.getClient().count("AT_LEAST(2, tier:*)")).isZero();
    }

    @Test
    @ExpectedToFail(reason = "only an import checks the tags of its removals", message = "to contain.*newsleter")
    void removalNamesAMisspelledTag() {
        assertThat(api.post("/v1/updates", "{'updates': [{'op': 'remove', 'tag': 'newsleter', 'user_ids': [3]}]}")
                        .getText())
                .contains("newsleter");
    }

    @Test
    @ExpectedToFail(reason = "tags in cells are text", message = "expected: 400.*but was: 200")
    void relativeDateInATagColumnIsRefused() {
        api.post("/v1/import?format=csv", "user_id,tag\n4,visited:{today}\n")
                .expectProblem(400, "invalid_request", "{today}");
    }

    @Test
    @ExpectedToFail(reason = "only a deletion ends a user", message = "expected: 0L.*but was: 1L")
    void userWhoHasLeftAReplacedTableIsNotCountedByNot() {
        String target = "/v1/import?format=csv&tag_columns=plan&mode=replace";
        api.post(target, "user_id,plan\n101,free\n102,paid\n").expectSuccess();

        api.post(target, "user_id,plan\n102,paid\n").expectSuccess();

        assertThat(api.post("/v1/count", "{'expression': 'NOT plan:paid', 'from_id': 100}")
                        .getJson()
                        .get("count")
                        .asLong())
                .isZero();
    }

    @Test
    @ExpectedToFail(reason = "a response above 256 KiB has no length", message = "transfer-encoding: chunked")
    void largeReportIsNotChunkedForHttp10() throws IOException {
        String rows = IntStream.range(0, 2000)
                .mapToObj(index -> "5,wide:%0200d\n".formatted(index))
                .collect(Collectors.joining("", "user_id,tag\n", ""));
        api.post("/v1/import?format=csv", rows).expectSuccess();
        URI url = URI.create(api.url());

        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream()
                    .write("GET /v1/breakdown?expression=ALL&prefix=wide:&format=csv HTTP/1.0\r\n\r\n".getBytes(UTF_8));

            assertThat(new String(socket.getInputStream().readNBytes(1000), UTF_8))
                    .doesNotContain("chunked");
        }
    }
}
