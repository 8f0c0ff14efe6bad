package io.orthant.testkit.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.IdType;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.Update;
import io.orthant.server.backup.BackupList;
import io.orthant.server.backup.BackupSummary;
import io.orthant.server.storage.DirectoryStorage;
import io.orthant.server.storage.Storage;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups and imports on a real S3 server. */
class ObjectStorageTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    @TempDir
    private static Path serverDirectory;

    @AutoClose
    private static SeaweedServer server;

    @TempDir
    private Path directory;

    @BeforeAll
    static void startServer() throws IOException {
        server = new SeaweedServer(serverDirectory);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bothStoragesKeepTheSameContract(boolean isBucket) throws IOException {
        try (Storage storage =
                isBucket ? SeaweedServer.openStorage("contract", server.getPort()) : new DirectoryStorage(directory)) {
            assertThat(storage.listDirectory("a")).isEmpty();
            storage.writeFile("a/draft", new byte[0]);
            storage.writeFile("a/b/größe +1", new byte[3]);
            storage.publishFile("a/draft", "a/final", new byte[] {1, 2});

            assertThat(storage.listDirectory("a"))
                    .containsExactlyInAnyOrder(new Storage.Entry("b", true, 0), new Storage.Entry("final", false, 2));
            assertThat(storage.listDirectory("a/b")).containsExactly(new Storage.Entry("größe +1", false, 3));
            assertThat(readBytes(storage, "a/final")).containsExactly(1, 2);
            assertThatThrownBy(() -> storage.publishFile("a/draft", "a/other", new byte[1]))
                    .isInstanceOf(NoSuchFileException.class);
            storage.deleteFile("a/final");
            storage.deleteFile("a/final");
            assertThatThrownBy(() -> storage.openFile("a/final")).isInstanceOf(NoSuchFileException.class);
            assertThatThrownBy(() -> storage.getFileSize("a/final")).isInstanceOf(NoSuchFileException.class);
        }
    }

    @Test
    void interruptedTransfersContinue() throws IOException {
        byte[] content = new byte[20 << 20];
        new SplittableRandom(1).nextBytes(content);
        try (InterruptingProxy proxy = new InterruptingProxy(server.getPort(), 11 << 20);
                Storage storage = SeaweedServer.openStorage("interrupted", proxy.getPort())) {
            try (Storage.Upload upload = storage.createFile("a/large")) {
                upload.writeBytes(content);
                upload.commit();
            }
            int uploadResetCount = proxy.getResetCount();

            assertThat(Arrays.mismatch(readBytes(storage, "a/large"), content)).isNegative();
            assertThat(uploadResetCount).isPositive().isLessThan(proxy.getResetCount());

            try (InputStream input = storage.openFile("a/large")) {
                storage.writeFile("a/large", new byte[1]);
                assertThatThrownBy(input::readAllBytes).hasMessageContaining("was replaced while it was read");
            }
            storage.writeFile("a/draft", new byte[0]);
            assertThatThrownBy(() -> storage.publishFile("a/draft", "a/large", new byte[2]))
                    .isInstanceOf(FileAlreadyExistsException.class);

            // A node that fails closes nothing.
            storage.createFile("a/abandoned").writeBytes(new byte[9 << 20]);
            assertThat(countUploads()).isOne();
            storage.discardUploads("a");
            assertThat(countUploads()).isZero();
        }
    }

    @Test
    void scheduledBackupRestoresWithoutTheUsersErasedSince() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        List<String> users = Stream.generate(() -> new UUID(random.nextLong(), random.nextLong()).toString())
                .limit(30_000)
                .toList();
        String deleted = users.get(0);
        String suppressed = users.get(1);
        String deletedDuringOutage = users.get(2);
        String returnedBeforeBackup = users.get(3);
        List<String> exports;
        String name;
        try (InterruptingProxy proxy = new InterruptingProxy(server.getPort(), 3 << 20);
                Storage storage = SeaweedServer.openStorage("company", server.getPort())) {
            try (LocalCluster source = startCluster("source", 3, proxy);
                    OrthantClient client = source.createClientBuilder().build()) {
                Shell shell = createShell(source, client, proxy);
                client.getAdmin().split(1L << 62);
                importProfiles(shell, storage, users);
                client.update(List.of(Update.add("everybody", users)));

                assertThat(shell.runOrthant("backup", "schedule", "--every", "1s", "--keep", "2"))
                        .contains("every 1s", "newest 2");
                BackupSummary first = awaitBackups(client, 1).getFirst();
                client.deleteUsers(List.of(returnedBeforeBackup));
                client.update(List.of(Update.add("returned", List.of(returnedBeforeBackup))));
                Waits.waitUntil(
                        "all backups from before the deletion are pruned",
                        TIMEOUT,
                        () -> listBackups(client).backups().stream()
                                .allMatch(backup -> backup.pairCount() == first.pairCount() - 2));
                shell.runOrthant("backup", "schedule", "--every", "3650d", "--keep", "1");
                Waits.waitUntil("one backup remains", TIMEOUT, () -> {
                    BackupList list = listBackups(client);
                    return list.backups().size() == 1 && list.incomplete().isEmpty();
                });
                BackupSummary backup = listBackups(client).backups().getFirst();
                name = backup.name();
                assertThat(shell.runOrthant("backup", "list")).contains(name);
                assertThat(shell.tryOrthant("backup", "--url", source.getUrls().getFirst(), "list")
                                .exitCode())
                        .isEqualTo(2);
                assertThat(backup.byteCount()).isLessThan(users.size() * 36L);
                assertThat(readMetric(source, shell, "orthant_backup_last_success_timestamp_seconds"))
                        .isGreaterThan(System.currentTimeMillis() / 1e3 - 600);

                client.deleteUsers(List.of(deleted));
                client.suppressUsers(List.of(suppressed));
                awaitErasures(storage, suppressed);
                // The leaders change while the location is down, and the ranges keep the erasure.
                proxy.setDown(true);
                client.deleteUsers(List.of(deletedDuringOutage));
                source.killNode(client.getRanges().getFirst().leader());
                client.suppressUsers(List.of("last-1", "last-2", "last-3", "last-4"));
                proxy.setDown(false);
                awaitErasures(storage, "last-1", "last-2", "last-3", "last-4");
                exports = exportTags(client);
                assertThat(readErasures(storage)).doesNotContain(deleted, deletedDuringOutage, returnedBeforeBackup);
            }

            try (LocalCluster target = startCluster("target", 1, proxy);
                    OrthantClient client = target.createClientBuilder().build()) {
                assertThat(createShell(target, client, proxy).runOrthant("restore", name))
                        .contains("29,997 users", "Omitted 3 users");

                assertThat(exportTags(client)).isEqualTo(exports);
                assertThat(client.count("returned")).isOne();
                client.update(List.of(Update.add("reloaded", List.of(deleted, suppressed))));
                assertThat(client.count("reloaded")).isOne();
            }
            assertThat(proxy.getResetCount()).isPositive();
        }
    }

    private static void importProfiles(Shell shell, Storage storage, List<String> users) throws IOException {
        for (int part = 0; part < 2; part++) {
            int firstIndex = part * users.size() / 2;
            String rows = IntStream.range(firstIndex, firstIndex + users.size() / 2)
                    .mapToObj(index -> users.get(index) + ",c" + index % 7 + "," + index % 90 + ".5\n")
                    .collect(Collectors.joining("", "user_id,country,spend\n", ""));
            storage.writeFile("export/day=1/part-0000" + part + ".csv", rows.getBytes(UTF_8));
        }
        storage.writeFile("export/_SUCCESS", new byte[0]);
        storage.writeFile("table/_delta_log/0.json", new byte[1]);
        storage.writeFile("table/day=1/part-00000.csv", "user_id,tag\nann,a\n".getBytes(UTF_8));

        assertThat(shell.runOrthant(
                        "import", storage + "/export", "--tag-columns", "country", "--value-columns", "spend"))
                .contains("60,000 pairs from 2 files");
        assertThat(shell.tryOrthant("import", storage + "/table/day=1/part-00000.csv")
                        .errors())
                .contains(storage + "/table/day=1/part-00000.csv", "belongs to a Delta");
        Shell.Result missing = shell.tryOrthant("import", storage + "/expor");
        assertThat(missing.exitCode()).isEqualTo(2);
        assertThat(missing.errors()).contains(storage + "/expor: no such file");
    }

    private LocalCluster startCluster(String name, int nodeCount, InterruptingProxy proxy) throws IOException {
        return LocalCluster.start(
                directory.resolve(name),
                LocalClusterOptions.ofFreePorts(nodeCount)
                        .withHeap("256m")
                        .withSecurity()
                        .withIdType(IdType.STRING)
                        .withEnvironment(SeaweedServer.createEnvironment(proxy.getPort()))
                        .withServerArguments(
                                _ -> List.of("--backup-dir", "s3://" + SeaweedServer.BUCKET + "/company/backups")));
    }

    private Shell createShell(LocalCluster cluster, OrthantClient client, InterruptingProxy proxy) {
        Shell shell = new Shell(directory, Shell.CHECKOUT);
        SeaweedServer.createEnvironment(proxy.getPort()).forEach(shell::setVariable);
        shell.setVariable("ORTHANT_URL", String.join(",", cluster.getUrls()));
        shell.setVariable("ORTHANT_CA_FILE", cluster.getSecurityDirectory() + "/ca.pem");
        shell.setVariable("ORTHANT_TOKEN", client.getAdmin().createToken("operator", "admin"));
        return shell;
    }

    /** Returns the highest value of all nodes. */
    private static double readMetric(LocalCluster cluster, Shell shell, String name) throws IOException {
        return shell.runScript("curl -sSf --cacert \"$ORTHANT_CA_FILE\" -H \"Authorization: Bearer $ORTHANT_TOKEN\" "
                        + String.join("/metrics ", cluster.getUrls()) + "/metrics")
                .lines()
                .filter(line -> line.startsWith(name))
                .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                .max()
                .orElseThrow();
    }

    private static List<String> exportTags(OrthantClient client) {
        List<String> expressions = new ArrayList<>(List.of("ALL", "spend > 45", "spend == 3.5"));
        client.listTags("", null, 100).tags().forEach(tag -> expressions.add("'" + tag.tag() + "'"));
        return expressions.stream()
                .map(expression -> expression
                        + client.listStringUsers(expression, 100_000, QueryOptions.DEFAULT)
                                .userIds()
                                .hashCode())
                .toList();
    }

    private static BackupList listBackups(OrthantClient client) {
        return client.post("/v1/admin/backup/list", Map.of(), BackupList.class);
    }

    private static List<BackupSummary> awaitBackups(OrthantClient client, int count) {
        Waits.waitUntil(
                "a backup exists", TIMEOUT, () -> listBackups(client).backups().size() >= count);
        return listBackups(client).backups();
    }

    /** Suppressions are the only erasures that name their users. Each range writes its erasures in order. */
    private static void awaitErasures(Storage storage, String... suppressedUsers) {
        Waits.waitUntil(
                "the location has the erasures",
                TIMEOUT,
                () -> Stream.of(suppressedUsers).allMatch(readErasures(storage)::contains));
    }

    private static String readErasures(Storage storage) {
        StringBuilder content = new StringBuilder();
        try {
            String path = "backups/_erasures/"
                    + storage.listDirectory("backups/_erasures").getFirst().name();
            for (Storage.Entry file : storage.listDirectory(path)) {
                content.append(new String(readBytes(storage, path + "/" + file.name()), ISO_8859_1));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return content.toString();
    }

    private static int countUploads() {
        return server.getClient()
                .listMultipartUploads(request -> request.bucket(SeaweedServer.BUCKET))
                .uploads()
                .size();
    }

    private static byte[] readBytes(Storage storage, String path) throws IOException {
        try (InputStream input = storage.openFile(path)) {
            return input.readAllBytes();
        }
    }
}
