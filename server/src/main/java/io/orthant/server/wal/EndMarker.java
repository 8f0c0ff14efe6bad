package io.orthant.server.wal;

import io.orthant.server.codec.Checksums;
import io.orthant.server.runtime.Disk;
import io.orthant.server.runtime.UnreadableFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A file with the sequence of the last fsynced batch (u64), the log's format version (u32) and their CRC-32C (u32). It is
 * fsynced after that batch and before anything relies on it. So a log that ends earlier has lost batches, and a later invalid
 * batch is a torn write. See journal/shared-log.md.
 */
final class EndMarker {
    static final String FILE_NAME = "log-end";

    private static final int VERSION = 1;
    private static final String TEMPORARY_FILE_NAME = "." + FILE_NAME + ".tmp";
    private static final int FILE_BYTES = Long.BYTES + 2 * Integer.BYTES;

    private final Disk disk;
    private Disk.@Nullable OutputFile file;

    EndMarker(Disk disk) {
        this.disk = disk;
    }

    /** Returns 0 if the file is missing, damaged or unreadable. */
    static long readSequence(Disk disk) throws IOException {
        byte[] bytes;
        try {
            bytes = disk.readFile(FILE_NAME);
        } catch (UnreadableFileException e) {
            return 0;
        }
        if (bytes == null || bytes.length != FILE_BYTES) {
            return 0;
        }
        ByteBuffer content = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        long sequence = content.getLong(0);
        return content.equals(encodeSequence(sequence)) ? sequence : 0;
    }

    void writeSequence(long sequence) throws IOException {
        if (file == null) {
            // A crash must not leave the log without a marker, which would count as damage.
            file = disk.createFile(TEMPORARY_FILE_NAME);
            file.write(encodeSequence(sequence));
            file.sync();
            disk.renameFile(TEMPORARY_FILE_NAME, FILE_NAME);
        } else {
            file.overwriteStart(encodeSequence(sequence));
            file.sync();
        }
    }

    private static ByteBuffer encodeSequence(long sequence) {
        ByteBuffer content = LogFormat.allocate(FILE_BYTES).putLong(sequence).putInt(VERSION);
        return content.putInt(Checksums.computeCrc32c(content.slice(0, content.position())))
                .flip();
    }
}
