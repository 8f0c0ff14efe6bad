package io.orthant.testkit.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.testkit.cluster.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Definitions and relative dates on three node processes with tokens. Each test uses its own names. */
class DefinitionsApiTest {
    private static HttpClient http;
    private static TestCluster cluster;
    private static ApiClient writer;
    private static ApiClient api;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.builder(directory)
                .nodeCount(3)
                .withOptions(LocalClusterOptions::withSecurity)
                .start();
        Path securityDirectory = cluster.getLauncher().getSecurityDirectory();
        http = HttpClient.newBuilder()
                .sslContext(SecurityTest.createContext(securityDirectory, null))
                .build();
        String token =
                Files.readString(securityDirectory.resolve("admin-token")).strip();
        writer = new ApiClient(http, cluster.getUrl("n2"), token);
        api = new ApiClient(http, cluster.getUrl("n3"), token);
        api.post("/v1/admin/split", "{'at_id': 65536}").expectJson("{}");
        writer.post("/v1/updates", """
                {'updates': [{'op': 'add', 'tag': 'a', 'user_ids': [1, 2, 70000]},
                             {'op': 'add', 'tag': 'b', 'user_ids': [2, 3]},
                             {'op': 'add', 'tag': 'd:2020-02-28', 'user_ids': [1]},
                             {'op': 'add', 'tag': 'd:2020-03-01', 'user_ids': [70000]}]}""").expectSuccess();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        http.close();
        cluster.close();
    }

    @Test
    void everyKindOfQueryUsesTheLatestDefinition() {
        define("kinds/inner", "a");
        define("kinds/outer", "@kinds/inner OR b");
        api.post("/v1/count", "{'expression': '@kinds/outer'}").expectJson("{'count': 4}");
        String expression = "'expression': '@kinds/outer AND a'";
        String expressions = "{'expressions': ['@kinds/outer', 'a']}";

        define("kinds/inner", "NOT a");

        api.post("/v1/count", "{" + expression + "}").expectJson("{'count': 1}");
        api.post("/v1/counts", expressions).expectJson("{'counts': [2, 3]}");
        api.post("/v1/overlap", expressions).expectJson("{'counts': [[2, 1], [1, 3]]}");
        api.post("/v1/breakdown", "{" + expression + ", 'tags': ['b']}")
                .expectJson("{'count': 1, 'tags': [{'tag': 'b', 'count': 1}]}");
        api.post("/v1/users", "{" + expression + "}").expectJson("{'user_ids': [2], 'next_id': null}");
        assertThat(api.post("/v1/export", "{" + expression + "}").getText()).isEqualTo("2\n");
        api.post("/v1/tags/save", "{'tag': 'kinds/saved', " + expression + "}").expectJson("{'count': 1}");
        api.post("/v1/count", "{" + expression + ", 'from_id': 2, 'to_id': 2}").expectJson("{'count': 0}");
    }

    @Test
    void conditionalChangeAppliesOnlyToTheContentThatItNames() {
        define("contested", "a");
        String change = "{'name': 'contested', 'expression': 'b', %s}";
        String deletion = "{'name': 'contested', 'if_expression': '%s'}";

        writer.post("/v1/definitions", change.formatted("'if_expression': 'a', 'if_description': 'other'"))
                .expectProblem(409, "conflict", "if_description");
        writer.post("/v1/definitions", change.formatted("'if_expression': 'a', 'if_description': ''"))
                .expectJson("{}");
        api.post("/v1/definitions", change.formatted("'if_expression': 'a'"))
                .expectProblem(409, "conflict", "another expression");
        api.post("/v1/definitions/delete", deletion.formatted("a")).expectProblem(409, "conflict", "if_expression");
        api.post("/v1/count", "{'expression': '@contested'}").expectJson("{'count': 2}");
        api.post("/v1/definitions/delete", deletion.formatted("b")).expectJson("{}");
        writer.post("/v1/definitions", change.formatted("'if_expression': 'b'"))
                .expectProblem(409, "conflict", "does not exist");
    }

    @Test
    void responsesRepeatTodayAndListMissingDays() {
        String window = "'expression': 'ANY(d:{today-2} TO d:{today})', 'today': '2020-03-01'";
        String notes = "'missing_days': ['d:2020-02-29'], 'today': '2020-03-01'";

        api.post("/v1/count", "{" + window + "}").expectJson("{'count': 2, " + notes + "}");
        api.post("/v1/tags/save", "{'tag': 'window', " + window + "}").expectJson("{'count': 2, " + notes + "}");
        api.post("/v1/users", "{" + window + ", 'ids_as_strings': true}")
                .expectJson("{'user_ids': ['1', '70000'], 'next_id': null, " + notes + "}");
        api.post("/v1/count", "{'expression': 'a', 'today': '2020-02-30'}")
                .expectProblem(400, "invalid_request", "today: expected a date");
        writer.post("/v1/time-zone", "{'time_zone': 'Berlin'}").expectProblem(400, "invalid_request", "Europe/Berlin");
        writer.post("/v1/time-zone", "{'time_zone': 'Europe/Berlin'}").expectJson("{}");
        JsonNode zone = api.get("/v1/time-zone").getJson();
        assertThat(zone.get("time_zone").asText()).isEqualTo("Europe/Berlin");
        JsonNode count = api.post("/v1/count", "{'expression': 'd:{today}', 'allow_unknown_tags': true}")
                .getJson();
        assertThat(count.get("today").asText())
                .isGreaterThanOrEqualTo(zone.get("today").asText());
        assertThat(count.at("/unknown_tags/0").asText())
                .isEqualTo("d:" + count.get("today").asText());
    }

    @Test
    void partsOfAnExportHaveTheDateAndTheDefinitionsOfTheirPlan() {
        define("export/base", "a");
        String expression = "'expression': '@export/base AND d:{today}'";
        String version = api.post("/v1/export/plan", "{" + expression + ", 'today': '2020-03-01'}")
                .getJson()
                .get("version")
                .asText();
        String part = "{" + expression + ", 'from_id': 65536, 'version': '" + version + "'}";

        define("export/unrelated", "b");
        assertThat(api.post("/v1/export", part).getText()).isEqualTo("70000\n");
        define("export/base", "b");

        api.post("/v1/export", part).expectProblem(409, "conflict", "a definition was changed");
    }

    @Test
    void listsDefinitionsAndRefusesInvalidChanges() {
        writer.post("/v1/definitions", "{'name': 'list/base', 'expression': 'b', 'description': 'the base'}")
                .expectJson("{}");
        define("list/base", "a");
        define("list/top", "NOT @list/base");

        tryDefine(writer, "list/base", "b OR @list/top")
                .expectProblem(400, "invalid_expression", "position 6: a definition cannot use itself");
        tryDefine(writer, "list/new", "a OR").expectProblem(400, "invalid_expression", "position 5");
        tryDefine(writer, "list/new", "typo").expectProblem(400, "unknown_tag", "typo");
        tryDefine(writer, "list/new", "@list/bsae").expectProblem(400, "invalid_expression", "did you mean @list/base");
        tryDefine(writer, "@list/new", "a").expectProblem(400, "invalid_request", "only an expression needs");
        writer.post("/v1/definitions", "{'name': 'list/top', 'expression': 'a', 'if_absent': true}")
                .expectProblem(409, "conflict", "exists");
        writer.post("/v1/definitions/delete", "{'name': 'list/base'}")
                .expectProblem(409, "conflict", "used by @list/top");
        writer.post("/v1/definitions/delete", "{'name': 'list/new'}")
                .expectProblem(404, "not_found", "unknown definition");
        api.post("/v1/count", "{'expression': '@list/top'}").expectJson("{'count': 1}");
        writer.post("/v1/definitions/delete", "{'name': 'list/top'}").expectJson("{}");

        api.post("/v1/count", "{'expression': '@list/top'}")
                .expectProblem(400, "invalid_expression", "unknown definition");
        JsonNode listed = api.get("/v1/definitions?prefix=list/").getJson().get("definitions");
        assertThat(listed).hasSize(1);
        assertThat(listed.get(0).properties())
                .map(field -> field.getKey() + "=" + field.getValue().asText())
                .contains("name=list/base", "expression=a", "description=the base", "owner=bootstrap");
    }

    @Test
    void restrictionsOfATokenApplyAfterTheExpansion() {
        ApiClient analyst =
                api.withToken(api.post("/v1/admin/tokens", "{'name': 'ana', 'roles': ['write'], 'tag_prefix': 'ana/'}")
                        .getJson()
                        .get("token")
                        .asText());
        define("narrow", "SAMPLE(0, 0.001, salt)");

        tryDefine(analyst, "ana/mine", "a AND @narrow").expectJson("{}");

        tryDefine(analyst, "narrow", "a").expectProblem(403, "forbidden", "change the definition");
        analyst.post("/v1/definitions/delete", "{'name': 'narrow'}").expectProblem(403, "forbidden", "ana/");
        analyst.post("/v1/time-zone", "{'time_zone': 'UTC'}").expectProblem(403, "forbidden", "admin");
        analyst.post("/v1/count", "{'expression': '@ana/mine'}").expectProblem(403, "forbidden", "whole percentages");
        analyst.post("/v1/tags/save", "{'tag': 'ana/t', 'expression': '@ana/mine'}")
                .expectProblem(403, "forbidden", "whole percentages");
        assertThat(api.get("/v1/definitions?prefix=ana/")
                        .getJson()
                        .at("/definitions/0/owner")
                        .asText())
                .isEqualTo("ana");
    }

    private static void define(String name, String expression) {
        tryDefine(writer, name, expression).expectJson("{}");
    }

    private static ApiClient.Reply tryDefine(ApiClient client, String name, String expression) {
        return client.post("/v1/definitions", "{'name': '" + name + "', 'expression': '" + expression + "'}");
    }
}
