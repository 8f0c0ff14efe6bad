package io.orthant.server.storage;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import io.orthant.server.runtime.PrivateFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/** A directory of a file system. What it creates is readable only by this user. It follows no link to a file or its directory. */
public final class DirectoryStorage implements Storage {
    private final Path root;

    public DirectoryStorage(Path root) {
        this.root = root;
    }

    @Override
    public void createDirectory(String path) throws IOException {
        PrivateFiles.createDirectory(root.resolve(path));
    }

    @Override
    public Upload createFile(String path) throws IOException {
        FileChannel channel = PrivateFiles.openFile(resolveFile(path), CREATE_NEW, WRITE);
        return new Upload() {
            // One sync of the whole file would queue ahead of the log's for seconds.
            @Override
            public void writeBytes(byte[] bytes) throws IOException {
                Channels.newOutputStream(channel).write(bytes);
                channel.force(false);
            }

            @Override
            public void commit() throws IOException {
                channel.force(true);
            }

            @Override
            public void close() throws IOException {
                channel.close();
            }
        };
    }

    @Override
    public void writeFile(String path, byte[] bytes) throws IOException {
        PrivateFiles.createMissingDirectory(getParent(root.resolve(path)));
        String draftPath = path + "." + UUID.randomUUID() + ".tmp";
        createFile(draftPath).close();
        publishFile(draftPath, path, bytes);
    }

    @Override
    public void publishFile(String draftPath, String path, byte[] bytes) throws IOException {
        Path draft = resolveFile(draftPath);
        try (FileChannel channel = PrivateFiles.openFile(draft, WRITE)) {
            Channels.newOutputStream(channel).write(bytes);
            channel.force(true);
        }
        PrivateFiles.syncPath(getParent(draft));
        Files.move(draft, resolveFile(path), StandardCopyOption.ATOMIC_MOVE);
        PrivateFiles.syncPath(getParent(draft));
    }

    @Override
    public InputStream openFile(String path) throws IOException {
        return Files.newInputStream(resolveFile(path), NOFOLLOW_LINKS);
    }

    @Override
    public long getFileSize(String path) throws IOException {
        return Files.size(resolveFile(path));
    }

    @Override
    public List<Entry> listDirectory(String path) throws IOException {
        List<Entry> entries = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(root.resolve(path))) {
            for (Path file : files) {
                try {
                    BasicFileAttributes attributes =
                            Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
                    entries.add(new Entry(
                            file.getFileName().toString(),
                            attributes.isDirectory(),
                            attributes.isDirectory() ? 0 : attributes.size()));
                } catch (NoSuchFileException _) {
                    // It was deleted or renamed during the listing.
                }
            }
        } catch (NoSuchFileException _) {
            return List.of();
        }
        return entries;
    }

    @Override
    public void deleteFile(String path) throws IOException {
        Files.deleteIfExists(resolveFile(path));
    }

    /** An uncommitted file is an ordinary one here. */
    @Override
    public void discardUploads(String path) {}

    @Override
    public void deleteDirectory(String path) throws IOException {
        Files.deleteIfExists(root.resolve(path));
    }

    @Override
    public void close() {}

    @Override
    public String toString() {
        return root.toString();
    }

    private Path resolveFile(String path) throws IOException {
        Path file = root.resolve(path);
        if (!Files.isDirectory(getParent(file), NOFOLLOW_LINKS)) {
            throw new IOException(getParent(file)
                    + " is not a directory; --backup-dir must name the same shared directory on every node");
        }
        return file;
    }

    private static Path getParent(Path file) {
        return Objects.requireNonNull(file.getParent());
    }
}
