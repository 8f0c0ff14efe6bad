package io.orthant.server.security;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.orthant.client.api.Json;
import io.orthant.server.runtime.PrivateFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Map;

/** Appends one JSON object per line. The file is opened for each event, so an operator may move it away at any time. */
public final class AuditLog {
    /**
     * One event of a request.
     *
     * @param requestId joins the events of one request
     * @param outcome {@code started}, then {@code succeeded} or an error code
     */
    public record Event(
            String requestId,
            String principal,
            String clientAddress,
            String action,
            Map<String, Object> parameters,
            String outcome) {}

    /** With {@link #ROTATED_FILE_COUNT}, keeps about two million events and cannot fill the data disk. */
    private static final long MAX_FILE_BYTES = 64L << 20;

    private static final int ROTATED_FILE_COUNT = 9;

    private final Path file;
    private final long maxFileBytes;

    public AuditLog(Path file) {
        this(file, MAX_FILE_BYTES);
    }

    AuditLog(Path file, long maxFileBytes) {
        this.file = file;
        this.maxFileBytes = maxFileBytes;
    }

    /** Blocks until the operating system has the event. */
    public synchronized void appendEvent(Event event) throws IOException {
        if (Files.exists(file) && Files.size(file) >= maxFileBytes) {
            for (int generation = ROTATED_FILE_COUNT; generation > 0; generation--) {
                Path newer = generation == 1 ? file : getRotatedFile(generation - 1);
                if (Files.exists(newer)) {
                    Files.move(newer, getRotatedFile(generation), StandardCopyOption.REPLACE_EXISTING);
                }
            }
        }
        ObjectNode line =
                Json.MAPPER.createObjectNode().put("time", Instant.now().toString());
        line.setAll(Json.MAPPER.<ObjectNode>valueToTree(event));
        try (FileChannel channel = PrivateFiles.openFile(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
            long size = channel.size();
            String separator = size > 0 && !endsWithNewline() ? "\n" : "";
            try {
                Channels.newOutputStream(channel).write((separator + line + "\n").getBytes(StandardCharsets.UTF_8));
            } catch (IOException e) {
                // A full disk takes a part of the line.
                channel.truncate(size);
                throw e;
            }
        }
    }

    /** A crash can leave a part of a line. */
    private boolean endsWithNewline() throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            ByteBuffer last = ByteBuffer.allocate(1);
            return channel.read(last, Math.max(0, channel.size() - 1)) < 1 || last.get(0) == '\n';
        }
    }

    private Path getRotatedFile(int generation) {
        return file.resolveSibling(file.getFileName() + "." + generation);
    }
}
