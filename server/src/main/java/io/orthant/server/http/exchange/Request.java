package io.orthant.server.http.exchange;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpRequest;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.codec.Checksums;
import io.orthant.server.http.parameter.Fields;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.security.Principal;
import io.orthant.server.trace.Trace;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A request as its handler sees it. One thread at a time uses it; only {@link #cancel} may come from another. */
public final class Request {
    /** Needs no reservation, so that bulk requests cannot lock counts out. The connection limit bounds the sum. */
    static final int SMALL_REQUEST_BYTES = 8 << 10;

    private final HttpRequest head;
    private final InetSocketAddress clientAddress;
    private final EventLoop loop;
    private final RequestBodyBudget budget;
    private final long startNanos = System.nanoTime();
    private final Trace trace = new Trace(startNanos);
    private final CompletableFuture<@Nullable Void> disconnection = new CompletableFuture<>();
    private @Nullable Endpoint endpoint;
    private @Nullable Principal principal;
    private @Nullable String auditId;
    private Parameters parameters = Parameters.EMPTY;
    private InputStream bodyStream = InputStream.nullInputStream();
    private Runnable revocationCheck = () -> {};
    private long neededBytes;
    private boolean isReleased;
    private long reservedBytes;

    Request(HttpRequest head, Channel channel, RequestBodyBudget budget) {
        this.head = head;
        this.clientAddress = (InetSocketAddress) channel.remoteAddress();
        this.loop = channel.eventLoop();
        this.budget = budget;
    }

    static OrthantException createDisconnectError() {
        return new OrthantException(ErrorCode.TRANSPORT, "the client disconnected");
    }

    public HttpRequest getHead() {
        return head;
    }

    public Trace getTrace() {
        return trace;
    }

    public Parameters getParameters() {
        return parameters;
    }

    /** Returns the body of a {@link Endpoint.Input#STREAM} endpoint; a read fails if the body is cut off. */
    public InputStream getBodyStream() {
        return bodyStream;
    }

    /** For a {@link Endpoint.Input#STREAM} endpoint, the result throws once the token is revoked. Any thread may run it. */
    public Runnable getRevocationCheck() {
        return revocationCheck;
    }

    void setRevocationCheck(Runnable check) {
        revocationCheck = check;
    }

    /** Returns {@code timeout_ms}. */
    public Duration getTimeout(Duration defaultTimeout) {
        Integer timeoutMillis = parameters.find(Fields.TIMEOUT_MS);
        return timeoutMillis == null ? defaultTimeout : Duration.ofMillis(timeoutMillis);
    }

    /** Returns {@code future}, which is cancelled if the client disconnects. */
    public <T> CompletableFuture<T> cancelOnDisconnect(CompletableFuture<T> future) {
        disconnection.thenRun(() -> future.cancel(false));
        return future;
    }

    /** Any thread may call it. */
    public boolean isDisconnected() {
        return disconnection.isDone();
    }

    /** Reserves memory until the response is sent, or throws {@code overloaded}. It evicts stalled bodies if necessary. */
    public void reserveMemory(long byteCount) {
        synchronized (this) {
            neededBytes += byteCount;
        }
        while (true) {
            try {
                reserveNeededBytes();
                return;
            } catch (OrthantException overloaded) {
                // An eviction takes the monitor of the evicted request, so an arriving body must not hold its own here.
                if (!budget.evictStalledBody(getReservedBytes())) {
                    throw overloaded;
                }
            }
        }
    }

    private synchronized long getReservedBytes() {
        return reservedBytes;
    }

    private synchronized void reserveNeededBytes() {
        if (neededBytes > SMALL_REQUEST_BYTES && !isReleased) {
            budget.reserveBytes(getClientId(), reservedBytes, neededBytes - reservedBytes);
            reservedBytes = neededBytes;
        }
    }

    /** Like {@link #reserveMemory}, for bytes that replace those reserved so far. */
    synchronized void reserveAtLeast(long byteCount) {
        if (byteCount > neededBytes) {
            reserveMemory(byteCount - neededBytes);
        }
    }

    synchronized void releaseMemory() {
        // A query can outlive its connection, and nothing would release a later reservation.
        isReleased = true;
        if (reservedBytes > 0) {
            budget.releaseBytes(getClientId(), reservedBytes);
            reservedBytes = 0;
        }
    }

    RequestBodyBudget getBudget() {
        return budget;
    }

    void cancel() {
        disconnection.complete(null);
    }

    /** Returns an executor for the connection's thread, which runs a task at once when it is called on that thread. */
    Executor getConnectionExecutor() {
        return task -> {
            if (loop.inEventLoop()) {
                task.run();
            } else {
                loop.execute(task);
            }
        };
    }

    /** Only the connection's thread may call it, while it reads the head. */
    long estimateSocketDelay() {
        return SocketDelay.estimateNanos(loop);
    }

    public long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }

    /** Returns the unit of fairness, which is the same on every node: the token or its group's share, or without tokens the client's address. */
    public long getClientId() {
        return principal == null || principal.equals(Principal.ANONYMOUS)
                ? 1L << Integer.SIZE
                        | Integer.toUnsignedLong(clientAddress.getAddress().hashCode())
                : 2L << Integer.SIZE
                        | Integer.toUnsignedLong(Checksums.computeCrc32c(
                                ByteBuffer.wrap(principal.toClientName().getBytes(StandardCharsets.UTF_8))));
    }

    String getClientAddress() {
        return clientAddress.getAddress().getHostAddress();
    }

    public @Nullable Endpoint getEndpoint() {
        return endpoint;
    }

    void setEndpoint(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    /** Returns null if the endpoint needs no token. */
    public @Nullable Principal getPrincipal() {
        return principal;
    }

    void setPrincipal(Principal principal) {
        this.principal = principal;
    }

    /** Returns the ID of this request in the audit log, or null if it has no event there. */
    @Nullable
    String getAuditId() {
        return auditId;
    }

    void setAuditId(String auditId) {
        this.auditId = auditId;
    }

    void setParameters(Parameters parameters) {
        this.parameters = parameters;
    }

    void setBodyStream(InputStream bodyStream) {
        this.bodyStream = bodyStream;
    }
}
