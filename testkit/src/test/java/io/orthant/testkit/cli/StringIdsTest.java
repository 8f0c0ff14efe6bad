package io.orthant.testkit.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.ids.IdHash;
import io.orthant.bitmap.ids.StringId;
import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.cli.cluster.Ports;
import io.orthant.client.BundleWriter;
import io.orthant.client.OrthantClient;
import io.orthant.client.Producer;
import io.orthant.client.api.ExportFormat;
import io.orthant.client.api.IdType;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.RangeInfo;
import io.orthant.client.api.StringUsersResponse;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.TagSelection;
import io.orthant.client.api.Update;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.roaringbitmap.RoaringBitmap;

/** Uses every feature with string IDs on real processes, and compares the cluster with a model. Kafka is in its own test. */
class StringIdsTest {
    /** Two IDs with the same position, from a birthday search. */
    private static final List<String> COLLIDING_IDS = List.of("3deda7800c150149", "475c1e75829c6875");

    private static final List<String> UNUSUAL_IDS =
            List.of("-42", "007", "7", "Doe, \"J\"", "\u00e9", "e\u0301", "用户😀", "x".repeat(256));
    private static final List<String> UUIDS = IntStream.range(0, 70_000)
            .mapToObj(index ->
                    UUID.nameUUIDFromBytes(("user" + index).getBytes(UTF_8)).toString())
            .toList();
    private static final long MIDDLE_POSITION = 1L << 62;

    @TempDir
    private Path directory;

    /** The expected members of each tag, and of {@code ALL}. */
    private final Map<String, Set<String>> model = new HashMap<>();

    @Test
    void everyFeatureWorksAcrossSplitsMovesARestartAndARestore() throws IOException {
        Shell shell = new Shell(directory, Shell.CHECKOUT);
        shell.runOrthant(
                "cluster",
                "start",
                "--id-type",
                "string",
                "--nodes",
                4,
                "--heap",
                "512m",
                "--data-dir",
                "source",
                "--base-port",
                Ports.findFreeBlock(8));
        try (LocalCluster cluster = LocalCluster.open(directory.resolve("source"), List.of());
                OrthantClient client = cluster.createClientBuilder().build()) {
            shell.setVariable("ORTHANT_URL", cluster.getUrls().getFirst());
            assertThat(client.getIdType()).isEqualTo(IdType.STRING);
            importFiles(shell, client);
            client.getAdmin().split(MIDDLE_POSITION);
            applyUpdates(client);
            moveLastRange(client);
            deleteUsers(shell, client);
            client.getAdmin().split(MIDDLE_POSITION / 2);
            checkRefusals(client);
            checkContent(client);
            checkReads(shell, client);
            shell.runOrthant("backup", "first");
            cluster.stop();
            shell.runOrthant("cluster", "start", "--data-dir", "source");
            checkContent(client);
            assertThat(shell.tryOrthant("cluster", "start", "--data-dir", "source", "--id-type", "integer")
                            .errors())
                    .contains("holds a cluster of string IDs");
        }
        useNewCluster(IdType.INTEGER, client -> {
            assertThatThrownBy(() -> restoreBackup(client)).hasMessageContaining("founded with --id-type string");
            assertThat(client.count("ALL")).isZero();
        });
        useNewCluster(IdType.STRING, client -> {
            restoreBackup(client);
            checkContent(client);
        });
    }

    private void importFiles(Shell shell, OrthantClient client) throws IOException {
        try (OutputStream output = Files.newOutputStream(directory.resolve("users.bundle"))) {
            BundleWriter bundle = new BundleWriter(new BufferedOutputStream(output));
            bundle.write(UUIDS, Map.of("bundled", RoaringBitmap.bitmapOfRange(100, UUIDS.size())));
            bundle.finish();
        }
        Files.writeString(
                directory.resolve("events.csv"), "tag,user_id\nrows," + String.join("\nrows,", UUIDS.subList(0, 5000)));
        shell.runOrthant("import", "users.bundle", "events.csv");
        addToModel("bundled", UUIDS.subList(100, UUIDS.size()));
        addToModel("rows", UUIDS.subList(0, 5000));

        client.update(List.of(Update.add("list", UUIDS.subList(0, 10))));
        client.importData(
                ImportFormat.IDS, "list", true, String.join("\n", UNUSUAL_IDS).getBytes(UTF_8));
        addToModel("list", UNUSUAL_IDS);
    }

    private void applyUpdates(OrthantClient client) {
        client.update(List.of(Update.add("list", COLLIDING_IDS), Update.add("list", 8, -42), Update.remove("list", 7)));
        addToModel("list", COLLIDING_IDS);
        addToModel("list", List.of("8"));
        model.get("list").remove("7");
        try (Producer producer = client.createProducer()) {
            UUIDS.subList(0, 1000).forEach(userId -> producer.add("stream", userId));
            producer.add("stream", 7);
            producer.add("stream", "007");
            producer.remove("stream", "7");
            COLLIDING_IDS.forEach(userId -> producer.add("stream", userId));
            producer.remove("stream", COLLIDING_IDS.getFirst());
        }
        addToModel("stream", UUIDS.subList(0, 1000));
        addToModel("stream", List.of("007", COLLIDING_IDS.getLast()));
        assertThat(client.saveTag("saved", "rows AND NOT bundled")).isEqualTo(100);
        addToModel("saved", UUIDS.subList(0, 100));
    }

