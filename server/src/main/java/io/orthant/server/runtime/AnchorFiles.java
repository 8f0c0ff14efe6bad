package io.orthant.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The real anchors: one file per data directory path and incarnation or deposit, with a run ID (u64), a sequence (u64) and their CRC-32C (u32).
 * All users may share the directory, so files of other owners are ignored. A process locks its anchor, so that a copy of its data
 * under the same path in another container does not continue its incarnation.
 */
public final class AnchorFiles implements AnchorStore, Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(AnchorFiles.class);

    /** Unlike {@code /tmp}, it is never on a disk, and systemd's {@code PrivateTmp} does not replace it at each start. */
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");

    private static final String FORMAT_VERSION = "2";
    private static final int FILE_BYTES = 2 * Long.BYTES + Integer.BYTES;

    private final Path directory;
    private final Path dataDirectory;

    /** The user of this process; null if it keeps no anchor. */
    private final @Nullable UserPrincipal owner;

    private @Nullable FileChannel channel;
    private long openIncarnationId;

    private AnchorFiles(Path directory, Path dataDirectory, @Nullable UserPrincipal owner) {
        this.directory = directory;
        this.dataDirectory = dataDirectory;
        this.owner = owner;
    }

    /**
     * @param anchorDirectory null selects shared memory, or no anchor if the machine has none
     * @param dataDirectory locked by the caller
     */
    public static AnchorFiles open(@Nullable Path anchorDirectory, Path dataDirectory) throws IOException {
        if (anchorDirectory == null) {
            try {
                return new AnchorFiles(SHARED_MEMORY, dataDirectory, findProcessUser(SHARED_MEMORY));
            } catch (IOException e) {
                LOGGER.warn("Each restart counts as a reboot, unless the node gets --anchor-dir: {}", e.toString());
                return createDisabled(dataDirectory);
            }
        }
        try {
            PrivateFiles.createMissingDirectory(anchorDirectory);
            if (anchorDirectory.toRealPath().startsWith(dataDirectory.toRealPath())) {
                throw new IllegalArgumentException("--anchor-dir " + anchorDirectory
                        + " must be outside the data directory " + dataDirectory
                        + ", since an anchor that is restored with the data hides the rollback");
            }
            return new AnchorFiles(anchorDirectory, dataDirectory, findProcessUser(anchorDirectory));
        } catch (IOException e) {
            throw new IOException("cannot create files in --anchor-dir " + anchorDirectory + ": " + e, e);
        }
    }

    /** Returns a store that finds and keeps no anchor. */
    public static AnchorFiles createDisabled(Path dataDirectory) {
        return new AnchorFiles(SHARED_MEMORY, dataDirectory, null);
    }

    /** Frees the shared memory of a stopped node, whose next start then counts as a reboot. */
    public static void deleteFromSharedMemory(Path dataDirectory) {
        try {
            for (Path file : listFiles(SHARED_MEMORY, toFilePrefix("?", dataDirectory) + "*")) {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot delete the anchors of {}: {}", dataDirectory, e.toString());
        }
    }

    @Override
    public synchronized @Nullable Position readPosition(long incarnationId) {
        Path file = resolveFile(incarnationId);
        try {
            if (!Files.getOwner(file, NOFOLLOW_LINKS).equals(owner)) {
                return null;
            }
            ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
            openChannel(incarnationId, FileChannel.open(file, READ, WRITE, NOFOLLOW_LINKS))
                    .read(content, 0);
            return decodePosition(content.flip());
        } catch (IOException | OverlappingFileLockException e) {
            LOGGER.debug("Cannot read the anchor {}: {}", file, e.toString());
            return null;
        }
    }

    /** On tmpfs, the fsync does nothing. */
    @Override
    public synchronized void writePosition(long incarnationId, Position position) throws IOException {
        if (owner == null) {
            return;
        }
        FileChannel output = channel;
        if (output == null || openIncarnationId != incarnationId) {
            output = openChannel(incarnationId, PrivateFiles.openFile(resolveFile(incarnationId), CREATE_NEW, WRITE));
            PrivateFiles.syncPath(directory);
        }
        writeAnchor(output, position);
    }

    @Override
    public void deletePosition(long incarnationId) throws IOException {
        if (isEnabled() && Files.deleteIfExists(resolveFile(incarnationId))) {
            PrivateFiles.syncPath(directory);
        }
    }

    @Override
    public boolean isEnabled() {
        return owner != null;
    }

    @Override
    public void depositPosition(long depositId, Position position) throws IOException {
        try (FileChannel output = PrivateFiles.openFile(resolveDeposit(depositId), CREATE_NEW, WRITE)) {
            writeAnchor(output, position);
        }
        PrivateFiles.syncPath(directory);
    }

    @Override
    public @Nullable Position withdrawPosition(long depositId) {
        Path file = resolveDeposit(depositId);
        try {
            if (!Files.getOwner(file, NOFOLLOW_LINKS).equals(owner)) {
                return null;
            }
            ByteBuffer content = ByteBuffer.allocate(FILE_BYTES);
            try (FileChannel input = FileChannel.open(file, READ, NOFOLLOW_LINKS)) {
                input.read(content, 0);
            }
            // Of two processes that share the directory, only one succeeds.
            Files.delete(file);
            PrivateFiles.syncPath(directory);
            return decodePosition(content.flip());
        } catch (IOException e) {
            LOGGER.debug("Cannot withdraw the anchor {}: {}", file, e.toString());
            return null;
        }
    }

    /** Release 0.3.0 put the cluster ID and the node ID into the name, before an {@code @}; 0.2.0 put neither. */
    @Override
    public long readFormat3Position(long clusterId, String nodeId) {
        String prefix = toFilePrefix("1", dataDirectory);
        String namedPrefix = prefix + Long.toHexString(clusterId) + "-" + nodeId + "@";
        try {
            long position = 0;
            for (Path file : listFiles(SHARED_MEMORY, prefix + "*")) {
                String name = file.getFileName().toString();
                if ((name.startsWith(namedPrefix) || !name.contains("@"))
                        && Files.getOwner(file, NOFOLLOW_LINKS).equals(owner)
                        && Files.size(file) == Long.BYTES) {
                    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
                    position = Math.max(
                            position, content.order(ByteOrder.nativeOrder()).getLong());
                }
            }
            return position;
        } catch (IOException e) {
            LOGGER.debug("Cannot read the previous release's file in {}: {}", SHARED_MEMORY, e.toString());
            return 0;
        }
    }

    @Override
    public synchronized void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }

    private FileChannel openChannel(long incarnationId, FileChannel opened) throws IOException {
        close();
        channel = opened;
        openIncarnationId = incarnationId;
        if (opened.tryLock() == null) {
            throw new IOException("another process holds the anchor " + resolveFile(incarnationId));
        }
        return opened;
    }

    private Path resolveFile(long incarnationId) {
        return directory.resolve(toFilePrefix(FORMAT_VERSION, dataDirectory) + Long.toHexString(incarnationId));
    }

    private Path resolveDeposit(long depositId) {
        return directory.resolve(toFilePrefix(FORMAT_VERSION, dataDirectory) + "held-" + Long.toHexString(depositId));
    }

    private void writeAnchor(FileChannel output, Position position) throws IOException {
        if (output.write(encodePosition(position), 0) != FILE_BYTES) {
            throw new IOException("short write to an anchor in " + directory);
        }
        output.force(false);
    }

    private static @Nullable Position decodePosition(ByteBuffer content) {
        if (content.remaining() != FILE_BYTES) {
            return null;
        }
        Position position = new Position(content.getLong(0), content.getLong(Long.BYTES));
        return content.equals(encodePosition(position)) ? position : null;
    }

    private static ByteBuffer encodePosition(Position position) {
        ByteBuffer content =
                ByteBuffer.allocate(FILE_BYTES).putLong(position.runId()).putLong(position.sequence());
        CRC32C checksum = new CRC32C();
        checksum.update(content.array(), 0, content.position());
        return content.putInt((int) checksum.getValue()).flip();
    }

    /** A user may have no name in a container, so a new file tells it. That also shows that {@code directory} has space. */
    private static UserPrincipal findProcessUser(Path directory) throws IOException {
        Path file = Files.createTempFile(directory, "orthant-probe-", "");
        try {
            return Files.getOwner(Files.write(file, new byte[FILE_BYTES]));
        } finally {
            Files.delete(file);
        }
    }

    private static List<Path> listFiles(Path directory, String pattern) throws IOException {
        List<Path> files = new ArrayList<>();
        try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory, pattern)) {
            stream.forEach(files::add);
        }
        return files;
    }

    private static String toFilePrefix(String formatVersion, Path dataDirectory) {
        byte[] path = dataDirectory.toAbsolutePath().normalize().toString().getBytes(UTF_8);
        return "orthant-" + formatVersion + "-" + UUID.nameUUIDFromBytes(path) + "-";
    }
}
