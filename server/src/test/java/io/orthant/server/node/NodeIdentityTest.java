package io.orthant.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.runtime.AnchorFiles;
import io.orthant.server.security.SecurityOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes at other addresses than their cluster knows, and the steps of a real stop, which the simulator cannot show. */
@Timeout(120)
class NodeIdentityTest {
    private record TestNode(Node node, NodeOptions options, CompletableFuture<Integer> exitStatus) {}

    private final List<TestNode> nodes = new ArrayList<>();
    private final HttpClient http = HttpClient.newHttpClient();

    @TempDir
    Path directory;

    @AfterEach
    void stopNodes() {
        nodes.parallelStream().forEach(node -> {
            node.node.close();
            AnchorFiles.deleteFromSharedMemory(node.options.dataDirectory());
        });
        http.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyOfARunningNodeExits(boolean advertisesTheOriginal) throws Exception {
        String address = findFreeAddress();
        TestNode original = startNode("n1", "original", address, address, List.of());
        foundCluster(original, 1);
        original.node.close();
        Files.createDirectory(directory.resolve("copy"));
        try (Stream<Path> files = Files.list(directory.resolve("original"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                Files.copy(file, directory.resolve("copy").resolve(file.getFileName()));
            }
        }
        TestNode restarted = startNode("n1", "original", address, address, List.of());
        assertUserIsServed(restarted);

        String copyAddress = findFreeAddress();
        TestNode copy = startNode("n1", "copy", copyAddress, advertisesTheOriginal ? address : copyAddress, List.of());

        assertThat(copy.exitStatus).succeedsWithin(Duration.ofSeconds(60)).isEqualTo(70);
        assertThat(restarted.exitStatus).isNotDone();

        // A service manager restarts the copy while the original is stopped.
        copy.node.close();
        restarted.node.close();
        Path marker = directory.resolve("copy").resolve("duplicate-node");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> startNode("n1", "copy", copyAddress, copyAddress, List.of()))
                .withMessageContaining(marker.toString());
        Files.delete(marker);
        assertThat(startNode("n1", "copy", copyAddress, copyAddress, List.of()).exitStatus)
                .isNotDone();
    }

    @Test
    void replacementAtANewAddressJoinsWithoutAController() throws Exception {
        String seedAddress = findFreeAddress();
        TestNode survivor = startNode("n1", "survivor", seedAddress, seedAddress, List.of());
        String lostAddress = findFreeAddress();
        TestNode lost = startNode("n2", "lost", lostAddress, lostAddress, List.of(seedAddress));
        foundCluster(survivor, 2);
        String newAddress = findFreeAddress();
        lost.node.close();

        TestNode replacement = startNode("n2", "replacement", newAddress, newAddress, List.of(seedAddress));

        assertUserIsServed(replacement);
    }

    @Test
    void nodeThatStopsBesideAnAbsentVoterKeepsItsVotesAcrossAReboot() throws Exception {
        List<String> addresses = List.of(findFreeAddress(), findFreeAddress(), findFreeAddress());
        TestNode holder = startNode("n1", "holder", addresses.get(0), addresses.get(0), addresses);
        TestNode first = startNode("n2", "owner", addresses.get(1), addresses.get(1), addresses);
        TestNode absent = startNode("n3", "absent", addresses.get(2), addresses.get(2), addresses);
        foundCluster(holder, 3);
        absent.node.close();
        // The next process has not heard the notice of n3, and so takes it for crashed.
        first.node.close();
        TestNode second = startNode("n2", "owner", addresses.get(1), addresses.get(1), addresses);
        waitForResponse(
                second,
                "/v1/updates",
                "{\"updates\":[{\"op\":\"add\",\"tag\":\"b\",\"user_ids\":[1]}]}",
                "update_count");

        second.node.close();
        AnchorFiles.deleteFromSharedMemory(directory.resolve("owner"));

        assertUserIsServed(startNode("n2", "owner", addresses.get(1), addresses.get(1), addresses));
    }

    private void foundCluster(TestNode node, int nodeCount) throws Exception {
        assertThat(sendPost(node, "/v1/admin/init", "{\"node_count\":" + nodeCount + ",\"timeout_ms\":60000}"))
                .doesNotContain("error");
        waitForResponse(
                node, "/v1/updates", "{\"updates\":[{\"op\":\"add\",\"tag\":\"a\",\"user_ids\":[1]}]}", "update_count");
    }

    private void assertUserIsServed(TestNode node) throws Exception {
        waitForResponse(node, "/v1/count", "{\"expression\":\"a\"}", "\"count\":1");
    }

    private void waitForResponse(TestNode node, String path, String body, String expectedText) throws Exception {
        while (!sendPost(node, path, body).contains(expectedText)) {
            assertThat(node.exitStatus).isNotDone();
            Thread.sleep(50);
        }
    }

    private String sendPost(TestNode node, String path, String body) throws Exception {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + node.options.httpListenAddress() + path))
                .version(HttpClient.Version.HTTP_1_1)
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }

    private TestNode startNode(
            String nodeId, String directoryName, String address, String advertisedAddress, List<String> seedAddresses)
            throws IOException {
        NodeOptions options = new NodeOptions(
                nodeId,
                directory.resolve(directoryName),
                null,
                findFreeAddress(),
                null,
                address,
                advertisedAddress,
                seedAddresses,
                "",
                SecurityOptions.LOOPBACK_ONLY,
                Duration.ofSeconds(1),
                null,
                PlacementOptions.DEFAULT_RANGE_BYTES,
                true);
        CompletableFuture<Integer> exitStatus = new CompletableFuture<>();
        nodes.add(new TestNode(Node.start(options, Duration.ZERO, exitStatus::complete), options, exitStatus));
        return nodes.getLast();
    }

    static String findFreeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return "127.0.0.1:" + socket.getLocalPort();
        }
    }
}
