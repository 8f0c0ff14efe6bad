package io.orthant.server.runtime;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;

/** Creates files and directories that only their owner can read, whatever the umask, since they hold user IDs or keys. */
public final class PrivateFiles {
    private PrivateFiles() {}

    /** Opens a file. If that creates it, it is private. */
    public static FileChannel openFile(Path file, OpenOption... options) throws IOException {
        return FileChannel.open(
                file,
                Set.of(options),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    /** Creates a directory durably, with its missing parents, and throws if it exists. */
    public static void createDirectory(Path directory) throws IOException {
        Path parent = Objects.requireNonNull(directory.toAbsolutePath().getParent());
        createMissingDirectory(parent);
        Files.createDirectory(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        syncPath(parent);
    }

    /** Like {@link #createDirectory}, but leaves an existing directory as it is. */
    public static void createMissingDirectory(Path directory) throws IOException {
        try {
            if (!Files.isDirectory(directory)) {
                createDirectory(directory);
            }
        } catch (FileAlreadyExistsException e) {
            // Another process may have created it meanwhile.
            if (!Files.isDirectory(directory)) {
                throw e;
            }
        }
    }

    /** Makes the content of a file, or the entries of a directory, durable. */
    public static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
