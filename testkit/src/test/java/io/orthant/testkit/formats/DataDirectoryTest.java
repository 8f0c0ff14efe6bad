package io.orthant.testkit.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.Update;
import io.orthant.server.backup.BackupSummary;
import io.orthant.testkit.cluster.Waits;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the data directory and the backup of each released format. A new format adds archives; older ones never change. */
class DataDirectoryTest {
    private static final Path ARCHIVE_DIRECTORY = Path.of("src/test/resources/data-directories");

    /** The test writes this archive if it is missing. */
    private static final Path CURRENT_ARCHIVE = ARCHIVE_DIRECTORY.resolve("with-log-end.zip");

    private static final Path BACKUP_DIRECTORY = Path.of("src/test/resources/backups");

    /** The test writes this backup of the current data directory if it is missing. */
    private static final Path CURRENT_BACKUP = BACKUP_DIRECTORY.resolve("with-log-end.zip");

    private static final String BACKUP_NAME = "archived";

    private static final long RANGE_BOUND = 1 << 20;

    @TempDir
    private Path directory;

    @Test
    void opensEveryArchivedDataDirectory() throws IOException {
        if (!Files.exists(CURRENT_ARCHIVE)) {
            writeCurrentArchive();
        }
        for (Path archive : listFiles(ARCHIVE_DIRECTORY)) {
            Path clusterDirectory = directory.resolve(archive.getFileName().toString());
            extractArchive(archive, clusterDirectory.resolve("n1"));
            try (LocalCluster cluster = startCluster(clusterDirectory);
                    OrthantClient client = cluster.createClientBuilder().build()) {
                checkContent(client);
            }
        }
    }

    @Test
    void restoresEveryArchivedBackup() throws IOException {
        if (!Files.exists(CURRENT_BACKUP)) {
            writeCurrentBackup();
        }
        for (Path archive : listFiles(BACKUP_DIRECTORY)) {
            Path clusterDirectory = directory.resolve(archive.getFileName().toString());
            extractArchive(archive, clusterDirectory.resolve("backups").resolve(BACKUP_NAME));
            try (LocalCluster cluster = startCluster(clusterDirectory);
                    OrthantClient client = cluster.createClientBuilder().build()) {
                runBackupOperation(client, "restore");
                checkTags(client);
            }
        }
    }

    private static void checkContent(OrthantClient client) {
        assertThat(client.getRanges()).hasSize(2);
        checkTags(client);
        assertThatThrownBy(client.updateAsync(List.of(Update.add("empty", 1)), "archived", 6)::join)
                .hasMessageContaining("conflict");
    }

    private static void checkTags(OrthantClient client) {
        assertThat(client.countAll(List.of("ALL", "run", "dense", "saved", "empty"), QueryOptions.DEFAULT)
                        .counts())
                .containsExactly(75_005, 69_999, 4_999, 4_999, 0);
        assertThat(client.listUsers("\"naïve tag\"", 10, QueryOptions.DEFAULT).userIds())
                .containsExactly(5, 1L << 40, Long.MAX_VALUE);
        assertThatThrownBy(() -> client.count("dropped")).hasMessageContaining("unknown_tag");
    }

    /** Leaves every kind of container in segment files, and every kind of write in the log. */
    private void writeCurrentArchive() throws IOException {
        Path clusterDirectory = directory.resolve("source");
        try (LocalCluster cluster = startCluster(clusterDirectory);
                OrthantClient client = cluster.createClientBuilder().build()) {
            client.update(List.of(
                    Update.add(
                            "run",
                            LongStream.range(2 * RANGE_BOUND, 2 * RANGE_BOUND + 70_000)
                                    .toArray()),
                    Update.add(
                            "dense",
                            LongStream.range(0, 5_000)
                                    .map(index -> RANGE_BOUND + 3 * index)
                                    .toArray()),
                    Update.add("naïve tag", 5, Long.MAX_VALUE),
                    Update.add("dropped", 7)));
            client.getAdmin().split(RANGE_BOUND);
            Waits.waitUntil(
                    "the right half has a segment file",
                    Duration.ofMinutes(1),
                    () -> client.getRanges().getLast().leader() != null);
            client.updateAsync(List.of(Update.add("empty", 1), Update.remove("empty", 1)), "archived", 7)
                    .join();
            client.update(List.of(
                    Update.add("naïve tag", 1L << 40),
                    Update.add("dense", 1L << 41),
                    Update.remove("dense", 1L << 41, RANGE_BOUND)));
            client.deleteUsers(2 * RANGE_BOUND + 69_999);
            client.dropTag("dropped");
            client.saveTag("saved", "dense AND NOT run");
            checkContent(client);
        }
        createArchive(clusterDirectory.resolve("n1"), CURRENT_ARCHIVE);
    }

    private void writeCurrentBackup() throws IOException {
        if (!Files.exists(CURRENT_ARCHIVE)) {
            writeCurrentArchive();
        }
        Path clusterDirectory = directory.resolve("backup-source");
        extractArchive(CURRENT_ARCHIVE, clusterDirectory.resolve("n1"));
        try (LocalCluster cluster = startCluster(clusterDirectory);
                OrthantClient client = cluster.createClientBuilder().build()) {
            runBackupOperation(client, "backup");
        }
        createArchive(clusterDirectory.resolve("backups").resolve(BACKUP_NAME), CURRENT_BACKUP);
    }

    private static void runBackupOperation(OrthantClient client, String operation) {
        client.postAsync(
                        "/v1/admin/" + operation,
                        Map.of("name", BACKUP_NAME),
                        BackupSummary.class,
                        Duration.ofMinutes(1))
                .join();
    }

    private static void createArchive(Path source, Path archive) throws IOException {
        Files.createDirectories(archive.resolveSibling(""));
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            copyFiles(source, zip.getPath("/"));
        }
    }

    private static void extractArchive(Path archive, Path target) throws IOException {
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            copyFiles(zip.getPath("/"), Files.createDirectories(target));
        }
    }

    private static LocalCluster startCluster(Path clusterDirectory) throws IOException {
        return LocalCluster.start(
                clusterDirectory,
                LocalClusterOptions.ofFreePorts(1)
                        .withHeap("256m")
                        .withServerArguments(_ -> List.of("--manual-placement")));
    }

    private static void copyFiles(Path source, Path target) throws IOException {
        for (Path file : listFiles(source)) {
            String name = file.getFileName().toString();
            if (!name.equals("audit.log")) {
                Files.copy(file, target.resolve(name));
            }
        }
    }

    private static List<Path> listFiles(Path parent) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return files.toList();
        }
    }
}
