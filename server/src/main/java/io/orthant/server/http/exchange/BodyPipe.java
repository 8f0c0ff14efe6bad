package io.orthant.server.http.exchange;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Carries a request body from the connection's thread to a blocking reader, with backpressure. */
final class BodyPipe extends InputStream {
    /** The socket's buffer covers the time that a paused connection needs to resume. Handlers limit the number of pipes. */
    private static final int CAPACITY_BYTES = 256 << 10;

    private final ArrayDeque<ByteBuffer> blocks = new ArrayDeque<>();
    private final Runnable resumeAction;
    private int bufferedBytes;
    private boolean isPaused;
    private boolean isComplete;
    private @Nullable OrthantException failure;

    /** {@code resumeAction} runs on the reader's thread when a full pipe has room again. */
    BodyPipe(Runnable resumeAction) {
        this.resumeAction = resumeAction;
    }

    /** Copies {@code content} and returns whether the pipe has room for more. */
    synchronized boolean appendContent(ByteBuf content, boolean isLast) {
        if (content.isReadable()) {
            blocks.add(ByteBuffer.wrap(ByteBufUtil.getBytes(content)));
            bufferedBytes += content.readableBytes();
        }
        isComplete = isLast;
        isPaused = !isLast && isFull(1);
        notifyAll();
        return !isPaused;
    }

    /** Makes reads throw, so that a body that was cut off never looks complete. */
    synchronized void abort(OrthantException error) {
        failure = error;
        blocks.clear();
        notifyAll();
    }

    @Override
    public int read() throws IOException {
        byte[] single = new byte[1];
        return read(single, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(single[0]);
    }

    @Override
    public synchronized int read(byte[] target, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        while (blocks.isEmpty() && !isComplete && failure == null) {
            try {
                wait();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for the request body");
            }
        }
        if (failure != null && failure.getCode() == ErrorCode.UNAUTHENTICATED) {
            // Readers report an IOException as invalid input.
            throw failure;
        }
        if (failure != null) {
            throw new IOException(failure.getDetail(), failure);
        }
        ByteBuffer block = blocks.peek();
        if (block == null) {
            return -1;
        }
        int byteCount = Math.min(length, block.remaining());
        block.get(target, offset, byteCount);
        bufferedBytes -= byteCount;
        if (!block.hasRemaining()) {
            blocks.remove();
        }
        if (isPaused && !isFull(2)) {
            isPaused = false;
            resumeAction.run();
        }
        return byteCount;
    }

    /** Charges each block for its objects too, since a client may send chunks of one byte. */
    private boolean isFull(int divisor) {
        return bufferedBytes + 100L * blocks.size() >= CAPACITY_BYTES / divisor;
    }
}