    private static void moveLastRange(OrthantClient client) {
        RangeInfo range = client.getRanges().getLast();
        String target = Stream.of("n1", "n2", "n3", "n4")
                .filter(nodeId -> !range.replicas().contains(nodeId))
                .findAny()
                .orElseThrow();
        client.getAdmin().move(range.rangeId(), range.replicas().getFirst(), target);
    }

    private void deleteUsers(Shell shell, OrthantClient client) throws IOException {
        Files.write(directory.resolve("erasures.txt"), UUIDS.subList(50, 150));
        shell.runOrthant("delete-users", "--file", "erasures.txt", "--", "-42");
        for (Set<String> members : model.values()) {
            UUIDS.subList(50, 150).forEach(members::remove);
            members.remove("-42");
        }
        client.update(List.of(Update.add("returned", UUIDS.subList(50, 60))));
        addToModel("returned", UUIDS.subList(50, 60));

        shell.runOrthant("delete-users", "--suppress", UUIDS.get(60), UUIDS.get(200), "never-known", "unsuppressed");
        model.values().forEach(members -> members.remove(UUIDS.get(200)));
        shell.runOrthant("unsuppress-users", "unsuppressed");
        client.update(
                List.of(Update.add("returned", List.of(UUIDS.get(60), UUIDS.get(200), "never-known", "unsuppressed"))));
        addToModel("returned", List.of("unsuppressed"));
    }

    private static void checkRefusals(OrthantClient client) {
        for (String invalidId : List.of("", " a", "a\nb", "\ud800", "x".repeat(257))) {
            assertInvalid(() -> client.update(List.of(Update.add("list", List.of("valid", invalidId)))));
        }
        assertInvalid(() -> client.post("/v1/users/delete", Map.of("user_ids", List.of(8.0)), Map.class));
        assertInvalid(() -> client.importData(ImportFormat.ROARING64, "list", false, new byte[8]));
        assertInvalid(() -> client.openExportStream("list", ExportFormat.ROARING64, QueryOptions.DEFAULT));
        assertInvalid(() -> client.export("list", QueryOptions.DEFAULT).toBitmap());
        assertInvalid(() -> client.listUsers("list", 10, QueryOptions.DEFAULT));
    }

    private void checkContent(OrthantClient client) {
        model.forEach((expression, members) -> {
            assertThat(client.count(expression)).as(expression).isEqualTo(members.size());
            List<String> exported = new ArrayList<>();
            client.export(expression, QueryOptions.DEFAULT).forEachString(exported::add);
            assertThat(exported).as(expression).isEqualTo(sortByPosition(members));
        });
    }

    private void checkReads(Shell shell, OrthantClient client) throws IOException {
        List<String> expected = sortByPosition(model.get("list"));
        List<List<String>> pages = new ArrayList<>();
        for (Long fromId = 0L; fromId != null; ) {
            StringUsersResponse page =
                    client.listStringUsers("list", 1, QueryOptions.DEFAULT.withInterval(fromId, null));
            pages.add(page.userIds());
            fromId = page.nextId();
        }
        assertThat(pages).contains(sortByPosition(COLLIDING_IDS));
        assertThat(pages.stream().flatMap(List::stream).toList()).isEqualTo(expected);
        assertThat(shell.runOrthant("users", "list").lines().toList()).isEqualTo(expected);
        assertThat(shell.runOrthant("export", "ALL").lines().toList()).isEqualTo(sortByPosition(model.get("ALL")));

        long fromId = StringId.parse(UUIDS.getFirst(), IdHash.SHA_256).getPosition();
        List<String> rows = sortByPosition(model.get("rows"));
        assertThat(client.count("rows", QueryOptions.DEFAULT.withInterval(fromId, null))
                        .count())
                .isEqualTo(rows.size() - rows.indexOf(UUIDS.getFirst()));
        assertThat(client.getBreakdown("saved", new TagSelection("str", null, null), QueryOptions.DEFAULT)
                        .tags())
                .containsExactly(new TagCount("stream", 50));
    }

    private void useNewCluster(IdType idType, Consumer<OrthantClient> action) throws IOException {
        LocalClusterOptions options = LocalClusterOptions.ofFreePorts(1)
                .withHeap("256m")
                .withIdType(idType)
                .withServerArguments(_ -> List.of(
                        "--backup-dir", directory.resolve("source/backups").toString()));
        try (LocalCluster cluster = LocalCluster.start(directory.resolve(idType.getWireName()), options);
                OrthantClient client = cluster.createClientBuilder().build()) {
            action.accept(client);
        }
    }

    private static void restoreBackup(OrthantClient client) {
        client.post("/v1/admin/restore", Map.of("name", "first"), Map.class);
    }

    private void addToModel(String tag, List<String> userIds) {
        for (String expression : List.of(tag, "ALL")) {
            model.computeIfAbsent(expression, _ -> new HashSet<>()).addAll(userIds);
        }
    }

    private static List<String> sortByPosition(Collection<String> userIds) {
        return userIds.stream()
                .map(text -> StringId.parse(text, IdHash.SHA_256))
                .sorted()
                .map(StringId::toString)
                .toList();
    }

    private static void assertInvalid(Runnable request) {
        assertThatThrownBy(request::run).hasMessageContaining("invalid_request");
    }
}
