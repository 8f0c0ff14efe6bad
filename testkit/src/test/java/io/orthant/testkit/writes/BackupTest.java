package io.orthant.testkit.writes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.DefineRequest;
import io.orthant.client.api.Definition;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.RetentionRule;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.Update;
import io.orthant.server.backup.BackupList;
import io.orthant.server.backup.BackupSchedule;
import io.orthant.server.backup.BackupSummary;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

class BackupTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);
    private static final long[] SUPPRESSED_IDS = LongStream.concat(
                    LongStream.range(890_000, 899_999), LongStream.of(1L << 50))
            .toArray();

    private static final List<String> EXPRESSIONS =
            List.of("ALL", "NOT dense", "dense XOR sparse", "ANY(tag-*) AND dense", "empty", "\"naïve tag\"");

    @TempDir
    private Path directory;

    @Test
    void restoresIntoAClusterOfAnotherSize() throws IOException {
        List<Long> expectedCounts;
        List<TagCount> expectedTags;
        List<Definition> expectedDefinitions;
        long liveCount = 0;
        try (LocalCluster source = startCluster("source", 3);
                OrthantClient client = source.createClientBuilder().build()) {
            loadData(client);
            client.putDefinition(new DefineRequest("naïve name", "dense AND NOT sparse").withDescription("two\nlines"));
            client.setTimeZone(ZoneId.of("Asia/Tokyo"));
            client.getAdmin().setRetention("day:", Duration.ofDays(90));
            expectedDefinitions = client.listDefinitions("");
            expectedCounts = countAll(client);
            expectedTags = client.listTags("tag-", null, 10_000).tags();
            // The backup must not depend on this node, nor on a pause in the writes.
            source.killNode("n3");
            client.update(List.of(Update.add("live", liveCount++)));
            CompletableFuture<BackupSummary> backup = client.postAsync(
                    "/v1/admin/backup", Map.of("name", "first"), BackupSummary.class, Duration.ofMinutes(1));
            while (!backup.isDone()) {
                client.update(List.of(Update.add("live", liveCount++)));
            }

            assertThat(backup.join().userCount()).isEqualTo(expectedCounts.getFirst());
            assertThat(backup.join().fileCount()).isGreaterThanOrEqualTo(3);
            assertThatThrownBy(() -> post(client, "backup", "first")).hasMessageContaining("already exists");
            assertThatThrownBy(() -> post(client, "backup", "../outside")).hasMessageContaining("invalid_request");
            assertThatThrownBy(() -> post(client, "restore", "first")).hasMessageContaining("needs an empty cluster");
        }

        try (LocalCluster target = startCluster("target", 4);
                OrthantClient client = target.createClientBuilder().build()) {
            assertThatThrownBy(() -> post(client, "restore", "absent")).hasMessageContaining("does not exist");
            checkDamageIsRefused(client);
            client.suppressUsers(7);
            assertThatThrownBy(() -> post(client, "restore", "first")).hasMessageContaining("suppressed users");
            client.unsuppressUsers(7);
            assertThat(client.count("ALL")).isZero();

            // The members list still shows this node as running, so it is given a file.
            target.killNode("n2");
            checkNoNodeServesPartialData(
                    target,
                    client.postAsync(
                            "/v1/admin/restore", Map.of("name", "first"), BackupSummary.class, Duration.ofMinutes(1)),
                    expectedCounts.getFirst());

            assertThat(countAll(client)).isEqualTo(expectedCounts);
            assertThat(client.listTags("tag-", null, 10_000).tags()).isEqualTo(expectedTags);
            assertThat(client.listDefinitions("")).hasSize(1).isEqualTo(expectedDefinitions);
            assertThat(client.count("@'naïve name'")).isEqualTo(client.count("dense AND NOT sparse"));
            assertThat(client.getTimeZone().timeZone()).isEqualTo("Asia/Tokyo");
            assertThat(client.getAdmin().listRetentionRules())
                    .containsExactly(
                            new RetentionRule("day:", Duration.ofDays(90).toSeconds()));
            assertThat(client.count("live")).isBetween(1L, liveCount);
            client.update(List.of(Update.add("reloaded", SUPPRESSED_IDS), Update.add("reloaded", 899_999)));
            assertThat(client.count("reloaded")).isOne();
            assertThatThrownBy(() -> client.count("dropped")).hasMessageContaining("unknown_tag");
            assertThatThrownBy(() -> post(client, "restore", "first")).hasMessageContaining("needs an empty cluster");
        }
    }

    @Test
    void restoreBesideItsRunningOriginalNeedsAChoice() throws IOException {
        try (LocalCluster original = startCluster("original", 1);
                OrthantClient originalClient = original.createClientBuilder().build();
                LocalCluster successor = startCluster("successor", 1);
                OrthantClient client = successor.createClientBuilder().build()) {
            originalClient.update(List.of(Update.add("a", 1, 2, 3)));
            setSchedule(originalClient);
            Waits.waitUntil(
                    "the original has a backup",
                    TIMEOUT,
                    () -> !listBackups(client).isEmpty());
            BackupSummary first = listBackups(client).getFirst();

            assertThatThrownBy(() -> post(client, "restore", first.name())).hasMessageContaining("--new-data-set");
            assertThat(client.count("ALL")).isZero();

            client.post("/v1/admin/restore", Map.of("name", first.name(), "take_over", true), BackupSummary.class);
            originalClient.post("/v1/admin/backup/schedule", Map.of(), Map.class);
            setSchedule(client);
            Waits.waitUntil(
                    "the successor's backup has replaced it",
                    TIMEOUT,
                    () -> listBackups(client).stream().noneMatch(first::equals));
            BackupSummary second = listBackups(client).getFirst();
            assertThat(second.dataSetId()).isEqualTo(first.dataSetId());
            assertThat(second.clusterId()).isNotEqualTo(first.clusterId());

            post(client, "backup/verify", second.name());
            Files.move(directory.resolve("backups/_erasures"), directory.resolve("erasures"));
            assertThatThrownBy(() -> post(client, "backup/verify", second.name()))
                    .hasMessageContaining("does not reach back");
        }
    }

    /** A node pauses for a second after each file of erasures. */
    @Test
    void orderlyStopWritesThePendingErasures() throws IOException {
        try (LocalCluster source = startCluster("source", 1);
                OrthantClient client = source.createClientBuilder().build()) {
            client.update(List.of(Update.add("a", LongStream.range(0, 100).toArray())));
            post(client, "backup", "first");
            LongStream.range(0, 90).forEach(client::deleteUsers);
            source.stopNode("n1");
        }

        try (LocalCluster target = startCluster("target", 1);
                OrthantClient client = target.createClientBuilder().build()) {
            BackupSummary summary =
                    client.post("/v1/admin/restore", Map.of("name", "first", "take_over", true), BackupSummary.class);

            assertThat(summary.erasuresUntil()).isGreaterThanOrEqualTo(summary.createdAt());
            assertThat(client.count("a")).isEqualTo(10);
        }
    }

    @Test
    void retentionRulesAreCompletedAfterTheNodeOfTheRestoreHasFailed() throws IOException {
        List<RetentionRule> rules;
        try (LocalCluster source = startCluster("source", 1);
                OrthantClient client = source.createClientBuilder().build()) {
            client.update(List.of(Update.add("a", 1)));
            client.getAdmin().setRetention("day:", Duration.ofDays(1));
            LongStream.range(0, 100)
                    .forEach(index -> client.getAdmin().setRetention("day:" + index, Duration.ofDays(90)));
            rules = client.getAdmin().listRetentionRules();
            post(client, "backup", "first");
        }

        try (LocalCluster target = startCluster("target", 1);
                OrthantClient client =
                        target.createClientBuilder().retries(false).build()) {
            CompletableFuture<?> restore = client.postAsync(
                    "/v1/admin/restore", Map.of("name", "first", "take_over", true), Map.class, TIMEOUT);
            List<RetentionRule> firstRules = List.of();
            while (firstRules.isEmpty() && !restore.isDone()) {
                firstRules = client.getAdmin().listRetentionRules();
            }
            target.killNode("n1");
            assertThat(firstRules.size() == rules.size() || !firstRules.contains(rules.getFirst()))
                    .as("the rule of the shortest prefix is set last")
                    .isTrue();
            target.startNode("n1");
            target.awaitServing();

            Waits.waitUntil(
                    "all rules are set",
                    TIMEOUT,
                    () -> client.getAdmin().listRetentionRules().equals(rules));
        }
    }

    private static void setSchedule(OrthantClient client) {
        client.post(
                "/v1/admin/backup/schedule",
                Map.of("interval_seconds", BackupSchedule.MAX_SECONDS, "keep_count", 1),
                Map.class);
    }

    private static List<BackupSummary> listBackups(OrthantClient client) {
        return client.post("/v1/admin/backup/list", Map.of(), BackupList.class).backups();
    }

    @Test
    void failsThroughEveryNodeIfEachHasItsOwnDirectory() throws IOException {
        LocalClusterOptions options = LocalClusterOptions.ofFreePorts(3)
                .withHeap("256m")
                .withServerArguments(index -> List.of(
                        "--backup-dir", directory.resolve("disk-" + index).toString()));
        try (LocalCluster cluster = LocalCluster.start(directory.resolve("cluster"), options)) {
            // One of the nodes writes the only file through itself.
            for (String url : cluster.getUrls()) {
                try (OrthantClient client =
                        cluster.createClientBuilder().urls(url).discovery(false).build()) {
                    assertThatThrownBy(() -> post(client, "backup", "first"))
                            .hasMessageContaining("the same shared directory");
                }
            }
        }
    }

    @Test
    void restoresMoreUsersThanOneRangeHoldsWithManualPlacement() throws IOException {
        long usersPerRange = 1L << 29;
        int rangeCount = 5;
        LocalClusterOptions options = LocalClusterOptions.ofFreePorts(1)
                .withHeap("512m")
                .withServerArguments(_ -> List.of(
                        "--manual-placement",
                        "--backup-dir",
                        directory.resolve("backups").toString()));
        try (LocalCluster source = LocalCluster.start(directory.resolve("source"), options);
                OrthantClient client = source.createClientBuilder().build()) {
            for (long firstId = 0; firstId < rangeCount * usersPerRange; firstId += usersPerRange) {
                client.getAdmin().split(firstId + usersPerRange);
                RoaringBitmap members = RoaringBitmap.bitmapOfRange(firstId, firstId + usersPerRange);
                ByteBuffer body = ByteBuffer.allocate(members.serializedSizeInBytes());
                members.serialize(body);
                client.importData(ImportFormat.ROARING32, "everybody", false, body.array());
            }
            post(client, "backup", "first");
        }

        try (LocalCluster target = LocalCluster.start(directory.resolve("target"), options);
                OrthantClient client = target.createClientBuilder().build()) {
            post(client, "restore", "first");

            assertThat(client.count("everybody")).isEqualTo(rangeCount * usersPerRange);
        }
    }

    private static void checkNoNodeServesPartialData(LocalCluster cluster, CompletableFuture<?> restore, long userCount)
            throws IOException {
        List<OrthantClient> clients = new ArrayList<>();
        try {
            for (String url : cluster.getUrls()) {
                clients.add(cluster.createClientBuilder()
                        .urls(url)
                        .discovery(false)
                        .retries(false)
                        .build());
            }
            boolean wasRestored = false;
            for (int index = 0; !restore.isDone() || !wasRestored; index++) {
                boolean mustBeRestored = wasRestored || restore.isDone();
                if (restore.isDone()) {
                    restore.join();
                }
                try {
                    long count = clients.get(index % clients.size()).count("ALL");
                    assertThat(count).isIn(mustBeRestored ? List.of(userCount) : List.of(0L, userCount));
                    wasRestored = count == userCount;
                } catch (OrthantException e) {
                    assertThat(e.getCode().isRetryable()).as(e.getMessage()).isTrue();
                }
            }
        } finally {
            clients.forEach(OrthantClient::close);
        }
        restore.join();
    }

    private void checkDamageIsRefused(OrthantClient client) throws IOException {
        Path backup = directory.resolve("backups/first");
        Path rangeFile;
        try (Stream<Path> files = Files.list(backup)) {
            rangeFile = files.filter(file -> file.getFileName().toString().startsWith("range-0-"))
                    .findFirst()
                    .orElseThrow();
        }
        byte[] original = Files.readAllBytes(rangeFile);
        byte[] damaged = original.clone();
        damaged[damaged.length / 2] ^= 1;
        Files.write(rangeFile, damaged);
        assertThatThrownBy(() -> post(client, "restore", "first")).hasMessageContaining("is damaged");
        Files.delete(rangeFile);
        assertThatThrownBy(() -> post(client, "backup/verify", "first")).hasMessageContaining("is missing");
        Files.write(rangeFile, original);

        Path manifest = backup.resolve("manifest.json");
        String text = Files.readString(manifest);
        Files.writeString(manifest, text.replaceFirst("(\"format_version\" : )\\d+", "$199"));
        assertThatThrownBy(() -> post(client, "restore", "first")).hasMessageContaining("format_version 99");
        Files.writeString(manifest, text.replace("\"to_id\" : null", "\"to_id\" : " + (1L << 50)));
        assertThatThrownBy(() -> post(client, "restore", "first")).hasMessageContaining("has no file for the IDs");
        Files.writeString(manifest, text);
    }

    private static void loadData(OrthantClient client) {
        client.getAdmin().split(1 << 20);
        client.getAdmin().split(1L << 32);
        SplittableRandom random = new SplittableRandom(1);
        client.update(List.of(Update.add("dense", LongStream.range(0, 900_000).toArray())));
        List<Update> updates = new ArrayList<>(List.of(
                Update.add("sparse", random.longs(1000, 0, Long.MAX_VALUE).toArray()),
                Update.add("naïve tag", 5, Long.MAX_VALUE),
                Update.add("empty", 3_000_001),
                Update.remove("empty", 3_000_001),
                Update.add("dropped", 3_000_002)));
        for (int index = 0; index < 5000; index++) {
            updates.add(
                    Update.add("tag-" + index, random.longs(20, 0, 2_000_000).toArray()));
        }
        client.update(updates);
        client.dropTag("dropped");
        client.deleteUsers(899_999);
        client.suppressUsers(SUPPRESSED_IDS);
    }

    private LocalCluster startCluster(String name, int nodeCount) throws IOException {
        return LocalCluster.start(
                directory.resolve(name),
                LocalClusterOptions.ofFreePorts(nodeCount)
                        .withHeap("256m")
                        .withServerArguments(_ -> List.of(
                                "--backup-dir", directory.resolve("backups").toString())));
    }

    private static List<Long> countAll(OrthantClient client) {
        return EXPRESSIONS.stream().map(client::count).toList();
    }

    private static void post(OrthantClient client, String operation, String name) {
        client.post("/v1/admin/" + operation, Map.of("name", name), BackupSummary.class);
    }
}
