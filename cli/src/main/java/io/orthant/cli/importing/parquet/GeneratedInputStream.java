package io.orthant.cli.importing.parquet;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** A stream whose bytes a subclass writes ahead of the reader, in its own thread. It so continues while the node commits earlier rows. */
public abstract class GeneratedInputStream extends InputStream {
    /** About the 64 MiB that a node reads between two commits, and at most a 128th of the heap. */
    private static final int MAX_QUEUED_PIECE_COUNT =
            Math.clamp(Runtime.getRuntime().maxMemory() >> 23, 4, 1024);

    private static final byte[] END_MARKER = new byte[0];

    public final ByteArrayOutputStream output = new ByteArrayOutputStream();
    private final BlockingQueue<byte[]> pieces = new LinkedBlockingQueue<>(MAX_QUEUED_PIECE_COUNT);
    private ByteArrayInputStream pending = new ByteArrayInputStream(new byte[0]);
    private boolean hasStarted;
    private boolean hasEnded;
    private volatile boolean isClosed;
    private volatile @Nullable Throwable failure;

    /** Writes the next piece of about 64 KiB to {@code output}, and returns false if it was the last. */
    protected abstract boolean writeNext() throws IOException;

    /** Called after the last call of {@link #writeNext}. */
    protected abstract void closeInput() throws IOException;

    @Override
    public int read() throws IOException {
        return fillBuffer().read();
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        return length == 0 ? 0 : fillBuffer().read(buffer, offset, length);
    }

    @Override
    public final void close() throws IOException {
        boolean ownsInput = !isClosed && !hasStarted;
        isClosed = true;
        pieces.clear(); // Unblocks the writer.
        if (ownsInput) {
            closeInput();
        }
    }

    private ByteArrayInputStream fillBuffer() throws IOException {
        if (isClosed) {
            throw new IOException("the stream is closed");
        }
        if (!hasStarted) {
            hasStarted = true;
            Thread.ofPlatform().name("import-reader").daemon().start(this::writePieces);
        }
        try {
            while (pending.available() == 0 && !hasEnded) {
                byte[] piece = pieces.take();
                hasEnded = piece.length == 0;
                pending = new ByteArrayInputStream(piece);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for input");
        }
        if (!hasEnded) {
            return pending;
        }
        // A failure must not look like the end of the input, which would commit a part of the file.
        return switch (failure) {
            case null -> pending;
            case IOException e -> throw e;
            case RuntimeException e -> throw e;
            case Throwable e -> throw new IOException(e);
        };
    }

    private void writePieces() {
        try (Closeable _ = this::closeInput) {
            for (boolean hasMore = true; hasMore && !isClosed; output.reset()) {
                hasMore = writeNext();
                if (output.size() > 0) {
                    pieces.put(output.toByteArray());
                }
            }
        } catch (Throwable e) {
            failure = e;
        }
        try {
            pieces.put(END_MARKER);
        } catch (InterruptedException e) {
            throw new IllegalStateException("no code interrupts this thread", e);
        }
    }
}
