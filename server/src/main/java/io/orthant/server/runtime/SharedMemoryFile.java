package io.orthant.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The real machine memory: a mapped file of eight bytes per data directory, cluster ID and node ID. All users share its directory, so its name has a
 * random suffix that nobody can take first, and files of other owners are ignored.
 */
public final class SharedMemoryFile implements MachineMemory {
    private static final Logger LOGGER = LoggerFactory.getLogger(SharedMemoryFile.class);

    /** Unlike {@code /tmp}, it is never on a disk, and systemd's {@code PrivateTmp} does not replace it at each start. */
    private static final Path DIRECTORY = Path.of("/dev/shm");

    private static final int FORMAT_VERSION = 1;

    private final @Nullable Path dataDirectory;
    private final String nodeId;
    private MemorySegment content = Arena.ofAuto().allocate(ValueLayout.JAVA_LONG);

    /**
     * Until {@link #selectCluster}, and without shared memory, the value lasts only as long as the process.
     *
     * @param dataDirectory locked by the caller; null for a temporary node, which gets no file
     */
    public SharedMemoryFile(@Nullable Path dataDirectory, String nodeId) {
        this.dataDirectory = dataDirectory;
        this.nodeId = nodeId;
    }

    @Override
    public void selectCluster(long clusterId) {
        if (dataDirectory == null) {
            return;
        }
        String identity = Long.toHexString(clusterId) + "-" + nodeId + "@";
        try (FileChannel channel =
                FileChannel.open(findOrCreateFile(dataDirectory, identity), READ, WRITE, NOFOLLOW_LINKS)) {
            if (channel.size() < Long.BYTES) {
                // A store to an unallocated page of a full file system would raise SIGBUS.
                channel.write(ByteBuffer.allocate(Long.BYTES));
            }
            content = channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES, Arena.ofAuto());
        } catch (IOException e) {
            LOGGER.warn("Cannot use {}, so each restart of this node counts as a reboot: {}", DIRECTORY, e.toString());
        }
    }

    /** Frees the memory of a stopped node, whose next start then counts as a reboot. */
    public static void deleteFile(Path dataDirectory) {
        try {
            for (Path file : listFiles(dataDirectory)) {
                Files.deleteIfExists(file);
            }
        } catch (IOException e) {
            LOGGER.debug("Cannot delete the shared memory of {}: {}", dataDirectory, e.toString());
        }
    }

    @Override
    public long loadValue() {
        return content.get(ValueLayout.JAVA_LONG, 0);
    }

    @Override
    public void storeValue(long value) {
        content.set(ValueLayout.JAVA_LONG, 0, value);
    }

    static List<Path> listFiles(Path dataDirectory) throws IOException {
        List<Path> files = new ArrayList<>();
        try (DirectoryStream<Path> stream = Files.newDirectoryStream(DIRECTORY, toFilePrefix(dataDirectory) + "*")) {
            stream.forEach(files::add);
        }
        return files;
    }

    private static Path findOrCreateFile(Path dataDirectory, String identity) throws IOException {
        String prefix = toFilePrefix(dataDirectory) + identity;
        // The new file also tells this process's user, who may have no name in a container.
        Path newFile = Files.createTempFile(DIRECTORY, prefix, "");
        Path anonymousFile = null;
        for (Path file : listFiles(dataDirectory)) {
            String name = file.getFileName().toString();
            boolean hasIdentity = name.startsWith(prefix);
            if (file.equals(newFile)
                    || (!hasIdentity && name.contains("@"))
                    || !Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(newFile))) {
                continue;
            }
            if (hasIdentity) {
                Files.delete(newFile);
                return file;
            }
            anonymousFile = file;
        }
        // The previous release named its file by the path alone. Without it, an upgrade would count as a reboot.
        return anonymousFile == null ? newFile : Files.move(anonymousFile, newFile, StandardCopyOption.ATOMIC_MOVE);
    }

    private static String toFilePrefix(Path dataDirectory) {
        byte[] path = dataDirectory.toAbsolutePath().normalize().toString().getBytes(UTF_8);
        return "orthant-" + FORMAT_VERSION + "-" + UUID.nameUUIDFromBytes(path) + "-";
    }
}
