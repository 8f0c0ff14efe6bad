package io.orthant.server.backup;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.runtime.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The directory of one backup. Names are single path elements and links are not followed, so no access leaves it. */
final class BackupDirectory {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,99}");
    private static final String MANIFEST = "manifest.json";

    /** About 200,000 ranges. */
    private static final int MAX_MANIFEST_BYTES = 64 << 20;

    private final Path path;

    /**
     * The future manifest. While it exists, the directory is the one that this object created, and not a later backup of
     * the same name.
     */
    private final Path draftPath;

    private final FileCallExecutor calls;

    /** @param root the node's configured backup directory */
    BackupDirectory(@Nullable Path root, String name) {
        this(root, name, FileCallExecutor.DEFAULT_TIMEOUT);
    }

    BackupDirectory(@Nullable Path root, String name, Duration callTimeout) {
        if (root == null) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST, "no backup directory is configured; start every node with --backup-dir");
        }
        if (!NAME.matcher(name).matches()) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST,
                    "name " + TagNames.describe(name) + " must have 1 to 100 ASCII letters, digits, '.', '_' or '-',"
                            + " and start with a letter or digit");
        }
        path = root.resolve(name);
        draftPath = path.resolve("manifest-" + UUID.randomUUID() + ".tmp");
        calls = new FileCallExecutor(path, callTimeout);
    }

    /** Returns the executor for the calls on a channel from {@link #createFile}. */
    FileCallExecutor getCallExecutor() {
        return calls;
    }

    /** Creates the directory, readable only by this user since it will hold personal data. */
    void createDirectory() throws IOException {
        try {
            calls.executeAction(() -> PrivateFiles.createDirectory(path));
            calls.executeAction(
                    () -> PrivateFiles.openFile(draftPath, CREATE_NEW, WRITE).close());
            if (!listFiles().equals(List.of(draftPath))) {
                calls.executeAction(() -> Files.deleteIfExists(draftPath));
                throw new FileAlreadyExistsException(path.toString());
            }
        } catch (FileAlreadyExistsException e) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "backup " + path.getFileName() + " already exists"
                            + (checkExists(path.resolve(MANIFEST)) ? "" : ", in progress or incomplete")
                            + "; choose another name",
                    e);
        }
    }

    FileChannel createFile(String fileName) throws IOException {
        return calls.executeCall(() -> PrivateFiles.openFile(resolveFile(fileName), CREATE_NEW, WRITE));
    }

    InputStream openFile(String fileName) throws IOException {
        return calls.wrapStream(calls.executeCall(() -> Files.newInputStream(resolveFile(fileName), NOFOLLOW_LINKS)));
    }

    long getFileSize(String fileName) throws IOException {
        return calls.executeCall(() -> Files.size(resolveFile(fileName)));
    }

    Manifest readManifest() throws IOException {
        if (!checkExists(path.resolve(MANIFEST))) {
            throw new OrthantException(
                    ErrorCode.NOT_FOUND,
                    "backup " + path.getFileName()
                            + (checkExists(path) ? " is incomplete: it has no " + MANIFEST : " does not exist"));
        }
        try (InputStream input = openFile(MANIFEST)) {
            return Manifest.parse(input.readNBytes(MAX_MANIFEST_BYTES));
        }
    }

    /** Deletes the files of abandoned attempts, then publishes the manifest atomically and durably. */
    void writeManifest(Manifest manifest) throws IOException {
        deleteFilesExcept(
                manifest.files().stream().map(Manifest.FileEntry::name).collect(Collectors.toSet()));
        calls.executeAction(() -> {
            try (FileChannel channel = PrivateFiles.openFile(draftPath, WRITE)) {
                Channels.newOutputStream(channel).write(manifest.toJson());
                channel.force(true);
            }
        });
        calls.executeAction(() -> PrivateFiles.syncPath(path));
        calls.executeAction(() -> Files.move(draftPath, path.resolve(MANIFEST), StandardCopyOption.ATOMIC_MOVE));
        calls.executeAction(() -> PrivateFiles.syncPath(path));
    }

    /** Removes a directory that {@link #createDirectory()} made for a backup that then failed. */
    void deleteDirectory() throws IOException {
        deleteFilesExcept(Set.of());
        calls.executeAction(() -> Files.delete(draftPath));
        calls.executeAction(() -> Files.delete(path));
    }

    /** Range files have random names, so those that were listed while this object owned the directory are its own. */
    private void deleteFilesExcept(Set<String> keptNames) throws IOException {
        List<Path> files = listFiles();
        if (!checkExists(draftPath)) {
            throw new IOException(path + " was deleted while this backup was written");
        }
        for (Path file : files) {
            if (!file.equals(draftPath)
                    && !keptNames.contains(file.getFileName().toString())) {
                calls.executeAction(() -> Files.deleteIfExists(file));
            }
        }
    }

    private List<Path> listFiles() throws IOException {
        return calls.executeCall(() -> {
            try (Stream<Path> files = Files.list(path)) {
                return files.toList();
            }
        });
    }

    private boolean checkExists(Path file) throws IOException {
        return calls.executeCall(() -> Files.exists(file));
    }

    private Path resolveFile(String fileName) throws IOException {
        if (!NAME.matcher(fileName).matches()) {
            throw new IOException("invalid file name " + TagNames.describe(fileName));
        }
        if (!Files.isDirectory(path, NOFOLLOW_LINKS)) {
            throw new IOException(
                    path + " is not a directory; --backup-dir must name the same shared directory on every node");
        }
        return path.resolve(fileName);
    }
}
