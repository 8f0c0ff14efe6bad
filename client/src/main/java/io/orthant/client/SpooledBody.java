package io.orthant.client;

import io.netty.buffer.ByteBuf;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/** A response body that moves to a temporary file once it is large, and records its progress. Thread-safe. */
final class SpooledBody implements AutoCloseable {
    /** An export holds up to eight parts, with three attempts each. */
    static final int MAX_MEMORY_BYTES = 2 << 20;

    private ByteArrayOutputStream memory = new ByteArrayOutputStream();
    private OutputStream output = memory;
    private @Nullable FileChannel file;
    private boolean isClosed;
    private volatile long progressNanos = System.nanoTime();
    private volatile long byteCount;

    synchronized void appendBytes(ByteBuf bytes) throws IOException {
        if (isClosed) {
            throw new ClosedChannelException();
        }
        int length = bytes.readableBytes();
        if (file == null && byteCount + length > MAX_MEMORY_BYTES) {
            file = FileChannel.open(
                    Files.createTempFile("orthant-export-", ".part"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
            output = Channels.newOutputStream(file);
            memory.writeTo(output);
            memory = new ByteArrayOutputStream(0);
        }
        bytes.readBytes(output, length);
        progressNanos = System.nanoTime();
        byteCount += length;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Returns the time since the last bytes arrived, or {@link Long#MAX_VALUE} before the first. */
    long getIdleNanos() {
        return byteCount == 0 ? Long.MAX_VALUE : System.nanoTime() - progressNanos;
    }

    synchronized InputStream openStream() throws IOException {
        return file == null
                ? new ByteArrayInputStream(memory.toByteArray())
                : new BufferedInputStream(Channels.newInputStream(file.position(0)), 1 << 16);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        try {
            output.close();
        } catch (IOException expected) {
            // The content is no longer needed.
        }
    }
}
