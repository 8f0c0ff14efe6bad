package io.orthant.kafka;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.orthant.client.api.Json;
import io.orthant.server.runtime.PrivateFiles;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps invalid records, one JSON object per line. Only this user can read it, since records name users. */
final class DeadLetterFile implements Closeable {
    /** Jackson encodes the bytes as Base64, which keeps a value that is not text. */
    record Entry(String topic, int partition, long offset, String error, byte @Nullable [] valueBase64) {}

    private final Path path;
    private FileChannel channel;
    private @Nullable Object fileKey;
    private boolean hasUnsyncedEntry;

    DeadLetterFile(Path path) throws IOException {
        this.path = path;
        openFile();
    }

    private void openFile() throws IOException {
        channel = PrivateFiles.openFile(path, CREATE, APPEND);
        fileKey = findFileKey();
        PrivateFiles.syncPath(Objects.requireNonNull(path.toAbsolutePath().getParent()));
        if (channel.size() > 0 && !endsWithNewline(path, channel.size())) {
            channel.write(ByteBuffer.wrap(new byte[] {'\n'}));
        }
    }

    private @Nullable Object findFileKey() throws IOException {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    /** A failed write can leave a partial line, which would make the next entry unreadable too. */
    private static boolean endsWithNewline(Path path, long size) throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            input.skipNBytes(size - 1);
            return input.read() == '\n';
        }
    }

    /** Creates the file again if an operator has deleted or rotated it. */
    void appendEntry(Entry entry) throws IOException {
        if (fileKey == null || !fileKey.equals(findFileKey())) {
            syncEntries();
            channel.close();
            openFile();
        }
        Channels.newOutputStream(channel)
                .write((Json.MAPPER.writeValueAsString(entry) + "\n").getBytes(StandardCharsets.UTF_8));
        hasUnsyncedEntry = true;
    }

    /** Must precede the storing of any offset beyond an appended record. */
    void syncEntries() throws IOException {
        if (hasUnsyncedEntry) {
            channel.force(false);
            hasUnsyncedEntry = false;
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
