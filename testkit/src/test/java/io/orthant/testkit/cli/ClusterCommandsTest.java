package io.orthant.testkit.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.Ports;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.Json;
import io.orthant.server.placement.cluster.Release;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The life cycle of a local cluster, through {@code bin/orthant}. */
class ClusterCommandsTest {
    private static final String DATA = "my data";

    @TempDir
    Path directory;

    private final int basePort = Ports.findFreeBlock(8);
    private final String url = "http://127.0.0.1:" + basePort;
    private Shell shell;

    @BeforeEach
    void createShell() {
        shell = new Shell(directory, Shell.CHECKOUT);
        shell.setVariable("ORTHANT_URL", url);
    }

    @AfterEach
    void stopCluster() throws IOException {
        if (LocalCluster.exists(directory.resolve(DATA))) {
            LocalCluster.open(directory.resolve(DATA), List.of()).close();
        }
    }

    @Test
    void restartsANodeByHandOnAnEmptyDirectoryAndStopsIt() throws Exception {
        startCluster(3);
        shell.runScript("seq 1000 | \"$ORTHANT\" import - --tag a");
        JsonNode node = readNodes().get(0);
        assertThat(node.get("node_id").asText()).isEqualTo("n1");
        assertThat(node.get("http_url").asText()).isEqualTo(url);

        ProcessHandle.of(node.get("pid").asLong()).orElseThrow().destroyForcibly();
        Waits.waitUntil("n1 has released its ports", Duration.ofSeconds(30), () -> Ports.areFree(basePort, 2));
        assertThat(shell.tryOrthant("cluster", "status", "--data-dir", DATA).output())
                .contains("n1," + url + ",stopped");
        TestCluster.deleteDirectory(Path.of(node.get("data_directory").asText()));
        Process restarted = new ProcessBuilder(
                        node.get("command").valueStream().map(JsonNode::asText).toList())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("by-hand.log").toFile())
                .start();
        LocalCluster.open(directory.resolve(DATA), List.of()).awaitReady("n1");
        assertThat(shell.runOrthant("count", "a")).isEqualTo("1000\n");
        assertThat(shell.runOrthant("cluster", "status", "--data-dir", DATA)).contains("running," + restarted.pid());

        assertThat(shell.runOrthant("cluster", "stop", "--data-dir", DATA)).isEqualTo("Stopped 3 nodes.\n");
        assertThat(restarted.waitFor(30, TimeUnit.SECONDS)).isTrue();
        assertThat(shell.tryOrthant("count", "a").errors())
                .contains("cannot connect to " + url)
                .hasLineCount(1);

