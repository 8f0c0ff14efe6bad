package io.orthant.testkit.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.OrthantClient;
import io.orthant.server.coordinator.read.ReadMessages;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.coordinator.write.protocol.WriteMessages;
import io.orthant.server.placement.cluster.PlacementMessages;
import io.orthant.server.replica.protocol.ReplicaMessages;
import io.orthant.server.replica.range.Attestation;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import io.orthant.testkit.history.Event;
import io.orthant.testkit.history.History;
import io.orthant.testkit.history.HistoryChecker;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades one node at a time to a version with other messages, beside counts, updates, splits and moves. */
class RollingUpgradeTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    private final String originalClassPath = System.getProperty("java.class.path");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @AfterEach
    void restoreClassPath() {
        System.setProperty("java.class.path", originalClassPath);
    }

    @Test
    void historyIsCorrectWhileTwoVersionsRun() throws IOException, InterruptedException {
        // Nodes inherit this class path, and ignore an entry that was missing at their start.
        Path jarFile = directory.resolve("next-version.jar");
        System.setProperty("java.class.path", jarFile + File.pathSeparator + originalClassPath);
        History history = new History();
        IdLayout layout = new IdLayout(64);
        try (TestCluster cluster = TestCluster.builder(directory.resolve("cluster"))
                        .nodeCount(4)
                        .start();
                Caller caller =
                        new Caller(history, OrthantClient.builder(), cluster.getUrls(), Duration.ofSeconds(10));
                ClientThreads threads = new ClientThreads(history)) {
            buildNextVersion(jarFile);
            Workloads workloads = new Workloads(caller, history, layout, threads);
            ConstantWorkload.loadData(cluster.getClient(), null);
            AdminWorkload admin = new AdminWorkload(cluster.getClient(), history, layout, 1);
            workloads.startThreads(TIMEOUT.multipliedBy(4));
            threads.startThreads(1, Duration.ofMillis(100), admin::runOperation);

            for (String nodeId : cluster.getNodeIds()) {
                if (nodeId.equals(cluster.getNodeIds().getLast())) {
                    assertThat(countUnknownMessages(cluster, nodeId)).isPositive();
                }
                cluster.killNode(nodeId);
                cluster.startNode(nodeId);
                cluster.awaitReplication();
                awaitIncrease(
                        "reads",
                        20,
                        () -> history.listEvents(Event.TokenRead.class).size());
                awaitIncrease(
                        "writes",
                        20,
                        () -> history.listEvents(Event.SetWrite.class).size());
                awaitIncrease("splits and moves", 3, () -> admin.getSplitCount() + admin.getMoveCount());
                assertThat(countUnknownMessages(cluster, nodeId)).isZero();
            }
            workloads.finishAndReadAll();
            assertThat(HistoryChecker.findViolations(history))
                    .as("violations; the logs are in %s", directory)
                    .isEmpty();
        }
    }

    /** Messages of each protocol gain a field, and a message of a new type precedes each reply to a read. */
    private void buildNextVersion(Path jarFile) throws IOException {
        NextVersionBuilder builder = new NextVersionBuilder();
        for (Class<? extends Record> type : List.of(
                Message.Call.class,
                Job.class,
                Evaluation.class,
                Attestation.class,
                WriteMessages.Proposal.class,
                WriteMessages.ReplicaReply.class,
                ReplicaMessages.RaftFrame.class,
                ReplicaMessages.Envelope.class,
                PlacementMessages.NodeReport.class)) {
            builder.addOptionalField(type);
        }
        builder.replaceText(Message.class, "record Cancel", "record Added(String text) implements Message {} $0");
        builder.replaceText(ReadMessages.class, "Message.Call.class", "Message.Added.class, $0");
        builder.replaceText(RpcServer.class, "transport.register", "$0(Message.Added.class, (_, _) -> {}); $0");
        builder.replaceText(
                RpcServer.class,
                "activeCalls.remove",
                "transport.send(key.senderNodeId(), Transport.Lane.INTERACTIVE, new Message.Added(\"text\")); $0");
        builder.buildJar(directory.resolve("build"), jarFile);
    }

    private static void awaitIncrease(String name, int increase, IntSupplier counter) {
        int expectedCount = counter.getAsInt() + increase;
        Waits.waitUntil(increase + " more " + name + " succeed", TIMEOUT, () -> counter.getAsInt() >= expectedCount);
    }

    private static double countUnknownMessages(TestCluster cluster, String nodeId) throws IOException {
        try (InputStream input =
                URI.create(cluster.getUrl(nodeId) + "/metrics").toURL().openStream()) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.startsWith("orthant_transport_unknown_messages_total"))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        }
    }
}
