package io.orthant.server.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.orthant.client.api.IdType;
import io.orthant.server.backup.Manifest.FileEntry;
import io.orthant.server.storage.DirectoryStorage;
import io.orthant.server.storage.Storage;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupDirectoryTest {
    @TempDir
    Path root;

    @Test
    void lateAttemptLeavesItsSuccessorAlone() throws IOException {
        BackupDirectory late = new BackupDirectory(new DirectoryStorage(root), "nightly");
        Manifest lateManifest = writeFile(late, "range-0-1.data");
        try (Stream<Path> files = Files.walk(root.resolve("nightly"))) {
            for (Path file : files.toList().reversed()) {
                Files.delete(file);
            }
        }
        BackupDirectory successor = new BackupDirectory(new DirectoryStorage(root), "nightly");
        Manifest manifest = writeFile(successor, "range-0-2.data");
        successor.writeManifest(manifest);

        assertThatIOException().isThrownBy(() -> late.writeManifest(lateManifest));
        assertThatIOException().isThrownBy(late::deleteDirectory);

        assertThat(successor.readManifest()).isEqualTo(manifest);
        assertThat(root.resolve("nightly").toFile().list()).containsOnly("manifest.json", "range-0-2.data");
    }

    @Test
    void failedAttemptDeletesItsOwnFiles() throws IOException {
        BackupDirectory directory = new BackupDirectory(new DirectoryStorage(root), "nightly");
        writeFile(directory, "range-0-1.data");

        directory.deleteDirectory();

        assertThat(root).isEmptyDirectory();
    }

    @Test
    void filesStayIfTheManifestMayStillArrive() throws IOException {
        BackupDirectory directory = new BackupDirectory(createStorageWithoutPublishing(), "nightly");
        Manifest manifest = writeFile(directory, "range-0-1.data");

        assertThatIOException().isThrownBy(() -> directory.writeManifest(manifest));
        assertThatIOException().isThrownBy(directory::deleteDirectory);

        assertThat(root.resolve("nightly/range-0-1.data")).exists();
    }

    @Test
    void manifestWithoutItsFilesIsNoCompleteBackup() throws IOException {
        for (String name : List.of("intact", "missing", "resized")) {
            BackupDirectory directory = new BackupDirectory(new DirectoryStorage(root), name);
            directory.writeManifest(writeFile(directory, "range-0-1.data"));
        }
        Files.delete(root.resolve("missing/range-0-1.data"));
        Files.write(root.resolve("resized/range-0-1.data"), new byte[1]);

        BackupList list =
                BackupInventory.readInventory(new DirectoryStorage(root)).createList(null);

        assertThat(list.backups()).extracting(BackupSummary::name).containsExactly("intact");
        assertThat(list.incomplete()).extracting(BackupList.Incomplete::name).containsExactly("missing", "resized");
    }

    private Storage createStorageWithoutPublishing() {
        Storage storage = new DirectoryStorage(root);
        return (Storage) Proxy.newProxyInstance(
                Storage.class.getClassLoader(), new Class<?>[] {Storage.class}, (_, method, arguments) -> {
                    if (method.getName().equals("publishFile")) {
                        throw new IOException("the response was lost");
                    }
                    return method.invoke(storage, arguments);
                });
    }

    private static Manifest writeFile(BackupDirectory directory, String fileName) throws IOException {
        directory.createDirectory();
        directory.createFile(fileName).close();
        FileEntry file = new FileEntry(fileName, 0, null, 0, "", new ContentCounts(0, 0, 0), 0);
        return new Manifest(
                Manifest.FORMAT_VERSION,
                fileName,
                "2027-01-01T00:00:00Z",
                new Manifest.Origin(1, 1, 0),
                IdType.INTEGER,
                List.of(file),
                null,
                List.of(),
                null);
    }
}
