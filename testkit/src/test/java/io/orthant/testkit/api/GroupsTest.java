package io.orthant.testkit.api;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.Group;
import io.orthant.client.api.Json;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.SmallAudienceException;
import io.orthant.server.ExpectedToFail;
import io.orthant.server.security.Principal;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limits of groups, on every operation of the API. The cluster has two ranges, TLS and tokens. */
class GroupsTest {
    /** In the name of everything that the group "team" may not read, and in no request of {@link #READS}. */
    private static final String HIDDEN = "hidden";

    private static final int MIN_SIZE = 10;

    /** The size of {@code team/few}. The value of each of its users has these digits too, and no other number does. */
    private static final int FEW_COUNT = 7;

    /**
     * Requests of each operation that reads tags or definitions. {@code %s} stands for an expression. Those without one select as much
     * as they can.
     */
    private static final Map<String, List<String>> READS = Map.ofEntries(
            entry("POST /v1/count", List.of("{'expression': '%s'}", "{'expression': '%s', 'format': 'csv'}")),
            entry("GET /v1/count", List.of("expression=%s")),
            entry("POST /v1/counts", List.of("{'expressions': ['ALL', '%s']}")),
            entry("GET /v1/counts", List.of("expressions=ALL&expressions=%s&format=csv")),
            entry("POST /v1/overlap", List.of("{'expressions': ['ALL', '%s']}")),
            entry("GET /v1/overlap", List.of("expressions=ALL&expressions=%s&format=csv")),
            entry(
                    "POST /v1/breakdown",
                    List.of(
                            "{'expression': '%s'}",
                            "{'expression': 'ALL', 'top': 2}",
                            "{'expression': 'ALL', 'prefix': 'team'}",
                            "{'expression': 'ALL', 'base': '%s', 'sort': 'index'}")),
            entry("GET /v1/breakdown", List.of("expression=%s&sort=index&format=csv")),
            entry(
                    "POST /v1/aggregate",
                    List.of(
                            "{'expression': '%s', 'value': 'team/spend'}",
                            "{'expression': 'ALL', 'value': 'team/spend', 'bounds': [5]}",
                            "{'expression': 'ALL', 'value': 'SUM(team/few)'}")),
            entry("GET /v1/aggregate", List.of("expression=%s&value=team/spend&format=csv")),
            entry(
                    "POST /v1/crosstab",
                    List.of(
                            "{'expression': '%s', 'dimensions': ['*', '*'], 'value': 'team/spend'}",
                            "{'expression': 'ALL', 'dimensions': ['*', '%s']}")),
            entry("GET /v1/crosstab", List.of("expression=%s&dimensions=*&dimensions=*&value=team/spend&format=csv")),
            entry("POST /v1/users/lookup", List.of("{'user_id': 0}", "{'user_id': 0, 'expression': '%s'}")),
            entry("POST /v1/explain", List.of("{'expression': '%s'}")),
            entry("POST /v1/users", List.of("{'expression': '%s'}")),
            entry("POST /v1/export", List.of("{'expression': '%s'}")),
            entry("POST /v1/export/plan", List.of("{'expression': '%s'}")),
            entry("POST /v1/tags/save", List.of("{'tag': 'own/saved', 'expression': '%s'}")),
            entry("POST /v1/definitions", List.of("{'name': 'own/defined', 'expression': '%s'}")),
            entry("POST /v1/definitions/delete", List.of("{'name': 'own/used'}", "{'name': 'own/hidde'}")),
            entry("GET /v1/definitions", List.of("")),
            entry("GET /v1/tags", List.of("", "limit=1", "prefix=team", "from_tag=h")));

    /** Only their prefixes of writes limit these; see {@link #writesOnlyItsPrefixes}. */
    private static final Set<String> WRITES = Set.of(
            "POST /v1/updates",
            "POST /v1/streams",
            "POST /v1/import",
            "POST /v1/tags/drop",
            "POST /v1/users/delete",
            "POST /v1/users/unsuppress");

    private static final Set<String> WITHOUT_TAGS = Set.of(
            "GET /v1/identity",
            "GET /v1/cluster",
            "GET /v1/nodes",
            "GET /v1/ranges",
            "GET /v1/time-zone",
            "GET /metrics",
            "POST /v1/users/unknown");

