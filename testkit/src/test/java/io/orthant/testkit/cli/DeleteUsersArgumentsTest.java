package io.orthant.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code delete-users} sends the IDs that it was given or fails, against a mock node with string IDs. */
class DeleteUsersArgumentsTest {
    private final List<String> deletions = new CopyOnWriteArrayList<>();
    private HttpServer node;
    private Shell shell;

    @BeforeEach
    void startNode(@TempDir Path directory) throws IOException {
        node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::respond);
        node.start();
        shell = new Shell(directory, Shell.CHECKOUT);
        shell.setVariable("ORTHANT_URL", "http://127.0.0.1:" + node.getAddress().getPort());
    }

    @AfterEach
    void stopNode() {
        node.stop(0);
    }

    @Test
    void readsUtf8IfALocaleIsNotInstalled() throws IOException {
        shell.runScript("""
                unset LC_ALL LC_CTYPE
                LANG=xx_XX.UTF-8 "$ORTHANT" delete-users jörg
                LANG=C.UTF-8 LC_TIME=xx_XX.UTF-8 "$ORTHANT" delete-users jörg
                """);

        assertThat(deletions).hasSize(2).allMatch(body -> body.contains("jörg"));
    }

    @Test
    void refusesUndecodableBytes() throws IOException {
        assertThat(shell.runScript("\"$ORTHANT\" delete-users $'j\\xf6rg' || echo $?"))
                .isEqualTo("2\n");
        assertThat(deletions).isEmpty();
    }

    @Test
    void acceptsAValidReplacementCharacterButNoUndecodableByteBesideIt() throws IOException {
        String output = shell.runScript("""
                export LC_ALL=C.UTF-8
                "$ORTHANT" delete-users $'j\\xef\\xbf\\xbdrg' $'\\xef\\xbf\\xbd' >/dev/null
                "$ORTHANT" delete-users $'j\\xef\\xbf\\xbdrg' $'j\\xf6rg' || echo $?
                """);

        assertThat(output).isEqualTo("2\n");
        assertThat(deletions).singleElement().asString().contains("j\uFFFDrg");
    }

    @Test
    void refusesAnIdThatReadsAsAHelpOption() throws IOException {
        assertThat(shell.tryOrthant("delete-users", "-Vx9Qa").exitCode()).isEqualTo(2);
        assertThat(shell.tryOrthant("delete-users", "k3JdQw", "-h").exitCode()).isEqualTo(2);
        assertThat(shell.runOrthant("delete-users", "-h")).contains("Usage");

        shell.runOrthant("delete-users", "--", "-Vx9Qa");

        assertThat(deletions).singleElement().asString().contains("-Vx9Qa");
    }

    @Test
    void readsEveryFileOfAPatternAndStandardInput() throws IOException {
        shell.runScript("""
                echo ann >1.txt; echo bob >2.txt
                echo eve | "$ORTHANT" delete-users kim --file *.txt -
                """);

        assertThat(String.join("", deletions))
                .contains("ann", "bob", "eve", "kim")
                .doesNotContain("txt");
    }

    @Test
    void refusesAnIdThatCouldNameAnInput() throws IOException {
        shell.runScript("echo ann >erasures");

        for (String argument : List.of("-", "erasures", "missing/*.csv")) {
            assertThat(shell.tryOrthant("delete-users", argument).exitCode()).isEqualTo(2);
        }
        assertThat(deletions).isEmpty();

        shell.runOrthant("delete-users", "bob", "--", "erasures");
        assertThat(deletions).singleElement().asString().contains("bob", "erasures");
    }

    @Test
    void failureCoversTheUnsentIds() throws IOException {
        String output = shell.runScript("""
                seq -f unavailable-%g 100001 >ids
                "$ORTHANT" delete-users --file ids 2>&1 || true
                """);

        assertThat(output).contains("only 0 of 100001 IDs", "outcome unknown").doesNotContain("outcome rejected");
    }

    private void respond(HttpExchange exchange) throws IOException {
        String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        String response = "{\"cluster_id\": \"c\", \"id_type\": \"string\", \"nodes\": []}";
        boolean fails = body.contains("unavailable-");
        if (exchange.getRequestURI().getPath().equals("/v1/users/delete")) {
            deletions.add(body);
            response = fails ? """
                    {"code": "limit_exceeded", "failed_ranges": [{"from_id": 0, "to_id": 9, "outcome": "rejected"}]}""" : "{\"deleted_count\": 0, \"unknown_count\": 1}";
        }
        exchange.sendResponseHeaders(fails ? 413 : 200, response.length());
        exchange.getResponseBody().write(response.getBytes(StandardCharsets.UTF_8));
        exchange.close();
    }
}
