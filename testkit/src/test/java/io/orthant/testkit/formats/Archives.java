package io.orthant.testkit.formats;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.IdType;
import io.orthant.server.backup.BackupSummary;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes and opens zip files of the data directory and of a backup of a one-node cluster. */
final class Archives {
    private static final String BACKUP_NAME = "archived";
    private static final String ERASURES_DIRECTORY = "backups/_erasures";

    private Archives() {}

    static void openDataDirectory(Path archive, Path clusterDirectory, Consumer<OrthantClient> check)
            throws IOException {
        extractArchive(archive, clusterDirectory.resolve("n1"));
        runCluster(clusterDirectory, null, check);
    }

    static void restoreBackup(Path archive, Path clusterDirectory, IdType idType, Consumer<OrthantClient> check)
            throws IOException {
        extractArchive(archive, clusterDirectory.resolve("backups").resolve(BACKUP_NAME));
        if (Files.exists(getErasuresArchive(archive))) {
            extractArchive(getErasuresArchive(archive), clusterDirectory.resolve(ERASURES_DIRECTORY));
        }
        runCluster(clusterDirectory, idType, client -> {
            runBackupOperation(client, "restore");
            check.accept(client);
        });
    }

    static void writeArchives(
            Path dataArchive, Path backupArchive, Path clusterDirectory, IdType idType, Consumer<OrthantClient> writer)
            throws IOException {
        runCluster(clusterDirectory, idType, writer.andThen(client -> runBackupOperation(client, "backup")));
        createArchive(clusterDirectory.resolve("n1"), dataArchive);
        createArchive(clusterDirectory.resolve("backups").resolve(BACKUP_NAME), backupArchive);
        createArchive(clusterDirectory.resolve(ERASURES_DIRECTORY), getErasuresArchive(backupArchive));
    }

    /** Since format 4, a restore also needs the cluster's log of erasures. */
    private static Path getErasuresArchive(Path backupArchive) {
        return backupArchive.resolveSibling("erasures-of-" + backupArchive.getFileName());
    }

    private static void runCluster(Path clusterDirectory, @Nullable IdType idType, Consumer<OrthantClient> action)
            throws IOException {
        LocalClusterOptions options = LocalClusterOptions.ofFreePorts(1)
                .withHeap("256m")
                .withIdType(idType)
                .withServerArguments(_ -> List.of("--manual-placement"));
        try (LocalCluster cluster = LocalCluster.start(clusterDirectory, options);
                OrthantClient client = cluster.createClientBuilder().build()) {
            action.accept(client);
        }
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

    private static void copyFiles(Path source, Path target) throws IOException {
        for (Path file : listFiles(source)) {
            String name = file.getFileName().toString();
            if (Files.isDirectory(file)) {
                copyFiles(file, Files.createDirectories(target.resolve(name)));
            } else if (!name.equals("audit.log")) {
                Files.copy(file, target.resolve(name));
            }
        }
    }

    static List<Path> listFiles(Path parent) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            return files.sorted().toList();
        }
    }
}
