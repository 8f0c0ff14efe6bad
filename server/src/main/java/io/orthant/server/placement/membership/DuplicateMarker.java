package io.orthant.server.placement.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.server.runtime.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file with the node ID under which a process on this data directory was refused. Without it, a service manager would restart
 * that process until it meets a restart of the real node, and takes over the node ID.
 */
public final class DuplicateMarker {
    public static final String FILE_NAME = "duplicate-node";

    private static final Logger LOGGER = LoggerFactory.getLogger(DuplicateMarker.class);

    private DuplicateMarker() {}

    /** @throws IllegalArgumentException if {@code disk}, which is at {@code dataDirectory}, was refused as {@code nodeId} */
    public static void requireNoMarker(Disk disk, Path dataDirectory, String nodeId) throws IOException {
        if (Arrays.equals(disk.readFile(FILE_NAME), nodeId.getBytes(UTF_8))) {
            throw new IllegalArgumentException("node ID " + nodeId
                    + " was in use by another process when this data directory last ran. If that process has stopped for good,"
                    + " and this one shall replace it, delete " + dataDirectory.resolve(FILE_NAME));
        }
    }

    /** Blocks; only for a process that exits next. */
    static void writeMarker(Disk disk, String nodeId) {
        try {
            disk.replaceFile(FILE_NAME, nodeId.getBytes(UTF_8));
        } catch (IOException e) {
            LOGGER.warn("Cannot write {}, so nothing prevents a restart of this process: {}", FILE_NAME, e.toString());
        }
    }
}
