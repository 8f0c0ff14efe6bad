package io.orthant.server.http.exchange;

import io.orthant.server.coordinator.read.export.ExportStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/** Runs an encoder on a thread of its own, which waits after each block until the next one is requested. */
final class EncoderStream implements ExportStream {
    private static final int BLOCK_BYTES = 64 << 10;

    private final EncodableResult.Encoder encoder;
    private final Executor blockingExecutor;
    private final BlockingQueue<CompletableFuture<@Nullable ByteBuffer>> requests = new LinkedBlockingQueue<>();
    private volatile boolean isClosed;
    private boolean isStarted;

    EncoderStream(EncodableResult.Encoder encoder, Executor blockingExecutor) {
        this.encoder = encoder;
        this.blockingExecutor = blockingExecutor;
    }

    @Override
    public List<String> getUnverifiedTags() {
        return List.of();
    }

    @Override
    public @Nullable Long findByteCount() {
        return null;
    }

    @Override
    public synchronized CompletableFuture<@Nullable ByteBuffer> readBlock() {
        CompletableFuture<@Nullable ByteBuffer> block = new CompletableFuture<>();
        requests.add(block);
        if (!isStarted) {
            isStarted = true;
            blockingExecutor.execute(this::runEncoder);
        }
        return block;
    }

    @Override
    public void close() {
        isClosed = true;
        // It wakes the encoder.
        requests.add(new CompletableFuture<>());
    }

    private void runEncoder() {
        try {
            OutputStream output = new BufferedOutputStream(new BlockOutput(), BLOCK_BYTES);
            encoder.writeBody(output);
            output.flush();
            takeRequest().complete(null);
        } catch (IOException | RuntimeException failure) {
            try {
                takeRequest().completeExceptionally(failure);
            } catch (IOException _) {
                // The stream is closed, so nobody waits for the failure.
            }
        }
    }

    private CompletableFuture<@Nullable ByteBuffer> takeRequest() throws IOException {
        try {
            CompletableFuture<@Nullable ByteBuffer> request = isClosed ? null : requests.take();
            if (request == null || isClosed) {
                throw new IOException("the response is closed");
            }
            return request;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while encoding a response");
        }
    }

    private final class BlockOutput extends OutputStream {
        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            takeRequest().complete(ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
        }
    }
}
