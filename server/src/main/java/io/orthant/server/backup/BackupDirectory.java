package io.orthant.server.backup;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.storage.Storage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The directory of one backup. Names are single path elements and links are not followed, so no access leaves it. */
final class BackupDirectory {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupDirectory.class);
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,99}");
    private static final String MANIFEST = "manifest.json";

    /** About 200,000 ranges. */
    private static final int MAX_MANIFEST_BYTES = 64 << 20;

    private final Storage storage;
    private final String name;

    /**
     * The future manifest. While it exists, the directory is the one that this object created, and not a later backup of
     * the same name.
     */
    private final String draftName = "manifest-" + UUID.randomUUID() + ".tmp";

    private final FileCallExecutor calls;

    /** A write of the manifest that has failed can still take effect, at any later time. */
    private boolean hasSentManifest;

    /** @param storage the node's configured backup location */
    BackupDirectory(@Nullable Storage storage, String name) {
        this(storage, name, FileCallExecutor.DEFAULT_TIMEOUT);
    }

    BackupDirectory(@Nullable Storage storage, String name, Duration callTimeout) {
        this.storage = requireStorage(storage);
        if (!isValidName(name)) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST,
                    "name " + TagNames.describe(name) + " must have 1 to 100 ASCII letters, digits, '.', '_' or '-',"
                            + " and start with a letter or digit");
        }
        this.name = name;
        calls = new FileCallExecutor(storage + "/" + name, callTimeout);
    }

    static Storage requireStorage(@Nullable Storage storage) {
        if (storage == null) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST, "no backup directory is configured; start every node with --backup-dir");
        }
        return storage;
    }

    static boolean isValidName(String name) {
        return NAME.matcher(name).matches();
    }

    /** Returns the executor for the calls on an upload from {@link #createFile}. */
    FileCallExecutor getCallExecutor() {
        return calls;
    }

    /** Of two concurrent calls, at least one sees the other's draft, and fails. */
    void createDirectory() throws IOException {
        try {
            calls.executeAction(() -> storage.createDirectory(name));
            calls.executeAction(() -> {
                try (Storage.Upload draft = storage.createFile(resolveFile(draftName))) {
                    draft.commit();
                }
            });
            if (!listNames().equals(List.of(draftName))) {
                deleteFile(draftName);
                throw new FileAlreadyExistsException(name);
            }
        } catch (FileAlreadyExistsException e) {
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    "backup " + name + " already exists"
                            + (listNames().contains(MANIFEST) ? "" : ", in progress or incomplete")
                            + "; choose another name",
                    e);
        }
    }

    Storage.Upload createFile(String fileName) throws IOException {
        return calls.executeCall(() -> storage.createFile(resolveFile(fileName)));
    }

    InputStream openFile(String fileName) throws IOException {
        return calls.wrapStream(calls.executeCall(() -> storage.openFile(resolveFile(fileName))));
    }

    long getFileSize(String fileName) throws IOException {
        return calls.executeCall(() -> storage.getFileSize(resolveFile(fileName)));
    }

    Manifest readManifest() throws IOException {
        List<String> names = listNames();
        if (!names.contains(MANIFEST)) {
            throw new OrthantException(
                    ErrorCode.NOT_FOUND,
                    "backup " + name + (names.isEmpty() ? " does not exist" : " is incomplete: it has no " + MANIFEST));
        }
        try (InputStream input = openFile(MANIFEST)) {
            return Manifest.parse(input.readNBytes(MAX_MANIFEST_BYTES));
        }
    }

    /** Describes the first file of {@code manifest} that is missing or has another size. */
    @Nullable
    String findDefect(Manifest manifest) throws IOException {
        Set<Storage.Entry> entries = Set.copyOf(calls.executeCall(() -> storage.listDirectory(name)));
        return manifest.files().stream()
                .filter(file -> !entries.contains(new Storage.Entry(file.name(), false, file.byteCount())))
                .map(file -> "file " + file.name() + " is missing, or does not have " + file.byteCount() + " bytes")
                .findFirst()
                .orElse(null);
    }

    /** Deletes the files of abandoned attempts, then publishes the manifest atomically and durably. */
    void writeManifest(Manifest manifest) throws IOException {
        deleteFilesExcept(
                manifest.files().stream().map(Manifest.FileEntry::name).collect(Collectors.toSet()));
        hasSentManifest = true;
        calls.executeAction(
                () -> storage.publishFile(resolveFile(draftName), resolveFile(MANIFEST), manifest.toJson()));
    }

    /** Removes a directory that {@link #createDirectory()} made for a backup that then failed. */
    void deleteDirectory() throws IOException {
        if (hasSentManifest) {
            throw new IOException(storage + "/" + name + " may still become a complete backup");
        }
        deleteFilesExcept(Set.of());
        deleteFile(draftName);
        calls.executeAction(() -> storage.deleteDirectory(name));
    }

    /** Removes a backup, whoever wrote it. An interruption leaves an incomplete one. */
    void deleteBackup() throws IOException {
        deleteFile(MANIFEST);
        for (String fileName : listNames()) {
            deleteFile(fileName);
        }
        discardUploads();
        calls.executeAction(() -> storage.deleteDirectory(name));
    }

    List<String> listNames() throws IOException {
        return calls.executeCall(() -> storage.listDirectory(name)).stream()
                .map(Storage.Entry::name)
                .toList();
    }

    /** Range files have random names, so those that were listed while this object owned the directory are its own. */
    private void deleteFilesExcept(Set<String> keptNames) throws IOException {
        List<String> fileNames = listNames();
        if (!listNames().contains(draftName)) {
            throw new IOException(storage + "/" + name + " was deleted while this backup was written");
        }
        for (String fileName : fileNames) {
            if (!fileName.equals(draftName) && !keptNames.contains(fileName)) {
                deleteFile(fileName);
            }
        }
        discardUploads();
    }

    /** The uploads of a node that has failed hold personal data too. Credentials without the right to list them must still do. */
    private void discardUploads() throws IOException {
        try {
            calls.executeAction(() -> storage.discardUploads(name));
        } catch (DirectoryTimeoutException e) {
            throw e;
        } catch (IOException e) {
            LOGGER.warn("Cannot delete the interrupted uploads of backup {}: {}", name, e.getMessage());
        }
    }

    private void deleteFile(String fileName) throws IOException {
        calls.executeAction(() -> storage.deleteFile(name + "/" + fileName));
    }

    private String resolveFile(String fileName) throws IOException {
        if (!isValidName(fileName)) {
            throw new IOException("invalid file name " + TagNames.describe(fileName));
        }
        return name + "/" + fileName;
    }
}