    private static TestCluster cluster;
    private static HttpClient http;
    private static ApiClient admin;
    private static ApiClient team;
    private static ApiClient limited;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.builder(directory)
                .nodeCount(1)
                .withOptions(LocalClusterOptions::withSecurity)
                .start();
        Path securityDirectory = cluster.getLauncher().getSecurityDirectory();
        http = HttpClient.newBuilder()
                .sslContext(SecurityTest.createContext(securityDirectory, null))
                .build();
        admin = new ApiClient(
                http,
                cluster.getUrl("n1"),
                Files.readString(securityDirectory.resolve("admin-token")).strip());
        admin.post("/v1/admin/split", "{'at_id': 65536}").expectSuccess();
        Map.of(
                        "team/all",
                        40,
                        "team/few",
                        FEW_COUNT,
                        "team/fewer",
                        2,
                        "team/d:1",
                        20,
                        "team/d:2",
                        30,
                        "geo:FR",
                        20,
                        "hidden",
                        40,
                        "team-hidden",
                        40,
                        "team1/a:1",
                        20,
                        "team01/a:1",
                        40)
                .forEach((tag, count) -> update("add", tag, count, ""));
        update(
                "put",
                "team/spend",
                40,
                ", 'values': "
                        + IntStream.range(0, 40)
                                .mapToObj(index -> index < FEW_COUNT ? 7 : 0)
                                .toList());
        Map.of("team/fans", "team/all", "own/used", "team/all", "team/indirect", "ANY(team*)", "team/pattern", "hidden")
                .forEach(GroupsTest::define);
        define("hidden-definition", "@own/used");
        define("own/hidden", "hidden");
        define("team/nested", "@hidden-definition");
        team = createMember(
                "team",
                "'roles': ['export', 'write'], 'read_prefixes': ['team/', 'geo:'], 'write_prefixes': ['own/', 'shared/']");
        limited = createMember(
                "limited",
                "'roles': ['export', 'write'], 'read_prefixes': ['team/'], 'write_prefixes': ['own/'], 'min_audience_size': "
                        + MIN_SIZE);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        http.close();
        cluster.close();
    }

    /** A new operation fails this test until it has requests that the other tests send. */
    @Test
    void coversEveryOperationThatAMemberCanCall() {
        assertThat(OpenApi.listOperations())
                .filteredOn(operation -> !Set.of("", "admin").contains(operation.getRole()))
                .map(OpenApi.Operation::getName)
                .containsExactlyInAnyOrderElementsOf(Stream.of(READS.keySet(), WRITES, WITHOUT_TAGS)
                        .flatMap(Set::stream)
                        .toList());
    }

    @Test
    void noResponseNamesAnUnreadableTagOrDefinition() {
        // The misspelled names are one edit away from "team-hidden" and "hidden-definition".
        for (String expression : List.of(
                "team/all",
                "team/hidde",
                "@team/indirect",
                "@team/pattern",
                "@team/nested",
                "@hidde-definition",
                "@own/hidde")) {
            sendReads(
                    team,
                    expression,
                    (request, reply) -> assertThat(reply.getText()).as(request).doesNotContain(HIDDEN));
        }
        sendReads(
                team,
                "team/all",
                (request, reply) -> assertThat(reply.status())
                        .as(request + reply.getText())
                        .isEqualTo(request.contains("own/used") ? 409 : request.contains("own/hidde") ? 404 : 200));
        WITHOUT_TAGS.forEach(operation -> assertThat(
                        send(team, operation, operation.startsWith("GET") ? "" : "{'user_ids': [0]}")
                                .expectSuccess()
                                .getText())
                .doesNotContain(HIDDEN));
        admin.post("/v1/count", "{'expression': 'team/hidde'}").expectProblem(400, "unknown_tag", "team-hidden");
        team.post("/v1/count", "{'expression': 'team/al'}").expectProblem(400, "unknown_tag", "team/all");
    }

    @Test
    void refusesEveryExpressionThatCouldReadAnotherTagAlsoAfterOthersHaveCountedIt() {
        for (String expression : List.of(
                "hidden",
                "absent",
                "team/all AND NOT hidden",
                "ANY(*)",
                "ANY(team*)",
                "ANY(ge TO gz)",
                "SUM(team/spend, hidden) > 0",
                "AT_LEAST(1, geo*)")) {
            for (int repetition = 0; repetition < 3; repetition++) {
                admin.post("/v1/count", "{'expression': '" + expression + "', 'allow_unknown_tags': true}")
                        .expectSuccess();
            }
            sendReads(team, expression, (request, reply) -> {
                if (request.contains("%s")) {
                    reply.expectProblem(403, "forbidden", "read only the tag prefixes");
                }
            });
        }
        team.post("/v1/breakdown", "{'expression': 'ALL', 'tags': ['hidden']}")
                .expectProblem(403, "forbidden", "hidden");
        team.post("/v1/aggregate", "{'expression': 'ALL', 'value': 'hidden'}")
                .expectProblem(403, "forbidden", "hidden");
        team.post("/v1/crosstab", "{'expression': 'ALL', 'dimensions': ['*', '*'], 'value': 'SUM(*)'}")
                .expectProblem(403, "forbidden", "the pattern");
        team.post("/v1/count", "{'expression': '@team/indirect'}")
                .expectProblem(400, "invalid_expression", "unknown definition");
        team.post("/v1/count", "{'expression': 'ANY(team/d:1 TO team/d:2) AND ANY(team/*) AND @team/fans'}")
                .expectJson("{'count': 30}");
    }

    @Test
    void refusesATagRangeWhoseNumbersCouldLeaveThePrefix() {
        String query = "{'expression': 'ANY(team1/a:1 TO team1/a:2)'}";
        admin.post("/v1/count", query).expectJson("{'count': 20}");
        createMember("numbered", "'roles': ['count'], 'read_prefixes': ['team1/']")
                .post("/v1/count", query)
                .expectProblem(403, "forbidden", "first digit");
    }

    @Test
    void listsExactlyTheReadableTagsAcrossPrefixesAndPages() {
        ApiClient reader = createMember(
                "reader", "'roles': ['export'], 'read_prefixes': ['team/f', 'geo:', 'team/few', 'absent/']");
        List<String> expected = List.of("geo:FR", "team/few", "team/fewer");
        List<String> listed = new ArrayList<>();
        for (String next = ""; next != null; ) {
            JsonNode page = reader.get("/v1/tags?limit=1&from_tag=" + next).getJson();
            listed.addAll(page.findValuesAsText("tag"));
            next = page.get("next_tag").textValue();
        }
        assertThat(listed).isEqualTo(expected);
        assertThat(reader.post("/v1/users/lookup", "{'user_id': 0}").getJson().findValuesAsText("tag"))
                .isEqualTo(expected);
        assertThat(reader.post("/v1/breakdown", "{'expression': 'ALL', 'top': 2}")
                        .getJson()
                        .findValuesAsText("tag"))
                .containsExactly("geo:FR", "team/few");
        reader.get("/v1/tags?prefix=hidden").expectJson("{'tags': [], 'next_tag': null}");
        assertThat(team.get("/v1/definitions?prefix=team").getJson().findValuesAsText("name"))
                .containsExactly("team/fans");
    }

    @Test
    void writesOnlyItsPrefixes() {
        String add = "'updates': [{'op': 'add', 'tag': '%s', 'user_ids': [0]}]";
        Map<String, String> requests = Map.of(
                "POST /v1/updates", "{" + add.formatted("team/all") + "}",
                "POST /v1/streams", "{'changes': [{'op': 'read', 'stream': 's'}], " + add.formatted("team/all") + "}",
                "POST /v1/tags/drop", "{'prefix': 'own'}",
                "POST /v1/users/delete", "{'user_ids': [0]}",
                "POST /v1/users/unsuppress", "{'user_ids': [0]}",
                "POST /v1/import", "0");
        assertThat(requests.keySet()).isEqualTo(WRITES);
        requests.forEach(
                (operation, body) -> send(team, operation.replace("import", "import?format=ids&tag=team/all"), body)
                        .expectProblem(403, "forbidden", "limited to the tag prefix"));
        team.post("/v1/updates", "{" + add.formatted("shared/new") + "}").expectSuccess();
        team.post("/v1/tags/drop", "{'tag': 'shared/new'}").expectJson("{'dropped_count': 1}");
    }

    @Test
    void overflowsNameUsersOnlyToATokenThatMayExportThemAll() {
        ApiClient writer =
                createMember("writer", "'roles': ['write'], 'read_prefixes': ['team/'], 'write_prefixes': ['own/']");
        writer.post("/v1/tags/save", "{'tag': 'own/copy', 'expression': 'team/fewer'}")
                .expectSuccess();
        String request = "{'producer_id': '%s', 'sequence': 1, 'updates': [{'op': 'increment', 'tag': 'own/copy',"
                + " 'user_ids': [4000], 'values': [999999999999]}]}";
        String response =
                "{'update_count': 1, 'matches': {'matched_count': 1, 'unknown_count': 0, 'match_rate': 1.0}, 'overflows': [%s]}";
        String withheld = response.formatted("{'tag': 'own/copy', 'user_id': '', 'value': '0'}");

        writer.post("/v1/updates", request.formatted("writer")).expectJson(withheld);
        limited.post("/v1/updates", request.formatted("limited")).expectJson(withheld);
        team.post("/v1/updates", request.formatted("team"))
                .expectJson(response.formatted("{'tag': 'own/copy', 'user_id': '4000', 'value': '999999999999'}"));
        String target = "/v1/import?format=csv&tag_template=own/%7Bname%7D&sum_column=amount&increment_id=";
        String rows = "user_id,name,amount\n4000,copy,999999999999\n";
        writer.post(target + "first", rows)
                .expectProblem(
                        400,
                        "invalid_request",
                        "some increments would overflow and are not applied, among them one of the tag");
        team.post(target + "second", rows).expectProblem(400, "invalid_request", "for the user \"4000\"");
        writer.post("/v1/tags/drop", "{'tag': 'own/copy'}").expectSuccess();
    }

    @Test
    void noResponseHasANumberAboutFewerUsersThanTheMinimum() {
        // The count, the extremes, the mean and the sum of team/few. Times and the definitions' dates are no such
        // numbers.
        Pattern smallNumber = Pattern.compile("(?<![\\w:.-])(7|49)(?![\\w:.-])|:(7|49)[,}]");
        sendReads(limited, "team/few", (request, reply) -> {
            if (!request.contains("/v1/definitions") && !request.contains("/v1/explain")) {
                assertThat(reply.getText())
                        .as(request)
                        .doesNotContainPattern(smallNumber)
                        .containsAnyOf("\"min_audience_size\":10", "fewer than 10");
            }
        });
        limited.post("/v1/count", "{'expression': 'team/few'}").expectJson("{'count': null, 'min_audience_size': 10}");
        limited.post("/v1/counts", "{'expressions': ['team/all', 'NOT ALL']}")
                .expectJson("{'counts': [40, null], 'min_audience_size': 10}");
        limited.post("/v1/aggregate", "{'expression': 'team/few', 'value': 'team/spend'}")
                .expectJson("{'count': null, 'sum': null, 'min_audience_size': 10}");
        limited.post(
                        "/v1/crosstab",
                        "{'expression': 'ALL', 'dimensions': ['team/few; team/all', 'ALL'], 'value': 'team/d:1'}")
                .expectJson(
                        "{'labels': [['team/few', 'team/all'], ['ALL']], 'counts': [null, 40], 'sums': [null, '20'], 'min_audience_size': 10}");
    }

    @Test
    void neitherOrderNorFilterOfABreakdownRevealsASmallCount() {
        String query = "{'expression': 'ALL', 'prefix': 'team/fe'";
        limited.post("/v1/breakdown", query + ", 'min_count': 3}")
                .expectJson("{'count': 40, 'tags': [], 'min_audience_size': 10}");
        update("add", "team/small-a", 1, "");
        update("add", "team/small-b", MIN_SIZE - 1, "");
        for (String sort : List.of("count", "index")) {
            JsonNode top = limited.post(
                            "/v1/breakdown",
                            "{'expression': 'team/d:1', 'prefix': 'team/small', 'top': 1, 'sort': '" + sort + "'}")
                    .getJson();
            assertThat(top.get("tags")).hasToString("[{\"tag\":\"team/small-a\",\"count\":null}]");
        }
    }

    @Test
    void javaClientThrowsForAWithheldNumberAndExportsALargeAudienceInSmallParts() throws IOException {
        try (OrthantClient client = OrthantClient.builder()
                .urls(List.of(limited.url()))
                .token(limited.token())
                .trustedCertificates(
                        cluster.getLauncher().getSecurityDirectory().resolve("ca.pem"))
                .build()) {
            assertThatThrownBy(() -> client.count("team/few"))
                    .isInstanceOf(SmallAudienceException.class)
                    .hasMessageContaining("fewer than 10");
            assertThat(client.countAll(List.of("team/few", "team/all"), QueryOptions.DEFAULT)
                            .disclosedCounts())
                    .containsExactly(null, 40L);
            assertThat(client.count("team/all")).isEqualTo(40);
        }
        assertThat(limited.post("/v1/export", "{'expression': 'team/d:1', 'from_id': 65536}")
                        .expectSuccess()
                        .getText()
                        .lines())
                .hasSize(3);
    }

    @Test
    void severalGroupsAllowNoMoreOnATagThanOneOfThem() {
        createMember("exporters", "'roles': ['export'], 'read_prefixes': ['geo:'], 'share': 2");
        createMember("counters", "'roles': ['count'], 'read_prefixes': ['team/'], 'min_audience_size': 10");
        ApiClient both = createToken("both", "'groups': ['exporters', 'counters']");
        both.post("/v1/counts", "{'expressions': ['geo:FR', 'team/few']}")
                .expectJson("{'counts': [20, null], 'min_audience_size': 10}");
        both.post("/v1/export", "{'expression': 'team/all'}").expectProblem(403, "forbidden", "export");

        admin.post("/v1/admin/groups/delete", "{'name': 'counters'}").expectJson("{'pending_node_ids': []}");
        both.post("/v1/export", "{'expression': 'geo:FR'}").expectSuccess();
        both.post("/v1/count", "{'expression': 'team/all'}").expectProblem(403, "forbidden", "prefixes");
        admin.post("/v1/admin/groups/delete", "{'name': 'exporters'}").expectSuccess();
        both.get("/v1/tags").expectProblem(403, "forbidden", "no group");
    }

    @Test
    void spreadsTheMembersOfAGroupOverItsShare() {
        createMember("sharing", "'roles': ['count'], 'share': 2");
        assertThat(IntStream.range(0, 6)
                        .mapToObj(index -> createToken("sharer-" + index, "'groups': ['sharing']")
                                .get("/v1/identity")
                                .getJson())
                        .map(identity -> Json.MAPPER
                                .convertValue(identity, Principal.class)
                                .toClientName())
                        .distinct())
                .hasSize(2);
    }

    @Test
    void refusesGroupsWhoseLimitsWouldNotHold() {
        Map.of(
                        "'roles': ['admin'], 'read_prefixes': ['a']",
                        "cannot have limits",
                        "'roles': ['write'], 'read_prefixes': ['a']",
                        "write_prefixes",
                        "'roles': ['count'], 'write_prefixes': ['a']",
                        "write_prefixes",
                        "'roles': ['count'], 'read_prefixes': ['']",
                        "empty prefix")
                .forEach((fields, detail) -> admin.post("/v1/admin/groups", "{'name': 'g', " + fields + "}")
                        .expectProblem(400, "invalid_request", detail));
        admin.post("/v1/admin/tokens", "{'name': 't', 'groups': ['typo']}").expectProblem(404, "not_found", "typo");
        admin.post("/v1/admin/tokens", "{'name': 't', 'groups': ['team'], 'roles': ['admin']}")
                .expectProblem(400, "invalid_request", "not both");
        assertThat(cluster.getClient().getAdmin().listGroups())
                .map(Group::name)
                .contains("team")
                .doesNotContain("g");
    }

    @Test
    void explainsTheMatchesOfAllRangesAndTheClass() {
        admin.post("/v1/updates", "{'updates': [{'op': 'add', 'tag': 'team/d:3', 'user_ids': [100000]}]}")
                .expectSuccess();
        JsonNode response = team.post(
                        "/v1/explain",
                        "{'expression': '@team/fans AND ANY(team/d:2 TO team/d:9, team/fe*, team/no)', 'allow_unknown_tags': true}")
                .expectSuccess()
                .getJson();
        assertThat(response.get("expression").asText()).startsWith("(team/all) AND");
        assertThat(response.get("operands"))
                .map(operand -> operand.get("tags").toString().replace('"', '\''))
                .containsExactly("['team/all']", "['team/d:2','team/d:3']", "['team/few','team/fewer']", "[]");
        assertThat(response.get("cost_class").asText()).isEqualTo("narrow");
        assertThat(response.get("range_count").asInt()).isEqualTo(2);
        assertThat(team.post("/v1/explain", "{'expression': '" + "team/all OR ".repeat(1000) + "geo:FR'}")
                        .getJson()
                        .get("cost_class")
                        .asText())
                .isEqualTo("wide");
    }

    @Test
    void tokenExpires() throws InterruptedException {
        createToken("lasting", "'roles': ['count'], 'expires_in_seconds': 3600")
                .get("/v1/tags")
                .expectSuccess();
        ApiClient brief = createToken("brief", "'roles': ['count'], 'expires_in_seconds': 1");
        Thread.sleep(1100);
        brief.get("/v1/tags").expectProblem(401, "unauthenticated", "expired");
    }

    @Test
    void refusedReplaceStatesNoSizeBelowTheMinimum() {
        update("add", "own/shrinking", FEW_COUNT, "");
        String target = "/v1/import?format=ids&mode=replace&tag=own/shrinking";

        admin.post(target, "0\n").expectProblem(400, "invalid_request", "from 7 to 1 members");
        limited.post(target, "0\n")
                .expectProblem(400, "invalid_request", "from fewer than 10 to fewer than 10 members");
        admin.post("/v1/tags/drop", "{'tag': 'own/shrinking'}").expectSuccess();
    }

    @Test
    void auditsExportPlans() throws IOException {
        limited.post("/v1/export/plan", "{'expression': 'team/d:2', 'from_id': 0, 'to_id': 2}")
                .expectSuccess();

        assertThat(Files.readAllLines(cluster.getDataDirectory("n1").resolve("audit.log")))
                .anySatisfy(event -> assertThat(event).contains("POST /v1/export/plan", "team/d:2", "started"));
    }

    @Test
    @ExpectedToFail(reason = "only the whole audience is compared with the minimum", message = "count.:1[,}]")
    void exportPlanOfOneUserStatesNoCount() {
        assertThat(limited.post("/v1/export/plan", "{'expression': 'team/all', 'from_id': 0, 'to_id': 1}")
                        .getText())
                .doesNotContain("\"count\":1");
    }

    private static void sendReads(ApiClient client, String expression, BiConsumer<String, ApiClient.Reply> check) {
        READS.forEach((operation, templates) -> templates.forEach(template -> check.accept(
                operation + " " + template,
                send(
                        client,
                        operation,
                        template.replace(
                                "%s",
                                operation.startsWith("GET")
                                        ? URLEncoder.encode(expression, StandardCharsets.UTF_8)
                                        : expression)))));
    }

    private static ApiClient.Reply send(ApiClient client, String operation, String content) {
        String path = operation.substring(operation.indexOf(' ') + 1);
        return operation.startsWith("GET") ? client.get(path + "?" + content) : client.post(path, content);
    }

    /** The first 17 users are in the first range. */
    private static void update(String op, String tag, int userCount, String moreFields) {
        List<Integer> userIds =
                IntStream.range(0, userCount).mapToObj(index -> index * 4000).toList();
        admin.post(
                        "/v1/updates",
                        "{'updates': [{'op': '" + op + "', 'tag': '" + tag + "', 'user_ids': " + userIds + moreFields
                                + "}]}")
                .expectSuccess();
    }

    private static void define(String name, String expression) {
        admin.post("/v1/definitions", "{'name': '" + name + "', 'expression': '" + expression + "'}")
                .expectSuccess();
    }

    private static ApiClient createMember(String group, String fields) {
        admin.post("/v1/admin/groups", "{'name': '" + group + "', " + fields + "}")
                .expectSuccess();
        return createToken(group + "-member", "'groups': ['" + group + "']");
    }

    private static ApiClient createToken(String name, String fields) {
        return admin.withToken(admin.post("/v1/admin/tokens", "{'name': '" + name + "', " + fields + "}")
                .expectSuccess()
                .getJson()
                .get("token")
                .asText());
    }
}
