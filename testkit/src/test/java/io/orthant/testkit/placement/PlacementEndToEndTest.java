package io.orthant.testkit.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.cli.cluster.LocalNode;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.NodeInfo;
import io.orthant.client.api.RangeInfo;
import io.orthant.client.api.Update;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes the shape of a cluster of real processes while a client writes and checks every count. */
class PlacementEndToEndTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int CHUNK = 1 << 16;

    /** Adds random users of one interval as fast as one request at a time allows, and counts after each request. */
    private static final class CheckedLoad implements AutoCloseable {
        private final AtomicBoolean isStopped = new AtomicBoolean();
        private final CompletableFuture<Void> result;

        CheckedLoad(OrthantClient client, int firstId, int endId, int batchSize) {
            result = CompletableFuture.runAsync(
                    () -> {
                        SplittableRandom random = new SplittableRandom(1);
                        BitSet expected = new BitSet();
                        do {
                            long[] userIds =
                                    random.longs(batchSize, firstId, endId).toArray();
                            boolean isAdd = expected.isEmpty() || random.nextBoolean();
                            client.update(List.of(isAdd ? Update.add("a", userIds) : Update.remove("a", userIds)));
                            Arrays.stream(userIds).forEach(userId -> expected.set((int) userId, isAdd));
                            assertThat(client.count("a")).isEqualTo(expected.cardinality());
                        } while (!isStopped.get());
                    },
                    Thread::startVirtualThread);
        }

        void waitUntil(String description, BooleanSupplier condition) {
            Waits.waitUntil(description, TIMEOUT, () -> result.isDone() || condition.getAsBoolean());
            result.getNow(null);
        }

        @Override
        public void close() {
            isStopped.set(true);
            result.join();
        }
    }

    private static boolean isReplicatedWithout(OrthantClient client, String nodeId) {
        return client.getRanges().stream()
                .allMatch(range ->
                        range.inSyncReplicas().size() == 3 && !range.replicas().contains(nodeId));
    }

    @Test
    void hotTailSplitsAndSpreadsToAnAddedNodeAndTheControllerIsRemoved(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.builder(directory).nodeCount(3).start();
                CheckedLoad load = new CheckedLoad(cluster.getClient(), 48 * CHUNK, 64 * CHUNK, 10_000)) {
            OrthantClient client = cluster.getClient();
            load.waitUntil("the tail has split", () -> client.getRanges().size() >= 3);

            String addedNodeId = cluster.getLauncher().addNode().nodeId();
            load.waitUntil(
                    "the added node has a replica",
                    () -> client.getRanges().stream()
                            .anyMatch(range -> range.replicas().contains(addedNodeId)));

            client.getAdmin().drain("n2");
            assertThat(client.getRanges()).noneMatch(range -> range.replicas().contains("n2"));
            assertThat(client.getAdmin().checkSafeToStop("n2").safe()).isTrue();
            client.getAdmin().resume("n2");

            cluster.getLauncher().removeNode("n1");
            load.waitUntil("every range has three replicas", () -> isReplicatedWithout(client, "n1"));
            load.waitUntil(
                    "n1 is not listed",
                    () -> client.getNodes().stream().map(NodeInfo::nodeId).noneMatch("n1"::equals));
        }
    }

    @Test
    void deadControllerIsReplacedAndADuplicateNodeIdIsRefused(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.builder(directory).nodeCount(4).start();
                CheckedLoad load = new CheckedLoad(cluster.getClient(), 0, 4 * CHUNK, 10)) {
            OrthantClient client = cluster.getClient();
            client.getAdmin().split(CHUNK);
            client.getAdmin().split(2 * CHUNK);
            assertThat(client.getRanges()).extracting(RangeInfo::fromId).contains(0L, (long) CHUNK, 2L * CHUNK);
            cluster.awaitReplication();

            cluster.killNode("n1");
            Path duplicateLog = directory.resolve("duplicate.log");
            Process duplicate =
                    startDuplicate(cluster.getLauncher().getNode("n3"), directory.resolve("duplicate"), duplicateLog);
            try {
                load.waitUntil("the duplicate has exited", () -> !duplicate.isAlive());
            } finally {
                duplicate.destroyForcibly();
            }
            assertThat(duplicateLog).content().contains("node ID n3 is in use");

            load.waitUntil("n1's replicas are replaced", () -> isReplicatedWithout(client, "n1"));
            client.getAdmin().split(3 * CHUNK);
        }
    }

    /** Starts {@code node}'s command with other ports and an empty data directory. */
    private static Process startDuplicate(LocalNode node, Path dataDirectory, Path logFile) throws IOException {
        List<String> command = new ArrayList<>(node.command());
        command.set(command.indexOf("--data-dir") + 1, dataDirectory.toString());
        try (ServerSocket http = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            command.set(command.indexOf("--http") + 1, "127.0.0.1:" + http.getLocalPort());
            command.set(command.indexOf("--listen") + 1, "127.0.0.1:" + peer.getLocalPort());
        }
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
    }
}
