package io.orthant.server.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * A tree of files. A path is relative to its root and has {@code /} between its elements. Any thread may call it, and all methods block. A
 * missing file is a {@link NoSuchFileException}. {@code toString} returns the location.
 */
public interface Storage extends AutoCloseable {
    String S3_SCHEME = "s3://";

    /** @param byteCount 0 for a directory */
    record Entry(String name, boolean isDirectory, long byteCount) {}

    /** A new file. Closing it before {@link #commit} may leave a part of it. */
    interface Upload extends Closeable {
        void writeBytes(byte[] bytes) throws IOException;

        /** Makes the file durable and visible. */
        void commit() throws IOException;
    }

    /**
     * Accesses nothing yet, and loads no class of the AWS SDK for a directory.
     *
     * @param location a directory, or {@code s3://BUCKET/PREFIX}
     */
    static Storage open(String location) {
        if (location.startsWith(S3_SCHEME)) {
            return S3Storage.open(location);
        }
        if (location.matches("(?s)[A-Za-z][A-Za-z0-9+.-]*://.*")) {
            throw new IllegalArgumentException("'" + location + "' is neither a directory nor an s3:// URL");
        }
        return new DirectoryStorage(Path.of(location));
    }

    /** Creates a directory with its parents. It may throw {@link FileAlreadyExistsException} if that exists. */
    void createDirectory(String path) throws IOException;

    /** Starts a file in an existing directory. */
    Upload createFile(String path) throws IOException;

    /** Writes a file atomically and durably, and creates its directory. A failure may leave a file whose name starts with this one's. */
    void writeFile(String path, byte[] bytes) throws IOException;

    /** Like {@link #writeFile}, but fails unless the file {@code draftPath} exists, which it deletes. */
    void publishFile(String draftPath, String path, byte[] bytes) throws IOException;

    InputStream openFile(String path) throws IOException;

    long getFileSize(String path) throws IOException;

    /** Returns nothing for a missing directory. The empty path is the root. */
    List<Entry> listDirectory(String path) throws IOException;

    /** Does nothing if the file is missing. */
    void deleteFile(String path) throws IOException;

    /** Deletes what uncommitted {@link Upload}s have stored in a directory without {@link #listDirectory} showing it. */
    void discardUploads(String path) throws IOException;

    /** Deletes an empty directory. */
    void deleteDirectory(String path) throws IOException;

    @Override
    void close();
}
