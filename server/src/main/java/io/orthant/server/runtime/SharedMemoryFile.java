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
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The real machine memory: a mapped file of eight bytes per data directory. All users share its directory, so its name has a
 * random suffix that nobody can take first, and files of other owners are ignored.
 */
public final class SharedMemoryFile implements MachineMemory {
    private static final Logger LOGGER = LoggerFactory.getLogger(SharedMemoryFile.class);

    /** Unlike {@code /tmp}, it is never on a disk, and systemd's {@code PrivateTmp} does not replace it at each start. */
    private static final Path DIRECTORY = Path.of("/dev/shm");

    private static final int FORMAT_VERSION = 1;

    private final MemorySegment content;

    private SharedMemoryFile(MemorySegment content) {
        this.content = content;
    }

    /** The caller must have locked {@code dataDirectory}. Without shared memory, the value lasts only as long as the process. */
    public static SharedMemoryFile open(Path dataDirectory) {
        try (FileChannel channel = FileChannel.open(findOrCreateFile(dataDirectory), READ, WRITE, NOFOLLOW_LINKS)) {
            if (channel.size() < Long.BYTES) {
                // A store to an unallocated page of a full file system would raise SIGBUS.
                channel.write(ByteBuffer.allocate(Long.BYTES));
            }
            return new SharedMemoryFile(channel.map(FileChannel.MapMode.READ_WRITE, 0, Long.BYTES, Arena.ofAuto()));
        } catch (IOException e) {
            LOGGER.warn("Cannot use {}, so each restart of this node counts as a reboot: {}", DIRECTORY, e.toString());
            return new SharedMemoryFile(Arena.ofAuto().allocate(ValueLayout.JAVA_LONG));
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

    private static Path findOrCreateFile(Path dataDirectory) throws IOException {
        // The new file also tells this process's user, who may have no name in a container.
        Path newFile = Files.createTempFile(DIRECTORY, toFilePrefix(dataDirectory), "");
        for (Path file : listFiles(dataDirectory)) {
            if (!file.equals(newFile) && Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(newFile))) {
                Files.delete(newFile);
                return file;
            }
        }
        return newFile;
    }

    private static String toFilePrefix(Path dataDirectory) {
        byte[] path = dataDirectory.toAbsolutePath().normalize().toString().getBytes(UTF_8);
        return "orthant-" + FORMAT_VERSION + "-" + UUID.nameUUIDFromBytes(path) + "-";
    }
}
