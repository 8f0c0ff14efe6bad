package io.orthant.testkit.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.api.Json;
import io.orthant.server.security.NodeSecurity;
import io.orthant.server.security.SecurityDirectory;
import io.orthant.server.security.SecurityOptions;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** TLS, tokens, roles and the audit log, on three node processes. */
class SecurityTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final String HOST = "127.0.0.1";
    private static TestCluster cluster;
    private static Path securityDirectory;
    private static HttpClient http;
    private static ApiClient admin;

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws IOException {
        cluster = TestCluster.builder(directory)
                .nodeCount(3)
                .withOptions(LocalClusterOptions::withSecurity)
                .start();
        securityDirectory = cluster.getLauncher().getSecurityDirectory();
        http = HttpClient.newBuilder()
                .sslContext(createContext(securityDirectory, null))
                .build();
        admin = new ApiClient(
                http,
                cluster.getUrl("n1"),
                Files.readString(securityDirectory.resolve("admin-token")).strip());
        admin.post("/v1/updates", "{'updates': [{'op': 'add', 'tag': 'a', 'user_ids': [1, 2]}]}")
                .expectSuccess();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        http.close();
        cluster.close();
    }

    @Test
    void refusesEachOperationToEveryoneWithoutItsRole() {
        Map<String, ApiClient> clientsByRole = Stream.of("count", "export", "write", "admin")
                .collect(Collectors.toMap(role -> role, role -> createClient("only-" + role, role)));
        for (OpenApi.Operation operation : OpenApi.listOperations()) {
            // With no parameters, an allowed command fails its validation and changes nothing.
            Function<ApiClient, ApiClient.Reply> call =
                    client -> client.send(operation.method(), operation.path(), new byte[0]);
            String required = operation.getRole();
            if (required.isEmpty()) {
                ApiClient.Reply reply = call.apply(admin.withToken(null));
                if (operation.method().equals("GET")) {
                    reply.expectSuccess();
                } else {
                    reply.expectProblem(400, "invalid_request", "is required");
                }
                continue;
            }
            call.apply(admin.withToken(null)).expectProblem(401, "unauthenticated", "Bearer");
            call.apply(admin.withToken("orthant_wrong")).expectProblem(401, "unauthenticated", "unknown");
            clientsByRole.forEach((role, client) -> {
                if (required.equals("count") || role.equals("admin") || role.equals(required)) {
                    assertThat(call.apply(client).status())
                            .as("%s as %s", operation.getName(), role)
                            .isIn(200, 400);
                } else {
                    call.apply(client).expectProblem(403, "forbidden", required);
                }
            });
        }
    }

    @Test
    void refusesPlainHttpAndReportsCertificateExpiry() {
        new ApiClient(http, admin.url().replace("https:", "http:"), null)
                .get("/healthz")
                .expectProblem(400, "invalid_request", "https://");
        assertThat(admin.get("/metrics").getText()).contains("orthant_certificate_expiry_seconds ");
    }

    @Test
    void countRoleCannotSingleOutUsers() {
        String query = "{'expression': 'a', 'from_id': 1, 'to_id': 2}";
        ApiClient analyst = createClient("analyst", "count");
        analyst.post("/v1/count", query).expectProblem(403, "forbidden", "range bounds");
        analyst.get("/v1/tags?to_id=2").expectProblem(403, "forbidden", "range bounds");
        // A hashed ID is alone in its chunk.
        String chunkQuery = "{'expression': 'a', 'from_id': 1099511627776, 'to_id': 1099511693312}";
        analyst.post("/v1/count", chunkQuery).expectProblem(403, "forbidden", "range bounds");
        admin.post("/v1/admin/split", "{'at_id': 65536}").expectJson("{}");
        analyst.post("/v1/count", "{'expression': 'a', 'to_id': 65536}").expectJson("{'count': 2}");
        analyst.post("/v1/count", "{'expression': 'a AND', 'to_id': 65536}")
                .expectProblem(400, "invalid_expression", "position");
        createClient("marketer", "export").post("/v1/count", query).expectJson("{'count': 1}");
    }

    @Test
    void countRoleCannotSingleOutUsersWithSamples() {
        String narrowQuery = "{'expression': 'a AND sample(58.764, 58.7641, “x”)'}";
        ApiClient analyst = createClient("sampler", "count");
        analyst.post("/v1/count", narrowQuery).expectProblem(403, "forbidden", "whole percentages");
        analyst.post("/v1/breakdown", narrowQuery).expectProblem(403, "forbidden", "whole percentages");
        analyst.post("/v1/overlap", "{'expressions': ['SAMPLE(0, 1, “x”)', 'SAMPLE(0, 1, “y”)']}")
                .expectProblem(403, "forbidden", "one salt");
        analyst.post("/v1/count", "{'expression': 'SAMPLE(0, 10, “x”) AND SAMPLE(10, 100, “x”)'}")
                .expectJson("{'count': 0}");
        createClient("sample-writer", "write")
                .post("/v1/tags/save", "{'tag': 'narrow', 'expression': 'SAMPLE(0, 0.5, “x”)'}")
                .expectProblem(403, "forbidden", "whole percentages");
        createClient("sample-exporter", "export").post("/v1/count", narrowQuery).expectJson("{'count': 0}");
    }

    @Test
    void tokenWithATagPrefixChangesOnlyItsTags() {
        for (String fields : List.of(
                "['write'], 'tag_prefix': ''",
                "['export'], 'tag_prefix': 'a/'",
                "['write', 'admin'], 'tag_prefix': 'a/'")) {
            admin.post("/v1/admin/tokens", "{'name': 'ana', 'roles': " + fields + "}")
                    .expectProblem(400, "invalid_request", "tag_prefix");
        }
        String token = cluster.getClient().getAdmin().createToken("ana", List.of("write"), "a/");
        ApiClient ana = new ApiClient(http, cluster.getUrl("n2"), token);
        assertThat(ana.get("/v1/identity").getJson().get("tag_prefix").asText()).isEqualTo("a/");
        String tagsBefore = admin.get("/v1/tags").getText();

        String update = "{'op': 'add', 'tag': 'a/own', 'user_ids': [1]}";
        Stream.of(
                        ana.post(
                                "/v1/updates",
                                "{'updates': [" + update + ", {'op': 'remove', 'tag': 'a', 'user_ids': [1]}]}"),
                        ana.post("/v1/tags/save", "{'tag': 'a', 'expression': 'NOT a'}"),
                        ana.post("/v1/tags/drop", "{'tag': 'a'}"),
                        ana.post("/v1/tags/drop", "{'tags': ['a/own', 'a']}"),
                        ana.post("/v1/tags/drop", "{'prefix': 'a'}"),
                        ana.post("/v1/users/delete", "{'user_ids': [1]}"),
                        ana.post("/v1/updates", "{'updates': [{'op': 'delete', 'user_ids': [1]}]}"),
                        ana.post("/v1/users/unsuppress", "{'user_ids': [1]}"),
                        importText(ana, "format=csv", "user_id,tag\n1,a/own\n3,a\n"),
                        importText(ana, "format=ids&tag=a", "3\n"),
                        importText(ana, "format=ids&tag=a&mode=replace&allow_empty=true", ""),
                        importText(ana, "format=csv&tag_columns=a&mode=replace&allow_empty=true", "user_id,a\n"))
                .forEach(reply -> reply.expectProblem(403, "forbidden", "limited to the tag prefix"));
        assertThat(admin.get("/v1/tags").getText()).isEqualTo(tagsBefore);

        ana.post("/v1/updates", "{'producer_id': 'etl', 'sequence': 9, 'updates': [" + update + "]}")
                .expectSuccess();
        admin.post("/v1/updates", "{'producer_id': 'etl', 'sequence': 1, 'updates': [" + update + "]}")
                .expectSuccess();
        ana.post("/v1/tags/save", "{'tag': 'a/saved', 'expression': 'a'}").expectJson("{'count': 2}");
        importText(ana, "format=csv", "user_id,tag\n1,a/imported\n").expectSuccess();
        importText(ana, "format=csv&tag_columns=a/tier&mode=replace", "user_id,a/tier\n1,gold\n")
                .expectSuccess();
        ana.post("/v1/tags/drop", "{'prefix': 'a/'}").expectJson("{'dropped_count': 4}");
    }

    @Test
    void tokenWorksOnEveryNodeUntilItIsRevoked() {
        ApiClient local = createClient("temporary", "count");
        ApiClient remote = new ApiClient(http, cluster.getUrl("n3"), local.token());
        remote.get("/v1/identity").expectSuccess();
        assertThat(admin.get("/v1/admin/tokens").getText())
                .contains("temporary")
                .doesNotContain(local.token());
        admin.post("/v1/admin/tokens", "{'name': 'temporary', 'roles': ['admin']}")
                .expectProblem(409, "conflict", "exists");
        revokeToken("n1", "temporary").expectJson("{'pending_node_ids': []}");
        local.get("/v1/identity").expectProblem(401, "unauthenticated", "revoked");
        remote.get("/v1/identity").expectProblem(401, "unauthenticated", "revoked");
        assertThat(cluster.getClient().getAdmin().revokeToken("temporary")).isEmpty();
        assertThat(admin.get("/v1/admin/tokens").getText()).doesNotContain("temporary");
        revokeToken("n1", "never-created").expectProblem(404, "not_found", "never-created");
    }

    @Test
    void revocationStopsRequestsInProgress() throws IOException {
        // The text of these IDs is larger than the sockets' buffers.
        String userIds = LongStream.range(1L << 62, (1L << 62) + 1_000_000)
                .mapToObj(Long::toString)
                .collect(Collectors.joining("\n"));
        admin.post("/v1/import?format=ids&tag=large", userIds).expectSuccess();
        String token = cluster.getClient().getAdmin().createToken("streaming", "export", "write");
        try (Socket export = startRequest(token, "/v1/export", "{\"expression\": \"large\", \"format\": \"text\"}", 0);
                Socket upload = startRequest(token, "/v1/import?format=ids&tag=a", "3", 1);
                Socket deletion = startRequest(token, "/v1/users/delete", "{\"user_ids\": [1]}", 1)) {
            assertThat(export.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
            revokeToken("n1", "streaming").expectSuccess();
            assertThatIOException()
                    .isThrownBy(export.getInputStream()::readAllBytes)
                    .isInstanceOf(SSLException.class);
            for (Socket socket : List.of(upload, deletion)) {
                socket.getOutputStream().write('\n');
                assertThat(socket.getInputStream().readAllBytes()).asString().startsWith("HTTP/1.1 401");
            }
        }
        admin.post("/v1/count", "{'expression': 'a'}").expectJson("{'count': 2}");
    }

    @Test
    void revocationStopsAnImportWhoseBodyHasArrived() throws IOException {
        admin.post("/v1/import?format=ids&tag=locked", "1\n2\n").expectSuccess();
        String token = cluster.getClient().getAdmin().createToken("received", "write");
        String target = "/v1/import?format=ids&tag=locked&mode=replace";
        // After 64 MiB this replace locks the tag, and keeps the other one waiting until it is closed.
        Socket holder = startRequest(admin.token(), target, ("3" + " ".repeat(1022) + "\n").repeat(70 << 10), 1);
        try (holder) {
            Waits.waitUntil(
                    "the tag is locked",
                    TIMEOUT,
                    () -> admin.post("/v1/tags/save", "{'tag': 'locked', 'expression': 'locked', 'timeout_ms': 300}")
                                    .status()
                            == 429);
            try (Socket upload = startRequest(token, target, "4\n", 0)) {
                admin.get("/v1/identity").expectSuccess();
                revokeToken("n1", "received").expectSuccess();
                holder.close();
                assertThat(upload.getInputStream().readAllBytes()).asString().startsWith("HTTP/1.1 401");
            }
        }
        admin.post("/v1/count", "{'expression': 'locked'}").expectJson("{'count': 2}");
    }

    @Test
    void restartedNodeKnowsTokensWithoutAnyOtherNode() {
        ApiClient client = createClient("durable", "count");
        ApiClient revoked = createClient("revoked-before-restart", "count");
        revokeToken("n1", "revoked-before-restart").expectSuccess();
        cluster.getNodeIds().forEach(cluster::killNode);
        cluster.startNode("n1");
        try {
            Waits.waitUntil("n1 accepts the token", TIMEOUT, () -> {
                try {
                    return client.get("/v1/identity").status() == 200;
                } catch (CompletionException notListening) {
                    return false;
                }
            });
            // The other nodes may have created this token, and a 401 would keep a client from asking them.
            admin.withToken("orthant_newer").get("/v1/identity").expectProblem(503, "range_unavailable", "unknown");
            // Clients repeat a command at another node only after this outcome.
            assertThat(admin.withToken("orthant_newer")
                            .post("/v1/admin/tokens", "{'name': 'unused', 'roles': ['count']}")
                            .getJson()
                            .findValuesAsText("outcome"))
                    .containsExactly("rejected");
            revoked.get("/v1/identity").expectProblem(401, "unauthenticated", "revoked");
        } finally {
            cluster.startNode("n2");
            cluster.startNode("n3");
            cluster.awaitReplication();
        }
        Waits.waitUntil(
                "n1 refuses a wrong token",
                TIMEOUT,
                () -> admin.withToken("orthant_wrong").get("/v1/identity").status() == 401);
    }

    @Test
    void auditsSensitiveCallsAndStoresNoToken() throws IOException {
        ApiClient exporter = createClient("audited", "export");
        String expression = " ".repeat(10_000) + "a OR a";
        exporter.post("/v1/export", "{'expression': '" + expression + "'}").expectSuccess();
        exporter.post("/v1/tags/drop", "{'tag': 'a'}").expectProblem(403, "forbidden", "write");
        admin.post("/v1/users/delete", "{'user_ids': [987654321987]}")
                .expectJson("{'deleted_count': 0, 'unknown_count': 1}");
        admin.post("/v1/updates", "{'updates': [{'op': 'remove', 'tag': 'a', 'user_ids': [9]}]}")
                .expectSuccess();
        admin.post("/v1/updates", "{'updates': [{'op': 'delete', 'user_ids': [8, 9]}]}")
                .expectSuccess();
        List<String> events = new ArrayList<>();
        for (String line : Files.readAllLines(cluster.getDataDirectory("n1").resolve("audit.log"))) {
            JsonNode event = Json.MAPPER.readTree(line);
            events.add(Stream.of("principal", "action", "outcome")
                            .map(name -> event.get(name).asText())
                            .collect(Collectors.joining(" "))
                    + " " + event.get("parameters"));
        }
        assertThat(events)
                .endsWith(
                        "audited POST /v1/export started {\"expression\":\"" + expression + "\"}",
                        "audited POST /v1/export succeeded {\"expression\":\"" + expression + "\"}",
                        "audited POST /v1/tags/drop forbidden {}",
                        "bootstrap POST /v1/users/delete started {\"user_ids\":\"1 IDs\"}",
                        "bootstrap POST /v1/users/delete succeeded {\"user_ids\":\"1 IDs\"}",
                        "bootstrap POST /v1/updates started {\"updates\":\"2 pairs, of which 2 delete users\"}",
                        "bootstrap POST /v1/updates succeeded {\"updates\":\"2 pairs, of which 2 delete users\"}");
        try (Stream<Path> files = Files.walk(securityDirectory.getParent())) {
            for (Path file : files.filter(path -> path.toString().matches(".*\\.(log|json)"))
                    .toList()) {
                assertThat(file).content(StandardCharsets.ISO_8859_1).doesNotContain(exporter.token(), admin.token());
            }
        }
    }

    @Test
    void nodePortNeedsCertificateOfThisCluster(@TempDir Path otherDirectory) throws IOException {
        SecurityDirectory.create(otherDirectory, List.of(HOST));
        assertThatIOException().isThrownBy(() -> connectToNodePort(null));
        assertThatIOException().isThrownBy(() -> connectToNodePort(otherDirectory.resolve(HOST)));
        SecurityDirectory.create(securityDirectory, List.of("added.invalid"));
        assertThatNoException().isThrownBy(() -> connectToNodePort(securityDirectory.resolve("added.invalid")));
    }

    @Test
    void keepsSecretsPrivateAndOffTheNodes() throws IOException {
        for (String name : List.of("admin-token", "ca-key.pem", HOST + "/node-key.pem")) {
            assertThat(Files.getPosixFilePermissions(securityDirectory.resolve(name)))
                    .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        }
        assertThat(securityDirectory.resolve(HOST).toFile().list())
                .containsExactlyInAnyOrder("ca.pem", "node.pem", "node-key.pem", "admin-token.sha256");
    }

    @Test
    void refusesToListenBeyondLoopbackWithoutAuthentication() throws IOException {
        InetAddress wildcard = InetAddress.ofLiteral("0.0.0.0");
        NodeSecurity none = NodeSecurity.load(SecurityOptions.LOOPBACK_ONLY);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> none.checkBindAddress(wildcard))
                .withMessageContaining("--security-dir");
        NodeSecurity.load(new SecurityOptions(securityDirectory.resolve(HOST), false))
                .checkBindAddress(wildcard);
    }

    private static ApiClient createClient(String name, String role) {
        return admin.withToken(admin.post("/v1/admin/tokens", "{'name': '%s', 'roles': ['%s']}".formatted(name, role))
                .expectSuccess()
                .getJson()
                .get("token")
                .asText());
    }

    private static ApiClient.Reply importText(ApiClient client, String query, String text) {
        return client.send("POST", "/v1/import?" + query, text.getBytes(StandardCharsets.UTF_8));
    }

    private static ApiClient.Reply revokeToken(String nodeId, String name) {
        return new ApiClient(http, cluster.getUrl(nodeId), admin.token())
                .post("/v1/admin/tokens/revoke", "{'name': '%s'}".formatted(name));
    }

    /** Sends a POST request without the last {@code missingByteCount} bytes of its body. */
    private static Socket startRequest(String token, String target, String bodyStart, int missingByteCount)
            throws IOException {
        Socket socket =
                createContext(securityDirectory, null).getSocketFactory().createSocket();
        socket.setReceiveBufferSize(64 << 10);
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        socket.connect(new InetSocketAddress(
                InetAddress.getLoopbackAddress(), URI.create(admin.url()).getPort()));
        String request =
                "POST %s HTTP/1.1\r\nAuthorization: Bearer %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(target, token, bodyStart.length() + missingByteCount, bodyStart);
        socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
        return socket;
    }

    /** In TLS 1.3 a refusal is an alert at the first read. An accepted peer that stays silent is closed normally. */
    private static void connectToNodePort(@Nullable Path hostDirectory) throws IOException {
        URI address = URI.create("//" + cluster.getLauncher().getNode("n1").nodeAddress());
        try (Socket socket = createContext(securityDirectory, hostDirectory)
                .getSocketFactory()
                .createSocket(address.getHost(), address.getPort())) {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            socket.getInputStream().readAllBytes();
        } catch (SocketTimeoutException e) {
            throw new AssertionError("the node kept a silent connection open", e);
        }
    }

    static SSLContext createContext(Path securityDirectory, @Nullable Path hostDirectory) throws IOException {
        SslContextBuilder builder = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(securityDirectory.resolve("ca.pem").toFile());
        if (hostDirectory != null) {
            builder.keyManager(
                    hostDirectory.resolve("node.pem").toFile(),
                    hostDirectory.resolve("node-key.pem").toFile());
        }
        return ((JdkSslContext) builder.build()).context();
    }
}
