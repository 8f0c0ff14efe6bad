package io.orthant.server.http.exchange;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * A JSON body while it arrives. If it stalls, a request that lacks memory may evict it from any thread; only the connection's
 * thread appends and takes its bytes. See journal/bugs/stalled-json-body-blocks-updates.md.
 */
final class BodyBuffer {
    /** A body is stalled if it has not grown by {@link #MIN_PROGRESS_BYTES} for this long. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

    /** Keeps a sender of single bytes from counting as progress. */
    private static final int MIN_PROGRESS_BYTES = 2 << 10;

    private final Request request;
    private final Consumer<OrthantException> evictionListener;
    private ByteBuf bytes = Unpooled.EMPTY_BUFFER;
    private long progressNanos = System.nanoTime();
    private int progressByteCount;
    private boolean isClosed;
    private boolean isEvicted;

    /** {@code evictionListener} runs on the evicting thread. */
    BodyBuffer(Request request, Consumer<OrthantException> evictionListener) {
        this.request = request;
        this.evictionListener = evictionListener;
    }

    synchronized int getByteCount() {
        return bytes.readableBytes();
    }

    synchronized int getCapacity() {
        return bytes.capacity();
    }

    /**
     * The buffer doubles up to {@code maxBytes} as bytes arrive, so a declared length reserves nothing.
     *
     * @throws OrthantException {@code overloaded} if the budget is used up, or the body was evicted
     */
    void appendContent(ByteBuf content, long maxBytes) {
        int oldCapacity;
        long byteCount;
        synchronized (this) {
            checkNotEvicted();
            oldCapacity = bytes.capacity();
            byteCount = (long) bytes.readableBytes() + content.readableBytes();
            if (byteCount - progressByteCount >= MIN_PROGRESS_BYTES) {
                progressByteCount = (int) byteCount;
                progressNanos = System.nanoTime();
            }
        }
        int capacity = oldCapacity;
        if (byteCount > oldCapacity) {
            capacity = (int) Math.clamp(2L * oldCapacity, byteCount, Math.max(byteCount, maxBytes));
            // This may evict other bodies, so it must not hold the monitor.
            request.reserveMemory(capacity - oldCapacity);
            if (capacity > Request.SMALL_REQUEST_BYTES) {
                request.getBudget().addArrivingBody(this);
            }
        }
        synchronized (this) {
            checkNotEvicted();
            if (capacity > oldCapacity) {
                bytes = Unpooled.wrappedBuffer(new byte[capacity]).clear().writeBytes(bytes);
            }
            bytes.writeBytes(content);
        }
    }

    /** Returns the complete body, which can no longer be evicted. Throws {@code overloaded} if it was evicted. */
    ByteBuf takeBytes() {
        ByteBuf body;
        synchronized (this) {
            checkNotEvicted();
            isClosed = true;
            body = bytes;
        }
        close();
        return body;
    }

    void close() {
        synchronized (this) {
            isClosed = true;
            bytes = Unpooled.EMPTY_BUFFER;
        }
        request.getBudget().removeArrivingBody(this);
    }

    synchronized boolean isStalled() {
        return !isClosed && System.nanoTime() - progressNanos >= STALL_TIMEOUT.toNanos();
    }

    /** Returns whether the body was stalled. Its buffer and its reservation are then released. */
    boolean evictIfStalled() {
        synchronized (this) {
            if (!isStalled()) {
                return false;
            }
            isClosed = true;
            isEvicted = true;
        }
        close();
        request.releaseMemory();
        evictionListener.accept(createEvictionError());
        return true;
    }

    private void checkNotEvicted() {
        if (isEvicted) {
            throw createEvictionError();
        }
    }

    private static OrthantException createEvictionError() {
        return new OrthantException(
                ErrorCode.OVERLOADED,
                "less than " + MIN_PROGRESS_BYTES + " bytes of the body arrived in " + STALL_TIMEOUT.toSeconds()
                        + " s while this node needed its memory; nothing was applied");
    }
}
