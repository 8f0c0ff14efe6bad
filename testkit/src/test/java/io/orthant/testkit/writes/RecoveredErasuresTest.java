package io.orthant.testkit.writes;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.OrthantClient;
import io.orthant.client.api.IdType;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.StreamChange;
import io.orthant.client.api.StreamPosition;
import io.orthant.client.api.Update;
import io.orthant.server.ExpectedToFail;
import io.orthant.testkit.cluster.TestCluster;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveredErasuresTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    private Path directory;

    @Test
    void recoveryFromAStaleReplicaRepeatsTheErasuresOfTheLocation() throws IOException {
        try (TestCluster cluster = startCluster(3)) {
            OrthantClient client = cluster.getClient();
            client.changeStreamsAsync(List.of(StreamChange.ofSeek("log", new StreamPosition(1, 0, ""))), List.of())
                    .join();
            client.update(List.of(Update.add("a", List.of("ann", "bob", "cy", "returned"))));
            client.post("/v1/admin/backup", Map.of("name", "first"), Map.class);
            // Without n3, each acknowledged write is on n1.
            cluster.killNode("n3");
            client.deleteUsers(List.of("returned"));
            client.update(List.of(Update.add("a", List.of("returned"))));
            client.suppressUsers(List.of("unsuppressed"));
            awaitSuppression("unsuppressed");
            cluster.startNode("n3");
            cluster.awaitReplication();

            cluster.killNode("n1");
            advanceStream(client, "bob", "dee");
            client.deleteUsers(List.of("bob", "dee"));
            client.unsuppressUsers(List.of("unsuppressed"));
            client.suppressUsers(List.of("cy", "last-user"));
            awaitSuppression("last-user");
            cluster.killNode("n2");
            cluster.killNode("n3");
            cluster.startNode("n1");
            try (OrthantClient survivor = cluster.connectToNode("n1")) {
                recoverCluster(survivor, Map.of("exclude", List.of("n2", "n3"), "confirm", true));

                advanceStream(survivor, "bob", "dee");
                survivor.update(List.of(Update.add("a", List.of("cy", "unsuppressed"))));

                assertThat(survivor.listStringUsers("ALL", 100, QueryOptions.DEFAULT)
                                .userIds())
                        .containsExactlyInAnyOrder("ann", "returned", "unsuppressed");
            }
        }
    }

    @Test
    void emptyRangeOfARecoveryRecordsItsErasures() throws IOException {
        try (TestCluster cluster = startCluster(4)) {
            createFirstBackup(cluster);
            try (OrthantClient survivor = recoverWithEmptyRange(cluster)) {
                Waits.waitUntil("a suppression reaches the location", TIMEOUT, () -> {
                    survivor.suppressUsers(List.of("last-user"));
                    return hasSuppression("last-user");
                });
            }
        }
    }

    @Test
    @ExpectedToFail(reason = "a range that starts empty reads no erasures", message = "expected: 0L.*but was: 1L")
    void emptyRangeOfARecoveryRepeatsTheSuppressionsOfTheLocation() throws IOException {
        try (TestCluster cluster = startCluster(4)) {
            createFirstBackup(cluster);
            cluster.getClient().suppressUsers(List.of("suppressed"));
            awaitSuppression("suppressed");
            try (OrthantClient survivor = recoverWithEmptyRange(cluster)) {
                survivor.update(List.of(Update.add("a", List.of("suppressed"))));

                assertThat(survivor.count("ALL")).isZero();
            }
        }
    }

    @Test
    @ExpectedToFail(
            reason = "a replica from before the first backup has no data set",
            message = "users after the recovery")
    void recoveryFromAReplicaThatMissedTheFirstBackupRepeatsTheErasures() throws IOException {
        try (TestCluster cluster = startCluster(3)) {
            OrthantClient client = cluster.getClient();
            cluster.awaitReplication();
            // Without n3, the acknowledged write is on n1.
            cluster.killNode("n3");
            client.update(List.of(Update.add("a", List.of("ann", "suppressed"))));
            cluster.startNode("n3");
            cluster.awaitReplication();
            cluster.killNode("n1");
            client.update(List.of(Update.add("a", List.of("ann"))));
            client.post("/v1/admin/backup", Map.of("name", "first"), Map.class);
            client.suppressUsers(List.of("suppressed"));
            awaitSuppression("suppressed");
            cluster.killNode("n2");
            cluster.killNode("n3");
            cluster.startNode("n1");
            try (OrthantClient survivor = cluster.connectToNode("n1")) {
                recoverCluster(survivor, Map.of("exclude", List.of("n2", "n3"), "confirm", true));
                // An update waits until the erasures are repeated.
                survivor.update(List.of(Update.add("a", List.of("ann"))));

                assertThat(survivor.count("ALL")).as("users after the recovery").isOne();
            }
        }
    }

    private static void createFirstBackup(TestCluster cluster) {
        cluster.awaitReplication();
        cluster.getClient().post("/v1/admin/backup", Map.of("name", "first"), Map.class);
    }

    /** Loses all replicas of the only range, and returns a client of the remaining node. */
    private static OrthantClient recoverWithEmptyRange(TestCluster cluster) throws IOException {
        List<String> lostIds = cluster.getClient().getRanges().getFirst().replicas();
        String survivorId = cluster.getNodeIds().stream()
                .filter(id -> !lostIds.contains(id))
                .findFirst()
                .orElseThrow();
        OrthantClient survivor = cluster.connectToNode(survivorId);
        // It brings that node's metadata up to date.
        survivor.post("/v1/admin/backup/list", Map.of(), Map.class);
        lostIds.forEach(cluster::killNode);
        recoverCluster(survivor, Map.of("exclude", lostIds, "allow_empty_ranges", List.of("0"), "confirm", true));
        return survivor;
    }

    private TestCluster startCluster(int nodeCount) throws IOException {
        return TestCluster.builder(directory.resolve("cluster"))
                .nodeCount(nodeCount)
                .withOptions(options -> options.withIdType(IdType.STRING)
                        .withServerArguments(_ -> List.of(
                                "--manual-placement",
                                "--backup-dir",
                                directory.resolve("backups").toString())))
                .start();
    }

    private static void recoverCluster(OrthantClient client, Map<String, Object> request) {
        Waits.waitUntil(
                "the recovery succeeds",
                TIMEOUT,
                () -> client.postAsync("/v1/admin/recover", request, Map.class, TIMEOUT)
                        .handle((_, failure) -> failure == null)
                        .join());
        Waits.waitUntil("the range serves", TIMEOUT, () -> client.count("ALL") >= 0);
    }

    private static void advanceStream(OrthantClient client, String... userIds) {
        StreamChange advance = new StreamChange(
                StreamChange.Op.ADVANCE,
                "log",
                new StreamPosition(1, 2, ""),
                List.of(new StreamChange.ExpectedOffset(0, 0)));
        client.changeStreamsAsync(List.of(advance), List.of(Update.add("b", List.of(userIds))))
                .join();
    }

    private void awaitSuppression(String userId) {
        Waits.waitUntil("the location has the suppression of " + userId, TIMEOUT, () -> hasSuppression(userId));
    }

    /** Suppressions are the only erasures that name their users, and a range writes its erasures in order. */
    private boolean hasSuppression(String userId) {
        try (Stream<Path> files = Files.walk(directory.resolve("backups/_erasures"))) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".erasures")).toList()) {
                if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(userId)) {
                    return true;
                }
            }
            return false;
        } catch (IOException | UncheckedIOException _) {
            // A draft was renamed during the walk.
            return false;
        }
    }
}