        shell.runOrthant("cluster", "start", "--data-dir", DATA);
        assertThat(shell.runOrthant("count", "a")).isEqualTo("1000\n");
    }

    @Test
    void growsRestartsAndShrinksWhileCountsSucceed() throws IOException {
        startCluster(3);
        shell.runScript("seq 200000 | \"$ORTHANT\" import - --tag a");
        AtomicBoolean isFinished = new AtomicBoolean();
        try (OrthantClient client = LocalCluster.open(directory.resolve(DATA), List.of())
                .createClientBuilder()
                .queryTimeout(Duration.ofSeconds(30))
                .build()) {
            CompletableFuture<Void> counts = CompletableFuture.runAsync(
                    () -> {
                        while (!isFinished.get()) {
                            assertThat(client.count("a")).isEqualTo(200_000);
                            java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
                        }
                    },
                    task -> Thread.ofPlatform().start(task));
            try {
                shell.runOrthant("cluster", "add-node", "--data-dir", DATA);
                List<JsonNode> oldPids = readNodes().findValues("pid");
                shell.runOrthant("cluster", "restart", "--data-dir", DATA);
                assertThat(readNodes().findValues("pid")).hasSize(4).doesNotContainAnyElementsOf(oldPids);
                shell.runOrthant("node", "drain", "n2");
                assertThat(shell.runOrthant("ranges")).doesNotContain("n2");
                assertThat(shell.runOrthant("node", "safe-to-stop", "n2")).isEqualTo("safe\n");
                shell.runOrthant("cluster", "remove-node", "n2", "--data-dir", DATA);
            } finally {
                isFinished.set(true);
            }
            counts.join();
        }
        assertThat(shell.runOrthant("nodes")).contains("n1", "n3", "n4").doesNotContain("n2");
    }

    @Test
    void foundsAOneNodeClusterWithServerAndInit() throws IOException {
        shell.setVariable("HTTP_PORT", Integer.toString(basePort));

        String output = shell.runScript("""
                "$ORTHANT" server --node-id only --data-dir node --http "127.0.0.1:$HTTP_PORT" \\
                  --listen "127.0.0.1:$((HTTP_PORT + 1))" > server.log 2>&1 &
                server=$!
                trap 'kill $server; wait $server || true' EXIT
                "$ORTHANT" init --nodes 1 >&2
                echo 5 | "$ORTHANT" import - --tag a >&2
                "$ORTHANT" count a
                """);

        assertThat(output).isEqualTo("1\n");
    }

    @Test
    void passesServerOptionsToAnAddedNodeAndRefusesNewOnes() throws IOException {
        shell.runOrthant(
                "cluster", "start", "--nodes", 1, "--data-dir", DATA, "--base-port", basePort, "--", "--zone", "east");
        assertThat(directory.resolve(DATA).resolve("backups")).isDirectory();

        shell.runOrthant("cluster", "add-node", "--data-dir", DATA);
        assertThat(shell.runOrthant("nodes").lines().skip(1))
                .hasSize(2)
                .allMatch(line -> line.endsWith(",east," + Release.CURRENT_VERSION));

        shell.runOrthant("cluster", "start", "--data-dir", DATA, "--", "--zone", "east");
        Shell.Result result = shell.tryOrthant("cluster", "start", "--data-dir", DATA, "--", "--zone", "west");
        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.errors()).contains("--zone west", "cluster.json");
    }

    @Test
    void keepsTheOtherNodesRunningWhenOneCannotRestart() throws IOException {
        startCluster(3);
        shell.runOrthant("cluster", "stop", "--data-dir", DATA);
        Path dataDirectory = directory.resolve(DATA).resolve("n3");
        TestCluster.deleteDirectory(dataDirectory);
        Files.createFile(dataDirectory);

        Shell.Result result = shell.tryOrthant("cluster", "start", "--data-dir", DATA);

        assertThat(result.exitCode()).isEqualTo(1);
        assertThat(result.errors()).contains("node n3 exited");
        LocalCluster cluster = LocalCluster.open(directory.resolve(DATA), List.of());
        assertThat(cluster.findProcesses()).containsOnlyKeys("n1", "n2");
        cluster.awaitReady("n1");
    }

    @Test
    void refusesAPortInUse() throws IOException {
        try (ServerSocket socket = new ServerSocket(basePort + 3, 1, InetAddress.getLoopbackAddress())) {
            Shell.Result result = shell.tryOrthant("cluster", "start", "--data-dir", DATA, "--base-port", basePort);

            assertThat(result.exitCode()).isEqualTo(1);
            assertThat(result.errors()).contains(Integer.toString(socket.getLocalPort()), "--base-port");
            assertThat(LocalCluster.exists(directory.resolve(DATA))).isFalse();
        }
    }

    private void startCluster(int nodeCount) throws IOException {
        shell.runOrthant(
                "cluster",
                "start",
                "--nodes",
                nodeCount,
                "--data-dir",
                DATA,
                "--base-port",
                basePort,
                "--heap",
                "512m");
    }

    private JsonNode readNodes() throws IOException {
        return Json.MAPPER
                .readTree(directory.resolve(DATA).resolve("cluster.json").toFile())
                .get("nodes");
    }
}
