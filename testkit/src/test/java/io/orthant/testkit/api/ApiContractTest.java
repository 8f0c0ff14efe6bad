package io.orthant.testkit.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import io.orthant.client.Export;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.QueryOptions;
import io.orthant.server.placement.cluster.Release;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** The documented requests and responses, on three node processes. Tests that write use their own tags and IDs. */
class ApiContractTest {
    private static final HttpClient HTTP = HttpClient.newHttpClient();
    private static TestCluster cluster;
    private static ApiClient writer;
    private static ApiClient api;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.builder(directory)
                .nodeCount(3)
                .withOptions(options -> options.withServerArguments(
                        index -> index == 0 ? List.of("--slow-query-threshold", "1ms") : List.of()))
                .start();
        writer = new ApiClient(HTTP, cluster.getUrl("n2"), null);
        api = new ApiClient(HTTP, cluster.getUrl("n3"), null);
        api.post("/v1/admin/split", "{'at_id': 65536}").expectJson("{}");
        writer.post("/v1/updates", """
                {'updates': [{'op': 'add', 'tag': 'a', 'user_ids': [1, 2, 70000, '9223372036854775807']},
                             {'op': 'add', 'tag': 'bought shoes', 'user_ids': [2, 3, 3, 70000]},
                             {'op': 'add', 'tag': 'age:18-24', 'user_ids': [1]},
                             {'op': 'add', 'tag': 'age:25-34', 'user_ids': [2, 3, 70000]},
                             {'op': 'remove', 'tag': 'age:25-34', 'user_ids': [3]}]}""").expectJson("{'update_count': 13}");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        HTTP.close();
        cluster.close();
    }

    @Test
    void countsAudiences() {
        api.post("/v1/count", "{'expression': 'a but not “bought shoes”'}").expectJson("{'count': 2}");
        api.post("/v1/count", "{'expression': 'a', 'from_id': 2, 'to_id': '70000'}")
                .expectJson("{'count': 1}");
        api.post("/v1/count", "{'expression': 'a', 'from_id': 2, 'to_id': 2}").expectJson("{'count': 0}");
        api.post("/v1/count", "{'expression': 'a OR typo', 'allow_unknown_tags': true}")
                .expectJson("{'count': 4, 'unknown_tags': ['typo']}");
        api.post("/v1/counts", "{'expressions': ['ANY(age:*)', 'AT_LEAST(2, age:*, a)', 'NOT a AND “bought shoes”']}")
                .expectJson("{'counts': [3, 3, 1]}");
        api.post("/v1/overlap", "{'expressions': ['a', '“bought shoes”']}").expectJson("{'counts': [[4, 2], [2, 3]]}");
    }

    @Test
    void breaksDownAndListsTags() {
        api.post("/v1/breakdown", "{'expression': 'a', 'prefix': 'age:', 'top': 1}")
                .expectJson("{'count': 4, 'tags': [{'tag': 'age:25-34', 'count': 2}]}");
        api.post("/v1/breakdown", "{'expression': 'a', 'tags': ['bought shoes', 'age:25-34']}")
                .expectJson(
                        "{'count': 4, 'tags': [{'tag': 'age:25-34', 'count': 2}, {'tag': 'bought shoes', 'count': 2}]}");
        api.get("/v1/tags?prefix=age:&limit=1")
                .expectJson("{'tags': [{'tag': 'age:18-24', 'count': 1}], 'next_tag': 'age:25-34'}");
        api.get("/v1/tags?prefix=age:&from_tag=age:25-34")
                .expectJson("{'tags': [{'tag': 'age:25-34', 'count': 2}], 'next_tag': null}");
    }

    @Test
    void pagesAndExportsUsers() throws IOException {
        api.post("/v1/users", "{'expression': 'a', 'limit': 2}").expectJson("{'user_ids': [1, 2], 'next_id': 70000}");
        api.post("/v1/users", "{'expression': 'a', 'from_id': 70000, 'limit': 1, 'ids_as_strings': true}")
                .expectJson("{'user_ids': ['70000'], 'next_id': '9223372036854775807'}");
        api.post("/v1/users", "{'expression': 'a', 'from_id': 9223372036854775807}")
                .expectJson("{'user_ids': ['9223372036854775807'], 'next_id': null}");
        assertThat(api.post("/v1/export", "{'expression': 'a'}").getText())
                .isEqualTo("1\n2\n70000\n9223372036854775807\n");
        assertThat(api.post("/v1/export", "{'expression': 'a', 'to_id': 3, 'end_marker': true}")
                        .getText())
                .isEqualTo("1\n2\n\tend of export\n");
        assertThat(api.post("/v1/export", "{'expression': 'a AND NOT a'}")
                        .expectSuccess()
                        .body())
                .isEmpty();
        byte[] bitmap = api.post("/v1/export", "{'expression': 'a', 'format': 'roaring64'}")
                .body();
        Roaring64NavigableMap exported = new Roaring64NavigableMap();
        exported.deserializePortable(new DataInputStream(new ByteArrayInputStream(bitmap)));
        assertThat(exported.toArray()).containsExactly(1, 2, 70000, Long.MAX_VALUE);
    }

    @Test
    void servesLargeLimitConcurrentlyAndInFull() {
        byte[] query = "{\"expression\": \"a\", \"limit\": 1000000}".getBytes(StandardCharsets.UTF_8);
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            Stream.generate(() -> CompletableFuture.supplyAsync(() -> api.send("POST", "/v1/users", query), clients))
                    .limit(32)
                    .toList()
                    .forEach(reply -> reply.join().expectSuccess());
        }
        String userIds = Arrays.toString(LongStream.range(1000, 6000).toArray());
        writer.post("/v1/updates", "{'updates': [{'op': 'add', 'tag': 'many', 'user_ids': " + userIds + "}]}")
                .expectSuccess();
        api.post("/v1/users", "{'expression': 'many', 'limit': 5000}")
                .expectJson("{'user_ids': " + userIds + ", 'next_id': null}");
    }

    @Test
    void exportsNoPartOfAnOutdatedPlan() {
        OrthantClient client = cluster.getClient();
        client.saveTag("exported", "a");
        JsonNode version = api.post("/v1/export/plan", "{'expression': 'exported'}")
                .getJson()
                .get("version");
        String part = "{'expression': 'exported', 'to_id': 65536, 'version': " + version + "}";
        Export export = client.export("exported", QueryOptions.DEFAULT);
        assertThat(api.post("/v1/export", part).getText()).isEqualTo("1\n2\n");

        client.saveTag("exported", "ANY(age:*)");
        api.post("/v1/export", part).expectProblem(409, "conflict", "exported");
        api.post("/v1/export", "{'expression': 'a', 'version': 'x'}").expectProblem(400, "invalid_request", "version");
        List<Long> userIds = new ArrayList<>();
        export.forEach(userIds::add);
        assertThat(userIds).containsExactly(1L, 2L, 70000L);
        client.dropTag("exported");
    }

    @Test
    void exportsPartsOfPlanFromTheirReplicas() {
        StringBuilder userIds = new StringBuilder();
        for (JsonNode part : api.post("/v1/export/plan", "{'expression': 'ANY(age:*)'}")
                .getJson()
                .get("parts")) {
            String query = "{'expression': 'ANY(age:*)', 'from_id': %s, 'to_id': %s}"
                    .formatted(part.get("from_id"), part.get("to_id"));
            userIds.append(new ApiClient(HTTP, part.at("/urls/0").asText(), null)
                    .post("/v1/export", query)
                    .getText());
        }
        assertThat(userIds).hasToString("1\n2\n70000\n");
    }

    @Test
    void reportsInvalidQueries() {
        JsonNode problem = api.post("/v1/count", "{'expression': 'a AND )'}")
                .expectProblem(400, "invalid_expression", "position 7")
                .getJson();
        assertThat(problem.get("position").asInt()).isEqualTo(7);
        api.post("/v1/count", "{'expression': 'age:18-25'}").expectProblem(400, "unknown_tag", "age:18-24");
        api.post("/v1/export", "{'expression': 'ANY(none*)'}").expectProblem(400, "unknown_tag", "none");
        api.post("/v1/count", "{}").expectProblem(400, "invalid_request", "\"expression\" is required");
        api.post("/v1/count", "{'expression': '" + "(".repeat(65) + "'}").expectProblem(413, "limit_exceeded", "64");
        api.post("/v1/users", "{'expression': 'a', 'limit': 1000001}").expectProblem(413, "limit_exceeded", "1000000");
        api.post("/v1/breakdown", "{'expression': 'a', 'prefix': 'a', 'tags': []}")
                .expectProblem(400, "invalid_request", "not both");
        api.get("/v1/updates").expectProblem(405, "invalid_request", "POST");
        api.get("/v2/count").expectProblem(404, "not_found", "/v2/count");
    }

    @Test
    void invalidWriteChangesNothing() {
        String valid = "{'op': 'add', 'tag': 'never', 'user_ids': [1]}";
        writer.post("/v1/updates", "{'updates': [" + valid + ", {'op': 'add', 'tag': 'x', 'user_ids': [-1]}]}")
                .expectProblem(400, "invalid_request", "updates[1].user_ids[0]");
        writer.post("/v1/updates", "{'updates': [" + valid + "], 'sequence': 1}")
                .expectProblem(400, "invalid_request", "producer_id");
        writer.post("/v1/import?format=csv", "user_id,tag\n1,never\n1.5,never\n")
                .expectProblem(400, "invalid_request", "line 3");
        writer.post("/v1/import?format=xml", "").expectProblem(400, "invalid_request", "roaring32");
        writer.post("/v1/tags/save", "{'tag': 'never', 'expression': 'typo'}")
                .expectProblem(400, "unknown_tag", "typo");
        writer.post("/v1/tags/save", "{'tag': 'never', 'expression': '('}")
                .expectProblem(400, "invalid_expression", "position 2");
        api.post("/v1/count", "{'expression': 'never'}").expectProblem(400, "unknown_tag", "never");
    }

    @Test
    void savesOnlyOnceIfAbsent() {
        String save =
                "{'tag': 'created', 'expression': '%s', 'if_absent': true, 'producer_id': 'creator', 'sequence': %d}";
        writer.post("/v1/tags/save", save.formatted("NOT ALL", 1)).expectJson("{'count': 0}");
        api.post("/v1/tags/save", save.formatted("NOT ALL", 1)).expectJson("{'count': 0}");
        api.post("/v1/tags/save", save.formatted("ALL", 2)).expectProblem(409, "conflict", "if_absent");
        api.post("/v1/count", "{'expression': 'created'}").expectJson("{'count': 0}");
        writer.post("/v1/tags/drop", "{'tag': 'created'}").expectJson("{'dropped_count': 1}");
    }

    @Test
    void deduplicatesByProducerSequence() {
        String update =
                "{'updates': [{'op': '%s', 'tag': 'once', 'user_ids': [100]}], 'producer_id': 'p', 'sequence': %d}";
        writer.post("/v1/updates", update.formatted("add", 1)).expectJson("{'update_count': 1}");
        api.post("/v1/updates", update.formatted("add", 1)).expectJson("{'update_count': 1}");
        writer.post("/v1/updates", update.formatted("remove", 2)).expectJson("{'update_count': 1}");
        api.post("/v1/updates", update.formatted("add", 1)).expectProblem(409, "conflict", "sequence");
        api.post("/v1/count", "{'expression': 'once'}").expectJson("{'count': 0}");
        writer.post("/v1/updates", "{'updates': []}").expectJson("{'update_count': 0}");
    }

    @Test
    void sendsIdsThatJavaScriptWouldRoundAsStrings() {
        String userIds = "[9007199254740991, 9007199254740992, 9223372036854775807]";
        writer.post("/v1/updates", "{'updates': [{'op': 'add', 'tag': 'wide', 'user_ids': " + userIds + "}]}")
                .expectSuccess();

        api.post("/v1/users", "{'expression': 'wide', 'limit': 2}")
                .expectJson("{'user_ids': [9007199254740991, '9007199254740992'], 'next_id': '9223372036854775807'}");
        api.post("/v1/users", "{'expression': 'wide', 'ids_as_strings': false}")
                .expectJson("{'user_ids': " + userIds + ", 'next_id': null}");
        assertThat(api.post("/v1/export/plan", "{'expression': 'wide', 'from_id': 9007199254740993}")
                        .getText())
                .contains("\"from_id\":\"9007199254740993\"");
        assertThat(cluster.getClient()
                        .listUsers("wide", 9, QueryOptions.DEFAULT.withInterval(1L << 53, Long.MAX_VALUE))
                        .userIds())
                .containsExactly(1L << 53);

        writer.post("/v1/users/delete", "{'user_ids': " + userIds + "}").expectSuccess();
        writer.post("/v1/tags/drop", "{'tag': 'wide'}").expectSuccess();
    }

    @Test
    void importsSavesDeletesAndDrops() {
        writer.post("/v1/import?format=csv", "user_id,tag\n200,caf\u00e9\n201,caf\u00e9\n")
                .expectJson("{'update_count': 2}");
        RoaringBitmap bitmap = RoaringBitmap.bitmapOf(201, 202, 80000);
        ByteBuffer bytes = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
        bitmap.serialize(bytes);
        writer.send("POST", "/v1/import?tag=cafe%CC%81&format=roaring32&mode=replace&id_column=user_id", bytes.array())
                .expectJson("{'update_count': 3}");
        writer.post("/v1/tags/save", "{'tag': 'saved', 'expression': 'caf\u00e9'}")
                .expectJson("{'count': 3}");
        writer.post("/v1/users/delete", "{'user_ids': [202]}").expectJson("{'deleted_count': 1, 'unknown_count': 0}");
        String addition = "{'updates': [{'op': 'add', 'tag': 'late', 'user_ids': [202, 203, 204]}]}";
        writer.post("/v1/users/delete", "{'user_ids': [202, 203], 'suppress': true}")
                .expectJson("{'deleted_count': 0, 'unknown_count': 2}");
        writer.post("/v1/users/delete", "{'user_ids': [204], 'suppress': 1}")
                .expectProblem(400, "invalid_request", "suppress");
        writer.post("/v1/users/unsuppress", "{'user_ids': [202, -1]}")
                .expectProblem(400, "invalid_request", "user_ids[1]");
        writer.post("/v1/users/delete", "{'user_ids': [202]}").expectJson("{'deleted_count': 0, 'unknown_count': 1}");
        writer.post("/v1/updates", addition).expectJson("{'update_count': 3}");
        api.post("/v1/users", "{'expression': 'late'}").expectJson("{'user_ids': [204], 'next_id': null}");
        writer.post("/v1/users/unsuppress", "{'user_ids': [203, 204]}")
                .expectJson("{'unsuppressed_count': 1, 'unknown_count': 1}");
        writer.post("/v1/updates", addition).expectJson("{'update_count': 3}");
        api.post("/v1/users", "{'expression': 'late'}").expectJson("{'user_ids': [203, 204], 'next_id': null}");
        writer.post("/v1/updates", "{'updates': [{'op': 'delete', 'tag': 'late', 'user_ids': [203]}]}")
                .expectProblem(400, "invalid_request", "takes no");
        writer.post(
                        "/v1/updates",
                        "{'updates': [{'op': 'remove', 'tag': 'late', 'user_ids': [203], 'suppress': true}]}")
                .expectProblem(400, "invalid_request", "needs op");
        writer.post("/v1/updates", "{'updates': [{'op': 'delete', 'user_ids': [204]}]}")
                .expectJson("{'update_count': 1, 'deletions': {'deleted_count': 1, 'unknown_count': 0}}");
        api.post("/v1/users", "{'expression': 'late'}").expectJson("{'user_ids': [203], 'next_id': null}");
        writer.post("/v1/tags/drop", "{'tag': 'late'}").expectJson("{'dropped_count': 1}");
        writer.post("/v1/tags/drop", "{'tag': 'caf\u00e9'}").expectJson("{'dropped_count': 1}");
        for (int day = 1; day <= 4; day++) {
            writer.post("/v1/tags/save", "{'tag': 'old:" + day + "', 'expression': 'NOT ALL'}")
                    .expectJson("{'count': 0}");
        }
        writer.post("/v1/tags/drop", "{'prefix': ''}").expectProblem(400, "invalid_request", "empty prefix");
        writer.post("/v1/tags/drop", "{'prefix': 'old:', 'tag': 'old:1'}")
                .expectProblem(400, "invalid_request", "exactly one");
        writer.post("/v1/tags/drop", "{'tags': ['old:1', '']}").expectProblem(400, "invalid_request", "tags[1]");
        writer.post("/v1/tags/drop", "{'tags': ['old:1', 'old:1', 'old:9']}").expectJson("{'dropped_count': 1}");
        writer.post("/v1/tags/drop", "{'prefix': 'old:'}").expectJson("{'dropped_count': 3}");
        writer.post("/v1/tags/drop", "{'tag': 'old:2'}").expectJson("{'dropped_count': 0}");
        api.post("/v1/users", "{'expression': 'saved'}").expectJson("{'user_ids': [201, 80000], 'next_id': null}");
        api.post("/v1/count", "{'expression': 'caf\u00e9'}").expectProblem(400, "unknown_tag", "caf\u00e9");
    }

    @Test
    void setsListsAndDeletesRetentionRules() {
        String path = "/v1/admin/retention";
        api.post(path, "{'prefix': 'day:', 'max_idle_seconds': 7776000}").expectJson("{}");
        api.post(path, "{'prefix': 'day:all', 'max_idle_seconds': 31536000000}").expectJson("{}");
        api.post(path, "{'prefix': '', 'max_idle_seconds': 60}").expectProblem(400, "invalid_request", "empty prefix");
        api.post(path, "{'max_idle_seconds': 60}").expectProblem(400, "invalid_request", "prefix");
        api.post(path, "{'prefix': 'day:', 'max_idle_second': 60}")
                .expectProblem(400, "invalid_request", "did you mean");
        for (String seconds : List.of("0", "-1", "1.5", "'90d'")) {
            api.post(path, "{'prefix': 'day:', 'max_idle_seconds': " + seconds + "}")
                    .expectProblem(400, "invalid_request", "max_idle_seconds");
        }
        api.get(path)
                .expectJson("{'rules': [{'prefix': 'day:', 'max_idle_seconds': 7776000},"
                        + " {'prefix': 'day:all', 'max_idle_seconds': 31536000000}]}");
        api.post(path, "{'prefix': 'day:', 'max_idle_seconds': null}").expectJson("{}");
        api.post(path, "{'prefix': 'day:all'}").expectJson("{}");
        api.get(path).expectJson("{'rules': []}");
    }

    @Test
    void describesAndAdministersCluster() {
        JsonNode range = api.get("/v1/ranges?ids_as_strings=true")
                .expectSuccess()
                .getJson()
                .at("/ranges/0");
        assertThat(range.get("to_id").textValue()).isEqualTo("65536");
        assertThat(range.get("replicas")).hasSize(3);
        assertThat(api.get("/v1/nodes").getJson().findValuesAsText("http_url")).isEqualTo(cluster.getUrls());
        assertThat(api.get("/v1/nodes").getJson().findValuesAsText("version")).containsOnly(Release.CURRENT_VERSION);
        api.get("/v1/admin/safe-to-stop?node_id=n1").expectSuccess();
        api.post("/v1/admin/split", "{'at_id': 65536}").expectJson("{}");
        api.post("/v1/admin/split", "{'at_id': 5}").expectProblem(400, "invalid_request", "5");
        api.post("/v1/admin/move", "{'range_id': '0', 'from_node': 'n1', 'to_node': 'n9'}")
                .expectProblem(400, "invalid_request", "n9");
        api.post("/v1/admin/init", "{'node_count': 3}").expectProblem(409, "conflict", "");
        api.post("/v1/admin/tokens", "{'name': 'x', 'roles': ['count']}")
                .expectProblem(409, "conflict", "authentication");
        api.post("/v1/admin/backup", "{'name': 'first'}").expectSuccess();
        api.post("/v1/admin/backup/verify", "{'name': 'first'}").expectSuccess();
        assertThat(api.post("/v1/admin/backup/list", "{}").getJson().findValuesAsText("name"))
                .containsExactly("first");
        api.post("/v1/admin/backup/schedule", "{'keep_count': 3}")
                .expectProblem(400, "invalid_request", "interval_seconds");
        api.post("/v1/admin/backup/schedule", "{}").expectJson("{}");
        api.post("/v1/admin/restore/abandon", "{}").expectJson("{'outcome': 'no_restore'}");
    }

    @Test
    void logsSlowQueries() {
        ApiClient logged = new ApiClient(HTTP, cluster.getUrl("n1"), null);
        Path logFile = cluster.getLauncher().getLogFile("n1");
        Waits.waitUntil("the query is in the log", Duration.ofSeconds(60), () -> {
            logged.post("/v1/breakdown", "{'expression': 'a\\nOR a'}").expectSuccess();
            return contentOf(logFile.toFile()).matches("(?s).*SlowQuery - POST /v1/breakdown took .*a\\\\nOR a.*");
        });
    }

    @Test
    void reportsTheStagesOfCountsAndUpdates() {
        ApiClient logged = new ApiClient(HTTP, cluster.getUrl("n1"), null);
        Path logFile = cluster.getLauncher().getLogFile("n1");
        Waits.waitUntil("the update is in the log", Duration.ofSeconds(60), () -> {
            logged.post("/v1/updates", "{'updates': [{'op': 'add', 'tag': 'a', 'user_ids': [1]}]}")
                    .expectSuccess();
            return contentOf(logFile.toFile())
                    .lines()
                    .anyMatch(line ->
                            line.matches(".*POST /v1/updates took .* stages_ms=receive:.*,replication:.*,response:.*"));
        });
        logged.post("/v1/count", "{'expression': 'a'}").expectSuccess();
        Waits.waitUntil(
                "the count is in the metrics",
                Duration.ofSeconds(60),
                () -> logged.get("/metrics")
                        .getText()
                        .contains("orthant_stage_seconds_count{endpoint=\"POST /v1/count\",stage=\"evaluation\"}"));
    }

    @Test
    void servesProbesMetricsAndConsole() {
        api.get("/healthz").expectJson("{}");
        api.get("/readyz").expectJson("{}");
        api.get("/readyz/voters").expectJson("{}");
        assertThat(api.get("/metrics").getText())
                .contains("orthant_http_requests_seconds_count{endpoint=\"GET /healthz\",outcome=\"succeeded\"}");
        assertThat(api.get("/").getText()).contains("console/main.js");
        api.get("/console/main.js").expectSuccess();
        api.get("/openapi.yaml").expectSuccess();
        api.get("/console/missing.js").expectProblem(404, "not_found", "missing.js");
    }
}
