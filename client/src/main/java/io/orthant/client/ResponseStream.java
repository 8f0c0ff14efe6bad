package io.orthant.client;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Hands a response body from the event loop to a reading thread. The socket is read only as the reader consumes. */
final class ResponseStream extends InputStream {
    private static final ByteBuffer END = ByteBuffer.allocate(0);

    private final BlockingQueue<ByteBuffer> chunks = new LinkedBlockingQueue<>();
    private final CompletableFuture<Channel> opened = new CompletableFuture<>();
    private final CompletableFuture<byte[]> result;
    private final Duration timeout;
    private ByteBuffer current = ByteBuffer.allocate(0);
    private boolean hasEnded;

    /** Reads until {@code result} completes, and fails if no bytes arrive for {@code timeout}. */
    ResponseStream(CompletableFuture<byte[]> result, Duration timeout) {
        this.result = result;
        this.timeout = timeout;
        result.whenComplete((body, failure) -> {
            if (failure != null) {
                opened.completeExceptionally(failure);
            }
            chunks.add(END);
        });
    }

    /** Returns a future that completes when the headers of a 200 response have arrived. */
    CompletableFuture<Channel> getOpened() {
        return opened;
    }

    void open(Channel channel) {
        channel.config().setAutoRead(false);
        opened.complete(channel);
    }

    void append(ByteBuf bytes) {
        chunks.add(ByteBuffer.wrap(ByteBufUtil.getBytes(bytes)));
    }

    @Override
    public int read() throws IOException {
        return fill() ? Byte.toUnsignedInt(current.get()) : -1;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        if (!fill()) {
            return -1;
        }
        int count = Math.min(length, current.remaining());
        current.get(buffer, offset, count);
        return count;
    }

    @Override
    public void close() {
        opened.thenAccept(Channel::close);
    }

    @SuppressWarnings("ReferenceEquality") // END is a sentinel.
    private boolean fill() throws IOException {
        while (!current.hasRemaining() && !hasEnded) {
            if (chunks.isEmpty()) {
                opened.join().read();
            }
            ByteBuffer next;
            try {
                next = chunks.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while reading a response");
            }
            if (next == null) {
                throw new IOException("the response stalled for " + timeout.toMillis() + " ms");
            }
            hasEnded = next == END;
            current = next;
        }
        Throwable failure = hasEnded ? result.handle((body, cause) -> cause).join() : null;
        if (failure != null) {
            throw new IOException("the response is incomplete: " + failure.getMessage(), failure);
        }
        return !hasEnded;
    }
}
